package dev.tidemark.index.search.cache;

import static dev.tidemark.index.search.cache.CachedPostings.BLOCK_SIZE;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;

/**
 * The postings of one term in a {@link CachedPostings}, deleted documents included. Calls may come in any order of doc
 * ids, but ascending ones are cheapest. Not thread-safe.
 */
public final class PostingList {
    /** Where one list is this much denser than the other, searching in it is cheaper than reading all of it. */
    private static final int SEARCH_DENSITY_RATIO = 16;

    /** Each use of the {@link ImpactTable} mispredicts branches, which costs as much as this many binary searches. */
    private static final int MAX_SEARCHES_PER_TABLE = 4;

    private static final int FIRST_STEP = 8;

    private final CachedPostings field;
    private final MemorySegment memory;
    private final int impactBits;
    private final int start;
    private final int end;

    /** 0 if the term has no bit set. */
    private final int bitSetOffset;

    // The last result of findOffset, and its argument.
    private int knownOffset;
    private int knownDocId;

    PostingList(CachedPostings field, int start, int docFreq) {
        this.field = field;
        this.start = start;
        memory = field.memory;
        impactBits = field.impactBits;
        end = start + docFreq;
        bitSetOffset = CachedPostings.hasBitSet(docFreq, field.maxDoc) ? end + docFreq / BLOCK_SIZE : 0;
        knownOffset = start;
    }

    public int getDocFreq() {
        return end - start;
    }

    /** Returns an upper bound of the term's {@linkplain LengthNormalization#computeFactor factors}. */
    public float getMaxFactor(LengthNormalization normalization) {
        return field.getFactors(normalization).maxFactors()[readWord(start - CachedPostings.HEADER_WORDS)];
    }

    /** Returns the factors by impact number. The caller must not modify them. */
    public float[] getFactors(LengthNormalization normalization) {
        return field.getFactors(normalization).factors();
    }

    /** Returns the frequency above the norm byte; 0 for the impact number 0. */
    public int getImpact(int impactNumber) {
        return field.getImpact(impactNumber);
    }

