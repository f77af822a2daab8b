package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.mapping.Schema;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.index.search.JsonOutput;
import dev.tidemark.index.search.ReservingOutput;
import dev.tidemark.index.search.SearchDefinition;
import dev.tidemark.index.search.SearchLimits;
import dev.tidemark.index.search.ShardSearchRequest;
import dev.tidemark.index.search.ShardSearchResponse;
import dev.tidemark.index.search.aggregation.AggregationReducer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** One attempt of one search or count: scatters it, and merges the nodes' responses. */
final class SearchOperation {
    /** How the merged result is rendered. */
    enum Shape {
        SEARCH,
        /** An item of {@code _msearch}, which also has {@code status}. */
        MULTI_SEARCH_ITEM,
        COUNT
    }

    /** A search as the client sent it, with the URL parameters merged into {@code body}, of which {@code json} is the text. */
    record Search(
            String indexName, ObjectNode body, byte[] json, Shape shape, boolean typedKeys, boolean totalAsInteger) {}

    private record Hit(byte[] key, byte[] json) {}

    private record MergedResult(long hitCount, float maxScore, List<byte[]> hits, byte @Nullable [] aggregations) {}

    private final Search search;
    private final ReadTask task;
    private final ReadSession session;
    private final SearchLimits limits;
    private final AtomicLong responseByteCount;
    private final SearchDefinition definition;
    private final List<ShardId> shards;
    private final String concreteIndexName;

    /** {@code responseByteCount} is shared by the searches of one response, and is bounded by the fetch limit. */
    SearchOperation(
            Search search, ReadTask task, ReadSession session, SearchLimits limits, AtomicLong responseByteCount) {
        this.responseByteCount = responseByteCount;
        this.search = search;
        this.task = task;
        this.session = session;
        this.limits = limits;
        IndexMetadata index = session.getCatalog().getIndex(search.indexName());
        Generation generation = session.getActiveGeneration(index);
        definition = SearchDefinition.parseSearch(
                search.body(), Schema.of(generation.layout()), limits, task.getNowMillis());
        shards = index.listShards(generation);
        concreteIndexName = index.name();
        definition.checkQueries(search.json().length, Schema.of(generation.layout()), limits, task.getNowMillis());
        long limit = definition.hitCountLimit();
        if (search.totalAsInteger()
                && limit != SearchDefinition.EXACT_HIT_COUNT
                && limit != SearchDefinition.NO_HIT_COUNT) {
            throw ApiException.illegalArgument(
                    "[rest_total_hits_as_int] requires [track_total_hits] to be true or false");
        }
    }

    CompletableFuture<ResponseWriter> executeSearch(boolean exhaustive) {
        task.throwIfCancelled();
        if (exhaustive) {
            task.countRepeat();
        }

        return session.scatter(
                        shards,
                        exhaustive,
                        nodeShards -> new ShardSearchRequest(
                                task.getId(),
                                session.getWatermark(),
                                concreteIndexName,
                                nodeShards,
                                search.json(),
                                task.getNowMillis(),
                                exhaustive))
                .thenComposeAsync(
                        responses -> {
                            MergedResult result = mergeResponses(responses.stream()
                                    .map(ReadSession.NodeResponse::response)
                                    .toList());
                            if (result == null && exhaustive) {
                                throw new IllegalStateException(
                                        "an exhaustive search of [" + search.indexName() + "] omitted results");
                            }
                            return result == null
                                    ? executeSearch(true)
                                    : CompletableFuture.completedFuture(createWriter(result));
                        },
                        definition.aggregations().isEmpty() ? Runnable::run : task.getWorkers());
    }

