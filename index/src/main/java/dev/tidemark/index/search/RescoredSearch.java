package dev.tidemark.index.search;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.search.sort.HitOrder;
import dev.tidemark.index.search.sort.TopHitsCollector;
import dev.tidemark.index.search.sort.TopHitsCollector.Candidate;
import dev.tidemark.query.Rescore;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.dsl.QueryParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hits of a search with {@code rescore}. Each shard has its own window, as in OpenSearch, so the result does not depend on
 * which shards share a node. Not thread-safe.
 */
final class RescoredSearch {
    private record Stage(Rescore definition, QueryPlans plans) {}

    private final List<Segment> segments;
    private final Function<CachedShard, QueryPlanner> planners;
    private final HitOrder order;
    private final LongConsumer memoryReserver;
    private final List<Stage> stages = new ArrayList<>();

    RescoredSearch(
            List<Segment> segments,
            Function<CachedShard, QueryPlanner> planners,
            HitOrder order,
            LongConsumer memoryReserver,
            List<Rescore> rescores,
            QueryParser parser) {
        this.segments = segments;
        this.planners = planners;
        this.order = order;
        this.memoryReserver = memoryReserver;
        for (Rescore rescore : rescores) {
            stages.add(new Stage(rescore, new QueryPlans(planners, parser.parseQuery(rescore.query()), true)));
        }
    }

    /** Returns the best {@code hitCount} hits of all shards, in order. */
    List<Candidate> findHits(Query query, @Nullable Query postFilter, int hitCount) {
        int windowSize = stages.stream()
                .mapToInt(stage -> stage.definition().windowSize())
                .reduce(0, Math::max);
        int capacity = Math.max(windowSize, hitCount);
        List<Candidate> allHits = new ArrayList<>();
        for (int start = 0; start < segments.size() && hitCount > 0; ) {
            int end =
                    start + segments.get(start).data().getShard().getSegments().size();
            TopHitsCollector collector =
                    new TopHitsCollector(order, capacity, SearchDefinition.NO_HIT_COUNT, false, memoryReserver);
            new HitSearch(segments.subList(start, end), planners, query, postFilter, collector).collectHits(null);
            List<Candidate> hits = new ArrayList<>();
            for (Candidate hit : collector.listCandidates()) {
                hits.add(new Candidate(start + hit.segmentIndex(), hit.docId(), hit.score(), hit.values()));
            }
            allHits.addAll(rescoreShard(hits, Math.min(windowSize, hits.size())));
            start = end;
        }
        return sortHits(allHits).subList(0, Math.min(hitCount, allHits.size()));
    }

    /** The hits beyond the largest window follow it in their first order, whatever their scores, so that all pages are of one order. */
    private List<Candidate> rescoreShard(List<Candidate> hits, int windowSize) {
        List<Candidate> ranked = new ArrayList<>(hits.subList(0, windowSize));
        for (Stage stage : stages) {
            ranked = rescoreHits(stage, ranked);
        }
        for (Candidate hit : hits.subList(windowSize, hits.size())) {
            float score = hit.score();
            for (Stage stage : stages) {
                score = stage.definition().scaleScore(score);
            }
            Candidate scaled = HitOrder.replaceScore(hit, score);
            ranked.add(ranked.isEmpty() ? scaled : order.orderAfter(scaled, ranked.getLast()));
        }
        return ranked;
    }

    private List<Candidate> rescoreHits(Stage stage, List<Candidate> hits) {
        int windowSize = Math.min(stage.definition().windowSize(), hits.size());
        List<Candidate> rescored = new ArrayList<>(hits.size());
        hits.subList(0, windowSize).stream()
                .sorted(Comparator.comparingInt(Candidate::docId))
                .collect(Collectors.groupingBy(Candidate::segmentIndex))
                .forEach((segmentIndex, segmentHits) -> {
                    Segment segment = segments.get(segmentIndex);
                    for (int start = 0; start < segmentHits.size(); start += Workspace.BATCH_SIZE) {
                        List<Candidate> batch =
                                segmentHits.subList(start, Math.min(start + Workspace.BATCH_SIZE, segmentHits.size()));
                        segment.runRead(() -> rescoreBatch(stage, segment.data(), batch, rescored));
                    }
                });
        for (Candidate hit : hits.subList(windowSize, hits.size())) {
            rescored.add(HitOrder.replaceScore(hit, stage.definition().scaleScore(hit.score())));
        }
        return sortHits(rescored);
    }

    private static void rescoreBatch(Stage stage, CachedSegment segment, List<Candidate> batch, List<Candidate> output)
            throws IOException {
        Workspace workspace = Workspace.getCurrent();
        workspace.checkDeadline();
        int[] docIds = workspace.ints.acquireElement();
        float[] scores = workspace.floats.acquireElement();
        for (int i = 0; i < batch.size(); i++) {
            docIds[i] = batch.get(i).docId();
        }
        int matchCount = stage.plans().openFilter(segment).retainDocuments(docIds, batch.size());
        if (matchCount > 0) {
            stage.plans().getPlan(segment).openScorer(segment).computeScores(docIds, matchCount, 0, scores);
        }
        int matchIndex = 0;
        for (Candidate hit : batch) {
            boolean matches = matchIndex < matchCount && docIds[matchIndex] == hit.docId();
            output.add(HitOrder.replaceScore(
                    hit,
                    matches
                            ? stage.definition().combineScores(hit.score(), scores[matchIndex++])
                            : stage.definition().scaleScore(hit.score())));
        }
        workspace.floats.releaseElement();
        workspace.ints.releaseElement();
    }

    private List<Candidate> sortHits(List<Candidate> hits) {
        hits.sort((left, right) -> order.compareValues(left.values(), right.values()));
        return hits;
    }
}
