package dev.tidemark.index.search.execution;

import java.io.IOException;
import java.util.Arrays;

/**
 * Sorts and deduplicates the doc ids of one window. A second level of bits marks the words that are not zero, so the
 * cost follows the number of documents rather than the window's width. Not thread-safe.
 */
final class WindowBitSet {
    static final int MAX_WIDTH = 1 << 18;

    private final long[] words = new long[MAX_WIDTH >> 6];
    private final long[] usedWords = new long[MAX_WIDTH >> 12];

    void addDocuments(int[] docIds, int count, int windowStart) {
        int group = 0;
        long used = 0;
        for (int i = 0; i < count; i++) {
            int bit = docIds[i] - windowStart;
            words[bit >> 6] |= 1L << bit;
            // Updating the same element in memory would make each iteration wait for the previous one.
            if (bit >> 12 != group) {
                usedWords[group] |= used;
                group = bit >> 12;
                used = 0;
            }
            used |= 1L << (bit >> 6);
        }
        usedWords[group] |= used;
    }

    /** A window starts with this call or with {@link #addDocuments}, and has only the calls that go with that one. */
    void addMatches(Matcher matcher, int from, int to) throws IOException {
        matcher.markMatches(from, to, words);
    }

    /** Follows {@link #addMatches}. {@code other} is empty before and after. */
    void retainMatches(Matcher matcher, int from, int to, WindowBitSet other) throws IOException {
        long[] otherWords = other.words;
        int wordCount = countWords(from, to);
        matcher.markMatches(from, to, otherWords);
        for (int i = 0; i < wordCount; i++) {
            words[i] &= otherWords[i];
        }
        Arrays.fill(otherWords, 0, wordCount, 0);
    }

    /** As {@link #drainDocuments}, after {@link #addMatches}. */
    int drainMatches(int from, int to, int[] docIds) {
        int wordCount = countWords(from, to);
        words[0] &= -1L << from;
        words[wordCount - 1] &= -1L >>> -to;
        for (int first = 0; first < wordCount; first += Long.SIZE) {
            long used = 0;
            for (int i = 0; i < Long.SIZE; i++) {
                used |= ((words[first + i] | -words[first + i]) >>> (Long.SIZE - 1)) << i;
            }
            usedWords[first >> 6] = used;
        }
        return drainDocuments(from & -Long.SIZE, to, docIds);
    }

    private static int countWords(int from, int to) {
        return ((to - 1) >> 6) - (from >> 6) + 1;
    }

    /** Moves the documents to {@code docIds}, ascending, and returns their number. */
    int drainDocuments(int windowStart, int windowEnd, int[] docIds) {
        int count = 0;
        for (int group = 0; group <= (windowEnd - 1 - windowStart) >> 12; group++) {
            long used = usedWords[group];
            usedWords[group] = 0;
            for (; used != 0; used &= used - 1) {
                int index = (group << 6) + Long.numberOfTrailingZeros(used);
                long word = words[index];
                words[index] = 0;
                // The lowest and the highest bit need no branch, and most words have no others.
                int firstDocId = windowStart + (index << 6);
                int lastIndex = count + Long.bitCount(word) - 1;
                docIds[count] = firstDocId + Long.numberOfTrailingZeros(word);
                docIds[lastIndex] = firstDocId + Long.SIZE - 1 - Long.numberOfLeadingZeros(word);
                while (++count < lastIndex) {
                    word &= word - 1;
                    docIds[count] = firstDocId + Long.numberOfTrailingZeros(word);
                }
                count = lastIndex + 1;
            }
        }
        return count;
    }
}
