package dev.tidemark.index.search;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.index.vector.PartitionedVectors;
import dev.tidemark.query.dsl.NeighborRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * One {@code knn} query in one shard. In each round, every segment scans its next partition. The only approximation is the round in which
 * the search ends. See journal/vector-search.md. Not thread-safe.
 */
final class NeighborSearch {
    /** A search compares at least this many matches per unit of {@code ef_search}. */
    private static final int MATCHES_PER_EFFORT_UNIT = 20;

    /** Marking the row of a listed match. */
    private static final double MARK_NANOS = 3;

    private final NeighborRequest request;
    private final QueryPlans filter;
    private final NeighborCandidates candidates;
    private final List<CachedSegment> segments = new ArrayList<>();
    private final List<PartitionScan> scans = new ArrayList<>();

    NeighborSearch(NeighborRequest request, QueryPlans filter) {
        this.request = request;
        this.filter = filter;
        candidates = new NeighborCandidates(request);
    }

    /** Adds the shard's next segment. Without {@code partitions}, it reads the stored vectors of all matches. */
    void addSegment(CachedSegment segment, @Nullable PartitionedVectors partitions) throws IOException {
        segments.add(segment);
        if (partitions == null) {
            filter.visitMatches(segment, (docIds, count) -> candidates.offerDocuments(segment, docIds, count));
            return;
        }
        DocRange range = DocRange.ofSegment(segment);
        Matcher matcher = filter.getPlan(segment).openMatcher(range, range.end(), 0);
        if (matcher == null) {
            return;
        }
        double matchCount = matcher.estimateMatchCount(range);
        if (matchCount > partitions.getPartitionCount()
                || !tryOfferMatches(segment, 2 * partitions.getPartitionCount())) {
            double listingNanos = matcher.planLead(range, Long.MAX_VALUE) + matchCount * MARK_NANOS;
            scans.add(new PartitionScan(request, filter, segment, partitions, candidates, listingNanos));
        }
    }

    /** Reading a few stored vectors costs less than ranking the centroids. Returns false, and offers nothing, above {@code maxCount} matches. */
    private boolean tryOfferMatches(CachedSegment segment, int maxCount) throws IOException {
        IntsRefBuilder matches = new IntsRefBuilder();
        filter.visitMatches(segment, (docIds, count) -> {
            for (int i = 0; i < count && matches.length() <= maxCount; i++) {
                matches.append(docIds[i]);
            }
        });
        if (matches.length() > maxCount) {
            return false;
        }
        candidates.offerDocuments(segment, matches.ints(), matches.length());
        return true;
    }

    /** Returns the matches whose quantized vectors the search has compared. */
    long countScannedMatches() {
        long matchCount = 0;
        for (PartitionScan scan : scans) {
            matchCount += scan.getScannedMatchCount();
        }
        return matchCount;
    }

    /** The rounds end once the later half of them has found no candidate, so data without clusters gets more of them. */
    List<ScoreDoc> findNeighbors() throws IOException {
        long minMatchCount = (long) MATCHES_PER_EFFORT_UNIT * Math.max(request.searchEffort(), request.neighborCount());
        int lastRound = 2;
        boolean advanced = true;
        for (int round = 1; advanced && (round <= lastRound || countScannedMatches() < minMatchCount); round++) {
            long insertionCount = candidates.getInsertionCount();
            advanced = false;
            for (PartitionScan scan : scans) {
                advanced |= scan.scanNextPartition();
            }
            lastRound = candidates.getInsertionCount() > insertionCount ? 2 * round + 1 : lastRound;
        }
        for (PartitionScan scan : scans) {
            scan.scanWidePartitions();
        }
        return candidates.rankCandidates(segments);
    }
}
