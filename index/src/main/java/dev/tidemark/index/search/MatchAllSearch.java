package dev.tidemark.index.search;

import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.sort.HitSelector;
import dev.tidemark.index.search.sort.TopHitsCollector;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.util.IORunnable;

/**
 * Finds the first of all documents in the order of the index sort or its reverse, reading only a few blocks of each
 * segment. Not thread-safe.
 */
final class MatchAllSearch {
    private static final int BLOCK_SIZE = MemoryReader.BLOCK_SIZE;

    private static final double MIN_SKIPPABLE_RATIO = 0.95;

    private final List<Segment> segments;
    private final HitSelector selector;
    private final int[] docIds = new int[BLOCK_SIZE];
    private final double[] scores = new double[BLOCK_SIZE];

    MatchAllSearch(List<Segment> segments, HitSelector selector, int score) {
        this.segments = segments;
        this.selector = selector;
        Arrays.fill(scores, score);
    }

    /**
     * Returns false, having collected nothing, if Lucene is expected to be faster.
     *
     * @param sortField the first field of the index sort. The blocks of another field skip less than its points.
     */
    boolean tryCollectMatches(TopHitsCollector hits, String sortField) {
        if (!selector.followsIndexSort() && !(selector.isKeyField(sortField) && canSkipMostDocuments())) {
            return false;
        }
        for (int i = 0; i < segments.size(); i++) {
            int segmentIndex = i;
            CachedSegment segment = segments.get(i).data();
            hits.addHitCount(segment.getReader().numDocs());
            segments.get(i).runRead(() -> collectSegment(segment, segmentIndex));
        }
        selector.flushCandidates(this::readSegment);
        return true;
    }

    private boolean canSkipMostDocuments() {
        long docCount = 0;
        long skippableCount = 0;
        for (Segment segment : segments) {
            int maxDoc = segment.data().getReader().maxDoc();
            docCount += maxDoc;
            if (ShardReadException.readShard(segment.view().getShard(), () -> selector.canSkipBlocks(segment.data()))) {
                skippableCount += maxDoc;
            }
        }
        return skippableCount >= MIN_SKIPPABLE_RATIO * docCount;
    }

    private void readSegment(int segmentIndex, IORunnable read) {
        segments.get(segmentIndex).runRead(read);
    }

    private void collectSegment(CachedSegment segment, int segmentIndex) throws IOException {
        int blockCount = Math.ceilDiv(segment.getReader().maxDoc(), BLOCK_SIZE);
        HitSelector.SegmentSelector candidates = selector.openSegment(segment, segmentIndex);
        if ((segment.isSorted() && selector.followsIndexSort())
                || !candidates.isCompetitive()
                || !selector.canSkipBlocks(segment)) {
            IntPredicate followingBlocks = selector.createAfterFilter(segment);
            for (int block = 0; block < blockCount && candidates.isCompetitive(); block++) {
                if (followingBlocks.test(block)) {
                    addBlock(segment, block, candidates);
                }
            }
            return;
        }
        // The last blocks are the best, and let the others be skipped, in the reverse of the index sort, and in memory
        // under the usual sort by descending date.
        IntPredicate competitiveBlocks = selector.createBlockFilter(segment);
        for (int block = blockCount - 1; block >= 0; block--) {
            if (competitiveBlocks.test(block)) {
                addBlock(segment, block, selector.openSegment(segment, segmentIndex));
            }
        }
    }

    private void addBlock(CachedSegment segment, int block, HitSelector.SegmentSelector candidates) throws IOException {
        int count = Math.min(BLOCK_SIZE, segment.getReader().maxDoc() - block * BLOCK_SIZE);
        for (int i = 0; i < count; i++) {
            docIds[i] = block * BLOCK_SIZE + i;
        }

        candidates.addMatches(docIds, segment.retainLiveDocuments(docIds, count), scores);
        if (selector.isFull()) {
            selector.flushCandidates(this::readSegment);
        }
    }
}
