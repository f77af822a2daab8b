package dev.tidemark.index.memory;

import dev.tidemark.mapping.AsciiTokenizer;
import dev.tidemark.mapping.StandardTextField;
import dev.tidemark.mapping.WordTextField;
import java.io.IOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.document.InvertableType;
import org.apache.lucene.index.FieldInvertState;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.Version;

/**
 * Adds the values that one document has in one field to an inverted index. It computes the same positions and norm as
 * {@code IndexWriter} and rejects the same tokens, because a flush passes them to that class.
 */
final class FieldInverter {
    private final OccurrenceStore index;
    private final Vocabularies vocabularies;
    private final TokenBatch batch;
    private final int docId;
    private int position = -1;
    private int lastPosition;
    private int offset;
    private int lastStartOffset;
    private int length;
    private int overlapCount;
    private int uniqueTermCount;

    FieldInverter(OccurrenceStore index, Vocabularies vocabularies, TokenBatch batch, int docId) {
        this.vocabularies = vocabularies;
        this.batch = batch;
        this.index = index;
        this.docId = docId;
    }

    void invertValue(IndexableField field, Analyzer analyzer) throws IOException {
        try {
            readTokens(field, analyzer);
        } finally {
            flushBatch();
        }
    }

    private void readTokens(IndexableField field, Analyzer analyzer) throws IOException {
        if (field.invertableType() == InvertableType.BINARY) {
            position++;
            // IndexWriter counts an untokenized value twice.
            length++;
            addToken(field, field.binaryValue());
            return;
        }
        if (field instanceof WordTextField words) {
            readWords(words, analyzer);
        } else {
            readTokenStream(field, field.tokenStream(analyzer, null));
        }
        position += analyzer.getPositionIncrementGap(field.name());
        offset += analyzer.getOffsetGap(field.name());
    }

    /** Only the parts of the text with other characters than ASCII pass the analyzer, which takes several times as long. */
    private void readWords(WordTextField field, Analyzer analyzer) throws IOException {
        String text = field.stringValue();
        if (tryReadAscii(field, text, analyzer)) {
            return;
        }
        boolean isDivisible = AsciiTokenizer.hasOnlyShortWords(text);
        for (int start = 0, end; start < text.length(); start = end) {
            end = isDivisible ? TextSpans.findSpanEnd(text, start) : text.length();
            String span = text.substring(start, end);
            if (span.length() == text.length() || !tryReadAscii(field, span, analyzer)) {
                readTokenStream(field, analyzer.tokenStream(field.name(), span));
            }
            // A cached word bypasses the batch.
            flushBatch();
        }
    }

    private boolean tryReadAscii(WordTextField field, String text, Analyzer analyzer) throws IOException {
        AsciiTokenizer tokenizer = AsciiTokenizer.tryCreate(text);
        if (tokenizer == null) {
            return false;
        }
        if (field instanceof StandardTextField && index instanceof InvertedIndex) {
            readAsciiTokens(field, tokenizer);
        } else {
            readCachedWords(field, tokenizer, analyzer);
        }
        offset += text.length();
        return true;
    }

    /** The offsets of these tokens ascend, and are not indexed. */
    private void readAsciiTokens(IndexableField field, AsciiTokenizer tokenizer) {
        for (BytesRef term = tokenizer.readTerm(); term != null; term = tokenizer.readTerm()) {
            position++;
            checkOrder(field, offset);
            addToken(field, term);
        }
    }

    /** A word that the analyzer removes still takes a position. */
    private void readCachedWords(WordTextField field, AsciiTokenizer tokenizer, Analyzer analyzer) throws IOException {
        Vocabulary vocabulary = vocabularies.getVocabulary(field.name());
        BytesRef term = new BytesRef();
        for (int wordCount; (wordCount = vocabulary.resolveWords(tokenizer, field, analyzer)) > 0; ) {
            for (int word = 0; word < wordCount; word++) {
                position++;
                int termId = vocabulary.getTermId(word);
                if (termId == TermTable.ABSENT) {
                    continue;
                }
                checkOrder(field, offset);
                if (index instanceof TokenLog log) {
                    length++;
                    log.addOccurrence(termId, docId, position);
                } else {
                    addToken(field, vocabulary.getTerms().getTerm(termId, term));
                }
            }
        }
    }

    private void readTokenStream(IndexableField field, TokenStream tokens) throws IOException {
        try (tokens) {
            TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute increment = tokens.addAttribute(PositionIncrementAttribute.class);
            OffsetAttribute offsets = tokens.addAttribute(OffsetAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                position += increment.getPositionIncrement();
                overlapCount += increment.getPositionIncrement() == 0 ? 1 : 0;
                checkOrder(field, offset + offsets.startOffset());
                addToken(field, term.getBytesRef());
            }
            tokens.end();
            position += increment.getPositionIncrement();
            offset += offsets.endOffset();
        }
    }

    long computeNorm(String fieldName, IndexOptions options) {
        return length == 0
                ? 0
                : IndexSearcher.getDefaultSimilarity()
                        .computeNorm(new FieldInvertState(
                                Version.LATEST.major,
                                fieldName,
                                options,
                                position,
                                length,
                                overlapCount,
                                offset,
                                0,
                                uniqueTermCount));
    }

    private void checkOrder(IndexableField field, int startOffset) {
        if (position < lastPosition || position > IndexWriter.MAX_POSITION || startOffset < lastStartOffset) {
            throw new IllegalArgumentException("field [" + field.name() + "] has a token out of order, at position "
                    + position + " and offset " + startOffset);
        }
        lastPosition = position;
        lastStartOffset = startOffset;
    }

    private void addToken(IndexableField field, BytesRef term) {
        if (term.length > IndexWriter.MAX_TERM_LENGTH) {
            throw new IllegalArgumentException(
                    "field [" + field.name() + "] contains an immense term of " + term.length + " bytes");
        }
        length++;
        batch.addToken(term, position);
        if (batch.isFull()) {
            flushBatch();
        }
    }

    private void flushBatch() {
        uniqueTermCount += index.addOccurrences(batch, docId);
        batch.clearTokens();
    }
}
