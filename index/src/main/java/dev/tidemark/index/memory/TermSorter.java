package dev.tidemark.index.memory;

import dev.tidemark.core.resources.CurrentTask;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.StringSorter;

/**
 * Sorts term ids by their terms. A radix sort of the first eight bytes reads each term once, in order of arrival, where a
 * string sort takes two cache misses for each byte that it examines. Only terms that tie are sorted as strings.
 */
public final class TermSorter extends StringSorter {
    private static final int BUCKET_COUNT = 1 << Byte.SIZE;

    private final TermTable.View terms;
    private int[] termIds;
    private long[] prefixes;

    private TermSorter(TermTable.View terms, int firstTermId) {
        super(BytesRefComparator.NATURAL);
        this.terms = terms;
        termIds = new int[terms.getTermCount() - firstTermId];
        prefixes = new long[termIds.length];
        BytesRef term = new BytesRef();
        for (int index = 0; index < termIds.length; index++) {
            termIds[index] = firstTermId + index;
            prefixes[index] = encodePrefix(terms.getTerm(firstTermId + index, term));
        }
    }

    /** Returns the first eight bytes, padded with zeros. Terms with unequal prefixes are in the unsigned order of those. */
    public static long encodePrefix(BytesRef term) {
        if (term.offset + Long.BYTES <= term.bytes.length) {
            long bytes = Long.reverseBytes((long) BitUtil.VH_LE_LONG.get(term.bytes, term.offset));
            return term.length >= Long.BYTES ? bytes : bytes & ~(-1L >>> (term.length * Byte.SIZE));
        }
        long prefix = 0;
        for (int index = 0; index < Long.BYTES; index++) {
            prefix = prefix << Byte.SIZE | (index < term.length ? term.bytes[term.offset + index] & 0xff : 0);
        }
        return prefix;
    }

    /** Returns the ids from {@code firstTermId} on, in term order. */
    static int[] sortTerms(TermTable.View terms, int firstTermId) {
        TermSorter sorter = new TermSorter(terms, firstTermId);
        sorter.sortPrefixes();
        sorter.sortTies();
        return sorter.termIds;
    }

    @Override
    protected void get(BytesRefBuilder builder, BytesRef result, int index) {
        terms.getTerm(termIds[index], result);
    }

    @Override
    protected void swap(int left, int right) {
        int termId = termIds[left];
        termIds[left] = termIds[right];
        termIds[right] = termId;
    }

    private void sortPrefixes() {
        int[] targetIds = new int[termIds.length];
        long[] targetPrefixes = new long[termIds.length];
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            CurrentTask.yieldCpu();
            int[] sourceIds = termIds;
            long[] sourcePrefixes = prefixes;
            int[] starts = new int[BUCKET_COUNT + 1];
            for (long prefix : sourcePrefixes) {
                starts[((int) (prefix >>> shift) & 0xff) + 1]++;
            }
            for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
                starts[bucket + 1] += starts[bucket];
            }
            for (int index = 0; index < sourceIds.length; index++) {
                int target = starts[(int) (sourcePrefixes[index] >>> shift) & 0xff]++;
                targetIds[target] = sourceIds[index];
                targetPrefixes[target] = sourcePrefixes[index];
            }
            termIds = targetIds;
            prefixes = targetPrefixes;
            targetIds = sourceIds;
            targetPrefixes = sourcePrefixes;
        }
    }

    private void sortTies() {
        int start = 0;
        for (int end = 1; end <= termIds.length; end++) {
            if (end == termIds.length || prefixes[end] != prefixes[start]) {
                if (end - start > 1) {
                    sort(start, end);
                }
                start = end;
            }
        }
    }
}
