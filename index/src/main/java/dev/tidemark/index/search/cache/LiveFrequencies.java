package dev.tidemark.index.search.cache;

import dev.tidemark.index.postings.BitmapDocIds;
import dev.tidemark.index.postings.DocIdList;
import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.segment.SegmentState;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.codecs.lucene104.Lucene104PostingsFormat;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/**
 * Counts the live documents of a term in a segment with deletions. It keeps the last count of each long list, and updates
 * it by probing the documents that were deleted since. Thread-safe.
 */
final class LiveFrequencies {
    /** Counting a shorter list is cheaper than the cache misses of finding its entry. */
    private static final int MIN_CACHED_DOC_FREQ = 256;

    private static final int POSTINGS_PER_PROBE = 4;

    /** Each tick has its own copy of the live bits, so counting misses the processor's cache once for each line of them. */
    private static final int PROBES_PER_CACHE_LINE = 2;

    private static final int DOCS_PER_CACHE_LINE = 512;
    private static final int POSTINGS_PER_CURSOR_PROBE = 64;
    private static final int MAX_PROBE_COUNT = 1 << 14;
    private static final int POSTINGS_PER_BATCH = 1024;

    /** A used slot takes about 40 bytes, so the table takes at most half a percent of the heap. */
    private static final int HEAP_BYTES_PER_SLOT = 8192;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** A new entry replaces the one in its slot. No two segments of a process share a lineage id. */
    private static final @Nullable Entry[] ENTRIES =
            new Entry[Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SLOT, 1, 1 << 22)];

    private static final ThreadLocal<int[]> DOC_IDS = ThreadLocal.withInitial(() -> new int[MAX_PROBE_COUNT]);
    private static final ThreadLocal<int[]> INDEXES = ThreadLocal.withInitial(() -> new int[MAX_PROBE_COUNT]);

    private static final class Entry {
        final long lineageId;
        final long listId;

        /** The segment's deleted documents, above the list's live documents at that time. */
        volatile long counts;

        Entry(long lineageId, long listId) {
            this.lineageId = lineageId;
            this.listId = listId;
        }
    }

    private interface Postings {
        int countLiveDocuments(long[] liveWords) throws IOException;

        /** Counts the first {@code count} {@code docIds} that have the term. It may reorder them. */
        int countMatches(int[] docIds, int count) throws IOException;
    }

    private LiveFrequencies() {}

    static int countLiveDocuments(SegmentState state, MappedPostings postings) throws IOException {
        int maxDoc = state.getContent().getMaxDoc();
        Postings counter = new MappedCounter(postings, maxDoc);
        int maxProbeCount = postings.getDocFreq() / POSTINGS_PER_PROBE
                + PROBES_PER_CACHE_LINE * Math.min(postings.getDocFreq(), maxDoc / DOCS_PER_CACHE_LINE);
        return postings.getDocFreq() < MIN_CACHED_DOC_FREQ
                ? counter.countLiveDocuments(Objects.requireNonNull(state.getLiveWords()))
                : updateCount(state, postings.getOffset(), counter, maxProbeCount);
    }

    /** {@code cursor} is at a term of a segment in memory or in an older format. */
    static int countLiveDocuments(SegmentState state, TermsEnum cursor, int docFreq) throws IOException {
        Postings counter = new CursorCounter(cursor);
        return docFreq >= MIN_CACHED_DOC_FREQ
                        && cursor.termState() instanceof Lucene104PostingsFormat.IntBlockTermState term
                ? updateCount(state, ~term.docStartFP, counter, docFreq / POSTINGS_PER_CURSOR_PROBE)
                : counter.countLiveDocuments(Objects.requireNonNull(state.getLiveWords()));
    }

    private static int updateCount(SegmentState state, long listId, Postings postings, int maxProbeCount)
            throws IOException {
        Entry entry = getEntry(state.getKey().getLineageId(), listId);
        long counts = entry.counts;
        int earlierDeletedCount = (int) (counts >> Integer.SIZE);
        int deletedCount = state.getReader().numDeletedDocs();
        int probeCount = deletedCount - earlierDeletedCount;
        if (probeCount == 0) {
            return (int) counts;
        }
        int[] docIds = DOC_IDS.get();
        boolean probes = counts != 0
                && probeCount > 0
                && probeCount <= Math.min(maxProbeCount, MAX_PROBE_COUNT)
                && state.readDeletions(earlierDeletedCount, docIds);
        int liveCount = probes
                ? (int) counts - postings.countMatches(docIds, probeCount)
                : postings.countLiveDocuments(Objects.requireNonNull(state.getLiveWords()));
        // A race may store an older pair, which is still consistent.
        if (probeCount > 0) {
            entry.counts = ((long) deletedCount << Integer.SIZE) | liveCount;
        }
        return liveCount;
    }

    private static Entry getEntry(long lineageId, long listId) {
        long hash = ((lineageId * HASH_MULTIPLIER + listId) * HASH_MULTIPLIER) >>> Integer.SIZE;
        int slot = (int) ((hash * ENTRIES.length) >>> Integer.SIZE);
        Entry entry = ENTRIES[slot];
        if (entry == null || entry.lineageId != lineageId || entry.listId != listId) {
            entry = new Entry(lineageId, listId);
            ENTRIES[slot] = entry;
        }
        return entry;
    }

    private record MappedCounter(MappedPostings postings, int maxDoc) implements Postings {
        @Override
        public int countLiveDocuments(long[] liveWords) throws IOException {
            DocIdList list = postings.getDocIds();
            if (list instanceof BitmapDocIds bitmap) {
                return bitmap.countIntersection(liveWords);
            }
            int[] docIds = DOC_IDS.get();
            int liveCount = 0;
            for (int index = 0, minDocId = 0; index < postings.getDocFreq(); ) {
                int count = Math.min(POSTINGS_PER_BATCH, postings.getDocFreq() - index);
                list.readDocIds(index, count, minDocId, docIds);
                for (int i = 0; i < count; i++) {
                    liveCount += (int) (liveWords[docIds[i] >> 6] >>> docIds[i]) & 1;
                }
                minDocId = docIds[count - 1];
                index += count;
            }
            return liveCount;
        }

        @Override
        public int countMatches(int[] docIds, int count) throws IOException {
            int[] indexes = INDEXES.get();
            postings.getDocIds().findIndexes(docIds, count, 0, maxDoc - 1, indexes);
            int matchCount = 0;
            for (int i = 0; i < count; i++) {
                matchCount += ~indexes[i] >>> (Integer.SIZE - 1);
            }
            return matchCount;
        }
    }

    private record CursorCounter(TermsEnum cursor) implements Postings {
        @Override
        public int countLiveDocuments(long[] liveWords) throws IOException {
            PostingsEnum postings = cursor.postings(null, PostingsEnum.NONE);
            int liveCount = 0;
            for (int docId = postings.nextDoc(); docId != DocIdSetIterator.NO_MORE_DOCS; docId = postings.nextDoc()) {
                liveCount += (int) (liveWords[docId >> 6] >>> docId) & 1;
            }
            return liveCount;
        }

        @Override
        public int countMatches(int[] docIds, int count) throws IOException {
            Arrays.sort(docIds, 0, count);
            PostingsEnum postings = cursor.postings(null, PostingsEnum.NONE);
            int matchCount = 0;
            for (int i = 0, docId = -1; i < count; i++) {
                docId = docId < docIds[i] ? postings.advance(docIds[i]) : docId;
                matchCount += docId == docIds[i] ? 1 : 0;
            }
            return matchCount;
        }
    }
}
