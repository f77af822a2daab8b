package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;

/**
 * Counts the tokens of one document, and throws status 400 at the first one over the limit. The limit is a constant,
 * because all replicas must reach the same result for a record. Not thread-safe.
 */
final class TokenCounter implements FieldCounter {
    static final int MAX_TOKEN_COUNT = 2_000_000;

    /** A term counts once for this many bytes, so that the limit also bounds the size of the terms. */
    static final int BYTES_PER_TOKEN = 16;

    private final String id;
    private final Analyzer analyzer;
    private final int maxTokenCount;
    private long tokenCount;

    TokenCounter(String id, Analyzer analyzer, int maxTokenCount) {
        this.maxTokenCount = maxTokenCount;
        this.id = id;
        this.analyzer = analyzer;
    }

    /** Returns the tokens that a term of {@code byteCount} bytes counts as. */
    static int countTermTokens(int byteCount) {
        return Math.max(1, Math.ceilDiv(byteCount, BYTES_PER_TOKEN));
    }

    @Override
    public void accept(IndexableField field) {
        BytesRef term = field.binaryValue();
        if (term != null || field.numericValue() != null) {
            addTokens(field, term == null ? 1 : countTermTokens(term.length));
            return;
        }
        AnalysisBudget.getCurrent().chargeSteps(2L * field.stringValue().length());
        // Analysis takes time, and a value takes positions, even if it has no token.
        long minimumCount = tokenCount + countTermTokens(field.stringValue().length());
        try (TokenStream tokens = field.tokenStream(analyzer, null)) {
            TermToBytesRefAttribute token = tokens.getAttribute(TermToBytesRefAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                addTokens(field, countTermTokens(token.getBytesRef().length));
            }
            tokens.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        addTokens(field, Math.max(0, minimumCount - tokenCount));
    }

    private void addTokens(IndexableField field, long addedCount) {
        tokenCount += addedCount;
        if (tokenCount > maxTokenCount) {
            throw ApiException.illegalArgument("document [" + id + "] has more than " + maxTokenCount
                    + " tokens in all, at field [" + field.name() + "]; a term counts once per " + BYTES_PER_TOKEN
                    + " bytes");
        }
    }
}
