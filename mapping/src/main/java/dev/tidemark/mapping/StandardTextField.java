package dev.tidemark.mapping;

import org.apache.lucene.document.FieldType;

/** A text value whose analyzer is the standard one, without stop words and with the default maximum token length. */
public final class StandardTextField extends WordTextField {
    StandardTextField(String name, String text, FieldType fieldType) {
        super(name, text, fieldType);
    }
}
