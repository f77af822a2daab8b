package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.CharFilter;
import org.jspecify.annotations.Nullable;

/** Passes text through unchanged, and throws status 400 once it is far longer than the text that it derives from. */
final class CountingCharFilter extends CharFilter {
    static final int MAX_EXPANSION = 16;

    private final @Nullable CountingCharFilter original;
    private long characterCount;

    /** {@code original} counts the text before any character filter, and is null for that counter itself. */
    CountingCharFilter(Reader input, @Nullable CountingCharFilter original) {
        super(input);
        this.original = original;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int readCount = input.read(buffer, offset, length);
        characterCount += Math.max(0, readCount);
        if (original != null
                && characterCount > MAX_EXPANSION * original.characterCount
                && characterCount > AnalysisBudget.getCurrent().getExemptCharacterCount()) {
            throw ApiException.illegalArgument(
                    "the analyzer's [char_filter] list makes a text more than " + MAX_EXPANSION + " times as long");
        }
        return readCount;
    }

    @Override
    protected int correct(int currentOffset) {
        return currentOffset;
    }
}