    /** Returns an impact number below which no score reaches {@code minScore}. */
    public int findMinImpact(LengthNormalization normalization, float weight, double minScore) {
        float[] maxFactors = field.getFactors(normalization).maxFactors();
        int low = 1;
        for (int high = maxFactors.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (LengthNormalization.computeScore(weight, maxFactors[middle]) < minScore) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the number of postings before {@code docId}. */
    int findIndex(int docId) {
        return findOffset(docId) - start;
    }

    int readDocId(int index) {
        return readWord(start + index) >>> impactBits;
    }

    int readFrequency(int index) {
        return getImpact(readWord(start + index) & ((1 << impactBits) - 1)) >>> Byte.SIZE;
    }

    int countLiveDocuments(long[] liveWords) {
        int liveCount = 0;
        if (bitSetOffset != 0) {
            for (int i = 0; i < liveWords.length; i++) {
                liveCount += Long.bitCount(readBits(i) & liveWords[i]);
            }
            return liveCount;
        }
        for (int offset = start; offset < end; offset++) {
            int docId = readWord(offset) >>> impactBits;
            liveCount += (int) (liveWords[docId >> 6] >>> docId) & 1;
        }
        return liveCount;
    }

    /** Returns the doc id that follows {@code skippedCount} postings from {@code from}, or the segment's end. */
    public int skipPostings(int from, int skippedCount) {
        int offset = skippedCount >= getDocFreq() ? end : findOffset(from) + skippedCount;
        return offset >= end ? field.maxDoc : readWord(offset) >>> impactBits;
    }

    /** Reads the doc ids from {@code from} to before {@code to} with at least {@code minImpact}; returns how many. */
    public int readDocuments(int from, int to, int minImpact, int[] docIds) {
        int firstOffset = findOffset(from);
        int endOffset = findOffset(to);
        int count = endOffset - firstOffset;
        if (minImpact > 1) {
            count = readCompetitivePostings(firstOffset, endOffset, minImpact, docIds);
        } else {
            MemorySegment.copy(
                    memory, ValueLayout.JAVA_INT_UNALIGNED, (long) firstOffset * Integer.BYTES, docIds, 0, count);
        }
        int shift = impactBits;
        for (int i = 0; i < count; i++) {
            docIds[i] >>>= shift;
        }
        return count;
    }

    private int readCompetitivePostings(int firstOffset, int endOffset, int minImpact, int[] postings) {
        int impactMask = (1 << impactBits) - 1;
        int count = 0;
        for (int block = (firstOffset - start) / BLOCK_SIZE; start + block * BLOCK_SIZE < endOffset; block++) {
            int blockStart = start + block * BLOCK_SIZE;
            if (blockStart + BLOCK_SIZE > end || readWord(end + block) >= minImpact) {
                int blockEnd = Math.min(endOffset, blockStart + BLOCK_SIZE);
                for (int offset = Math.max(firstOffset, blockStart); offset < blockEnd; offset++) {
                    int posting = readWord(offset);
                    postings[count] = posting;
                    count += (minImpact - 1 - (posting & impactMask)) >>> (Integer.SIZE - 1);
                }
            }
        }
        return count;
    }

    /** Sets the bits of at least the documents from {@code from} to before {@code to}. Word 0 is that of {@code from}. */
    public void markDocuments(int from, int to, long[] words) {
        int firstWord = from >> 6;
        if (bitSetOffset != 0) {
            for (int i = 0, wordCount = ((to - 1) >> 6) - firstWord + 1; i < wordCount; i++) {
                words[i] |= readBits(firstWord + i);
            }
            return;
        }
        for (int offset = findOffset(from), endOffset = findOffset(to); offset < endOffset; offset++) {
            int docId = readWord(offset) >>> impactBits;
            words[(docId >> 6) - firstWord] |= 1L << docId;
        }
    }

    /** As {@link #readImpacts}, but any positive number may stand for a document that has the term. */
    public boolean readPresence(int[] docIds, int count, ImpactTable table, int[] results) {
        if (bitSetOffset == 0) {
            return readImpacts(docIds, count, table, results);
        }
        for (int i = 0; i < count; i++) {
            results[i] = (int) (readBits(docIds[i] >> 6) >>> docIds[i]) & 1;
        }
        return true;
    }

    /**
     * Reads the impact number of each of the first {@code count} ascending {@code docIds}, which is 0 without the term.
     * {@code count} is positive. After a result of false, none has the term, and {@code impacts} is undefined.
     */
    public boolean readImpacts(int[] docIds, int count, ImpactTable table, int[] impacts) {
        if (bitSetOffset != 0) {
            readImpactsByRank(docIds, count, impacts);
            return true;
        }
        if (count <= MAX_SEARCHES_PER_TABLE * (2 + (docIds[count - 1] - docIds[0]) / ImpactTable.SIZE)
                && count <= 2 * getDocFreq()) {
            searchPostings(start, end, docIds, count, impacts);
            return true;
        }
        int firstOffset = findOffset(docIds[0]);
        int endOffset = findOffset(docIds[count - 1] + 1);
        if (firstOffset == endOffset) {
            return false;
        }
        if (endOffset - firstOffset <= count / SEARCH_DENSITY_RATIO) {
            searchDocuments(firstOffset, endOffset, docIds, count, impacts);
        } else if (endOffset - firstOffset > SEARCH_DENSITY_RATIO * count) {
            searchPostings(firstOffset, endOffset, docIds, count, impacts);
        } else {
            joinLists(firstOffset, endOffset, docIds, count, table, impacts);
        }
        return true;
    }

    private void readImpactsByRank(int[] docIds, int count, int[] impacts) {
        int impactMask = (1 << impactBits) - 1;
        for (int i = 0; i < count; i++) {
            int docId = docIds[i];
            int presenceMask = -((int) (readBits(docId >> 6) >>> docId) & 1);
            impacts[i] = readWord(start + (countPostingsBefore(docId) & presenceMask)) & impactMask & presenceMask;
        }
    }

    /** The binary searches advance together, so that their cache misses overlap. */
    private void searchPostings(int firstOffset, int endOffset, int[] docIds, int count, int[] impacts) {
        int[] offsets = impacts;
        Arrays.fill(offsets, 0, count, firstOffset);
        for (int length = endOffset - firstOffset; length > 1; length -= length >> 1) {
            int half = length >> 1;
            for (int i = 0; i < count; i++) {
                offsets[i] +=
                        half & ~((docIds[i] - (readWord(offsets[i] + half) >>> impactBits)) >> (Integer.SIZE - 1));
            }
        }
        for (int i = 0; i < count; i++) {
            int difference = readWord(offsets[i]) - (docIds[i] << impactBits);
            impacts[i] = difference >>> impactBits == 0 ? difference : 0;
        }
    }

    private void searchDocuments(int firstOffset, int endOffset, int[] docIds, int count, int[] impacts) {
        Arrays.fill(impacts, 0, count, 0);
        for (int offset = firstOffset; offset < endOffset; offset++) {
            int posting = readWord(offset);
            int index = findFloorIndex(docIds, count, posting >>> impactBits);
            if (docIds[index] == posting >>> impactBits) {
                impacts[index] = posting & ((1 << impactBits) - 1);
            }
        }
    }

    /** Returns the last index whose element is at most {@code docId}, or 0. It has no unpredictable branch. */
    public static int findFloorIndex(int[] docIds, int count, int docId) {
        int low = 0;
        for (int length = count; length > 1; length -= length >> 1) {
            low += (length >> 1) & ~((docId - docIds[low + (length >> 1)]) >> (Integer.SIZE - 1));
        }
        return low;
    }

    private void joinLists(int firstOffset, int endOffset, int[] docIds, int count, ImpactTable table, int[] impacts) {
        int[] elements = table.elements;
        int indexMask = elements.length - 1;
        int shift = impactBits;
        int impactMask = (1 << shift) - 1;
        int offset = firstOffset;
        for (int i = 0; i < count; ) {
            int endDocId = docIds[i] + ImpactTable.SIZE;
            // A posting before the first document would share an element with a later one.
            while (offset < endOffset && readWord(offset) >>> shift < docIds[i]) {
                offset++;
            }
            int version = table.advanceVersion();
            for (; offset < endOffset; offset++) {
                int posting = readWord(offset);
                if (posting >>> shift >= endDocId) {
                    break;
                }
                elements[(posting >>> shift) & indexMask] = version | (posting & impactMask);
            }
            for (; i < count && docIds[i] < endDocId; i++) {
                impacts[i] = Math.max(0, elements[docIds[i] & indexMask] - version);
            }
        }
    }

    private int countPostingsBefore(int docId) {
        int index = docId >> 6;
        return readWord(bitSetOffset + 2 * FixedBitSet.bits2words(field.maxDoc) + index)
                + Long.bitCount(readBits(index) & ((1L << docId) - 1));
    }

    private long readBits(int index) {
        return memory.get(
                ValueLayout.JAVA_LONG_UNALIGNED, (long) bitSetOffset * Integer.BYTES + (long) index * Long.BYTES);
    }

    /** Returns the first offset whose doc id is at least {@code docId}, or {@code end}. */
    private int findOffset(int docId) {
        if (docId == 0 || docId >= field.maxDoc) {
            return docId == 0 ? start : end;
        }
        if (bitSetOffset != 0) {
            return start + countPostingsBefore(docId);
        }
        if (docId != knownDocId) {
            long guess = knownOffset + (long) (docId - knownDocId) * getDocFreq() / field.maxDoc;
            knownOffset = searchAround(Math.clamp(guess, start, end), docId << impactBits);
            knownDocId = docId;
        }
        return knownOffset;
    }

    /** Postings are spread about evenly, so an interpolated {@code guess} is usually in the result's cache line. */
    private int searchAround(int guess, int target) {
        int low = Math.max(start, guess - FIRST_STEP);
        int step = 2 * FIRST_STEP;
        while (low > start && readWord(low - 1) >= target) {
            step <<= 1;
            low = Math.max(start, low - step);
        }
        while (low + step <= end && readWord(low + step - 1) < target) {
            low += step;
            step <<= 1;
        }
        // The result is less than one step away. The sign bit replaces a branch that would be mispredicted.
        for (int half = step >> 1; half > 0; half >>= 1) {
            low += half & ((readWord(Math.min(low + half, end) - 1) - target) >> (Integer.SIZE - 1));
        }
        return Math.min(low, end);
    }

    private int readWord(int offset) {
        return memory.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, offset);
    }
}
