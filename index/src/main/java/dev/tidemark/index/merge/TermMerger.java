package dev.tidemark.index.merge;

import dev.tidemark.index.memory.TermSorter;
import dev.tidemark.index.runtime.YieldCounter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Merges the terms of several inputs, for one pass of a postings writer. Most terms are in several of the few dozen inputs, so a scan
 * of their first eight bytes, which has no branch, is cheaper than a heap.
 */
public abstract class TermMerger extends FilterLeafReader.FilterTermsEnum {
    private final TermCursor[] inputs;

    /** Null after the last term of an input. */
    private final @Nullable BytesRef[] terms;

    /** Their signed order is that of the terms. */
    private final long[] prefixes;

    private final YieldCounter yields = new YieldCounter();
    private final int[] matches;
    private int matchCount;

    protected TermMerger(List<? extends TermCursor> inputs) {
        super(TermsEnum.EMPTY);
        this.inputs = inputs.toArray(TermCursor[]::new);
        terms = new BytesRef[inputs.size()];
        prefixes = new long[inputs.size()];
        matches = new int[inputs.size() + 1];
        Arrays.setAll(matches, index -> index);
        matchCount = inputs.size();
    }

    /** Returns the array that starts with the ascending indexes of the inputs at the current term. */
    protected final int[] getMatches() {
        return matches;
    }

    protected final int getMatchCount() {
        return matchCount;
    }

    @Override
    public final @Nullable BytesRef next() throws IOException {
        for (int match = 0; match < matchCount; match++) {
            int index = matches[match];
            yields.countStep();
            BytesRef term = inputs[index].readTerm();
            terms[index] = term;
            prefixes[index] = term == null ? Long.MAX_VALUE : TermSorter.encodePrefix(term) ^ Long.MIN_VALUE;
        }
        long minimum = Long.MAX_VALUE;
        for (long prefix : prefixes) {
            minimum = Math.min(minimum, prefix);
        }
        int candidateCount = 0;
        for (int index = 0; index < prefixes.length; index++) {
            matches[candidateCount] = index;
            long difference = prefixes[index] ^ minimum;
            candidateCount += (int) (~(difference | -difference) >>> (Long.SIZE - 1));
        }
        return selectMatches(candidateCount);
    }

    /** Keeps those of the inputs with the lowest prefix that have the lowest term, and returns that. */
    private @Nullable BytesRef selectMatches(int candidateCount) {
        BytesRef lowest = null;
        matchCount = 0;
        for (int candidate = 0; candidate < candidateCount; candidate++) {
            int index = matches[candidate];
            BytesRef term = terms[index];
            int comparison = term == null ? 1 : lowest == null ? -1 : compareEqualPrefixes(term, lowest);
            if (comparison < 0) {
                lowest = term;
                matchCount = 0;
            }
            if (comparison <= 0) {
                matches[matchCount++] = index;
            }
        }
        return lowest;
    }

    private static int compareEqualPrefixes(BytesRef left, BytesRef right) {
        return Math.min(left.length, right.length) <= Long.BYTES ? left.length - right.length : left.compareTo(right);
    }

    @Override
    public final @Nullable BytesRef term() {
        return matchCount == 0 ? null : terms[matches[0]];
    }
}
