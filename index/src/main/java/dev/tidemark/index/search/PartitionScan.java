package dev.tidemark.index.search;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.vector.PartitionedVectors;
import dev.tidemark.query.dsl.NeighborRequest;
import java.io.IOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.hnsw.NeighborQueue;
import org.jspecify.annotations.Nullable;

/**
 * Scans the partitions of one segment for one {@code knn} query, nearest first. The scan of a partition is exact: it reads the stored vector of
 * each match that the bounds do not exclude. It tests the filter partition by partition, until that has cost as much as listing all
 * matches does. Not thread-safe.
 */
final class PartitionScan {
    /** Testing the filter on a random document. */
    private static final double TEST_NANOS = 20;

    /** Each partition opens the filter again, whose cost has no estimate. */
    private static final int MAX_FILTER_OPENING_COUNT = 32;

    private final CachedSegment segment;
    private final PartitionedVectors vectors;
    private final PartitionedVectors.QueryBounds bounds;
    private final NeighborCandidates candidates;
    private final NeighborQueue remainingPartitions;
    private final Workspace workspace = Workspace.getCurrent();

    /** Null if every live document matches. */
    private final @Nullable QueryPlans filter;

    private double remainingTestNanos;
    private int filterOpeningCount;
    private @Nullable FixedBitSet matchingRows;
    private int scannedMatchCount;

    /** {@code listingNanos} estimates the time to list all matches of {@code filter}. */
    PartitionScan(
            NeighborRequest request,
            QueryPlans filter,
            CachedSegment segment,
            PartitionedVectors vectors,
            NeighborCandidates candidates,
            double listingNanos) {
        this.segment = segment;
        this.vectors = vectors;
        this.candidates = candidates;
        this.filter = request.filter() instanceof MatchAllDocsQuery ? null : filter;
        remainingTestNanos = listingNanos;
        bounds = vectors.new QueryBounds(request.vector());
        remainingPartitions = new NeighborQueue(vectors.getPartitionCount(), true);
        for (int partition = 0; partition < vectors.getPartitionCount(); partition++) {
            if (vectors.getStartRow(partition) < vectors.getStartRow(partition + 1)) {
                remainingPartitions.add(partition, bounds.getCentroidSimilarity(partition));
            }
        }
    }

    int getScannedMatchCount() {
        return scannedMatchCount;
    }

    /** Advances past the next partition that has a match, or that its bound excludes. Returns false if none is left. */
    boolean scanNextPartition() throws IOException {
        int previousMatchCount = scannedMatchCount;
        while (remainingPartitions.size() > 0) {
            int partition = remainingPartitions.pop();
            if (bounds.computeCertainBound(partition) < candidates.getMinSimilarity()) {
                return true;
            }
            scanPartition(partition);
            if (scannedMatchCount > previousMatchCount) {
                return true;
            }
        }
        return false;
    }

    /** Scans the remaining partitions that are wide enough to have a candidate despite their rank, such as that of an outlier. */
    void scanWidePartitions() throws IOException {
        for (int partition : remainingPartitions.nodes()) {
            if (bounds.computeProbableBound(partition) >= candidates.getMinSimilarity()) {
                scanPartition(partition);
            }
        }
    }

    private void scanPartition(int partition) throws IOException {
        int endRow = vectors.getStartRow(partition + 1);
        int[] rows = workspace.ints.acquireElement();
        for (int from = vectors.getStartRow(partition); from < endRow; from += Workspace.BATCH_SIZE) {
            workspace.maybeCheckDeadline();
            int count = selectMatchingRows(from, Math.min(endRow, from + Workspace.BATCH_SIZE), rows);
            if (count > 0) {
                offerRows(partition, rows, count);
                scannedMatchCount += count;
            }
        }
        workspace.ints.releaseElement();
    }

    /** Writes the live matches among the rows from {@code from} to before {@code to}, and returns their number. */
    private int selectMatchingRows(int from, int to, int[] rows) throws IOException {
        if (filter != null && matchingRows == null) {
            remainingTestNanos -= (to - from) * TEST_NANOS;
            if (remainingTestNanos < 0 || ++filterOpeningCount > MAX_FILTER_OPENING_COUNT) {
                matchingRows = listMatchingRows(filter);
            }
        }
        if (matchingRows == null) {
            return testRows(from, to, rows);
        }
        int count = 0;
        for (int row = matchingRows.nextSetBit(from, to);
                row != DocIdSetIterator.NO_MORE_DOCS;
                row = row + 1 < to ? matchingRows.nextSetBit(row + 1, to) : DocIdSetIterator.NO_MORE_DOCS) {
            rows[count++] = row;
        }
        return count;
    }

    private FixedBitSet listMatchingRows(QueryPlans plans) throws IOException {
        FixedBitSet matches = new FixedBitSet(vectors.getStartRow(vectors.getPartitionCount()));
        plans.visitMatches(segment, (docIds, count) -> {
            for (int i = 0; i < count; i++) {
                int row = vectors.findRow(docIds[i]);
                if (row >= 0) {
                    matches.set(row);
                }
            }
        });
        return matches;
    }

    private int testRows(int from, int to, int[] rows) throws IOException {
        // The array holds doc ids until the last loop.
        for (int row = from; row < to; row++) {
            rows[row - from] = vectors.getDocId(row);
        }
        int count = segment.retainLiveDocuments(rows, to - from);
        count = filter == null ? count : filter.openFilter(segment).retainDocuments(rows, count);
        for (int row = from, i = 0; i < count; row++) {
            if (vectors.getDocId(row) == rows[i]) {
                rows[i++] = row;
            }
        }
        return count;
    }

    /** Overwrites {@code rows}. */
    private void offerRows(int partition, int[] rows, int count) throws IOException {
        float[] lowerBounds = workspace.floats.acquireElement();
        float[] upperBounds = workspace.floats.acquireElement();
        bounds.computeRowBounds(partition, rows, count, lowerBounds, upperBounds);
        float minSimilarity = candidates.predictMinSimilarity(lowerBounds, count);
        int competitiveCount = 0;
        for (int i = 0; i < count; i++) {
            if (upperBounds[i] >= minSimilarity) {
                rows[competitiveCount++] = vectors.getDocId(rows[i]);
            }
        }
        workspace.floats.releaseElement();
        workspace.floats.releaseElement();
        if (competitiveCount > 0) {
            candidates.offerDocuments(segment, rows, competitiveCount);
        }
    }
}