    /** Returns null if the result needs something that a node omitted. */
    private @Nullable MergedResult mergeResponses(List<ShardSearchResponse> responses) {
        long hitCount = 0;
        boolean hitCountExact = true;
        float maxScore = Float.NaN;
        List<Hit> candidates = new ArrayList<>();
        for (ShardSearchResponse response : responses) {
            hitCount += response.hitCount();
            hitCountExact &= response.hitCountExact();
            maxScore = Float.isNaN(maxScore) || response.maxScore() > maxScore ? response.maxScore() : maxScore;
            for (int i = 0; i < response.hitKeys().size(); i++) {
                candidates.add(
                        new Hit(response.hitKeys().get(i), response.hitJsons().get(i)));
            }
        }
        if (!hitCountExact && hitCount <= definition.hitCountLimit()) {
            return null;
        }
        candidates.sort((left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
        List<byte[]> hits = new ArrayList<>();
        for (int i = definition.from(); i < Math.min(candidates.size(), definition.from() + definition.size()); i++) {
            byte[] json = candidates.get(i).json();
            if (json.length == 0) {
                return null;
            }
            hits.add(json);
        }
        if (definition.aggregations().isEmpty()) {
            return new MergedResult(hitCount, maxScore, hits, null);
        }
        byte[] aggregations = renderAggregations(responses);
        return aggregations == null ? null : new MergedResult(hitCount, maxScore, hits, aggregations);
    }

    /** Returns null as {@link #mergeResponses} does. The JSON can be far larger than the request and the partials. */
    private byte @Nullable [] renderAggregations(List<ShardSearchResponse> responses) {
        limits.checkFetchBytes(responseByteCount.get());
        ReservingOutput output = new ReservingOutput(byteCount -> {
            task.throwIfCancelled();
            limits.checkFetchBytes(responseByteCount.addAndGet(byteCount));
            task.reserveMemory(byteCount * ReservingOutput.HEAP_BYTES_PER_BYTE);
        });
        boolean exact;
        try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
            exact = new AggregationReducer(generator, limits.maxBuckets(), search.typedKeys(), task::reserveMemory)
                    .writeAggregations(
                            definition.aggregations(),
                            responses.stream()
                                    .map(ShardSearchResponse::aggregates)
                                    .toList());
        }
        byte[] json = output.toByteArray();
        if (!exact) {
            responseByteCount.addAndGet(-json.length);
        }
        return exact ? json : null;
    }

    private ResponseWriter createWriter(MergedResult result) {
        long byteCount =
                result.hits().stream().mapToLong(hit -> hit.length + 1L).sum();
        limits.checkFetchBytes(responseByteCount.addAndGet(byteCount));
        return ResponseWriter.createObjectWriter(200, search.indexName(), output -> {
            JsonGenerator generator = output.getGenerator();
            if (search.shape() == Shape.COUNT) {
                writeShards(generator.writeNumberProperty("count", result.hitCount()));
                return;
            }
            writeShards(generator
                    .writeNumberProperty("took", task.getElapsedMillis())
                    .writeBooleanProperty("timed_out", false));
            writeHits(result, output);
            if (result.aggregations() != null) {
                generator.writeName("aggregations");
                output.writeRawValue(result.aggregations());
            }
            if (search.shape() == Shape.MULTI_SEARCH_ITEM) {
                generator.writeNumberProperty("status", 200);
            }
        });
    }

    private void writeShards(JsonGenerator generator) {
        generator
                .writeObjectPropertyStart("_shards")
                .writeNumberProperty("total", shards.size())
                .writeNumberProperty("successful", shards.size())
                .writeNumberProperty("skipped", 0)
                .writeNumberProperty("failed", 0)
                .writeEndObject();
    }

    private void writeHits(MergedResult result, JsonOutput output) {
        JsonGenerator generator = output.getGenerator().writeObjectPropertyStart("hits");
        long limit = definition.hitCountLimit();
        if (search.totalAsInteger()) {
            generator.writeNumberProperty("total", Math.min(result.hitCount(), limit));
        } else if (limit != SearchDefinition.NO_HIT_COUNT) {
            generator
                    .writeObjectPropertyStart("total")
                    .writeNumberProperty("value", Math.min(result.hitCount(), limit))
                    .writeStringProperty("relation", result.hitCount() > limit ? "gte" : "eq")
                    .writeEndObject();
        }
        if (Float.isNaN(result.maxScore())) {
            generator.writeNullProperty("max_score");
        } else {
            generator.writeNumberProperty("max_score", result.maxScore());
        }
        generator.writeArrayPropertyStart("hits");
        result.hits().forEach(output::writeRawValue);
        generator.writeEndArray().writeEndObject();
    }
}
