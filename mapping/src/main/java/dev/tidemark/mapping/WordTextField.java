package dev.tidemark.mapping;

import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;

/**
 * A text value whose analyzer splits ASCII text as the standard one does, and then replaces or removes each word,
 * whatever its case and its neighbours. The result for a word can therefore be cached. In any text, no token depends on what lies beyond a space.
 */
public sealed class WordTextField extends Field permits StandardTextField {
    WordTextField(String name, String text, FieldType fieldType) {
        super(name, text, fieldType);
    }
}
