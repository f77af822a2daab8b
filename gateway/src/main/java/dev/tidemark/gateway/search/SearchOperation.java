package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import dev.tidemark.query.JsonOutput;
import dev.tidemark.query.ReservingOutput;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.SearchLimits;
import dev.tidemark.query.SourceFilter;
import dev.tidemark.query.aggregation.Aggregation;
import dev.tidemark.query.aggregation.AggregationReducer;
import dev.tidemark.query.aggregation.PartialAggregate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One attempt of one search or count: scatters it, and merges the nodes' responses. */
final class SearchOperation {
    /** Partial aggregates of this size have at most a thousand buckets. */
    private static final int MAX_INLINE_PARTIAL_BYTES = 16 << 10;

    /** Each bucket of a response repeats names and formats of the request. */
    private static final int MAX_INLINE_MERGE_BODY_BYTES = 2 << 10;

    /** How the merged result is rendered. */
    enum Shape {
        SEARCH,
        /** An item of {@code _msearch}, which also has {@code status}. */
        MULTI_SEARCH_ITEM,
        COUNT
    }

    /** A search as the client sent it, with the URL parameters merged into {@code body}, of which {@code json} is the text. */
    record Search(
            String indexName, ObjectNode body, byte[] json, Shape shape, boolean typedKeys, boolean totalAsInteger) {
        Search withBody(ObjectNode newBody) {
            return new Search(
                    indexName, newBody, Json.MAPPER.writeValueAsBytes(newBody), shape, typedKeys, totalAsInteger);
        }
    }

    private record MergedResult(long hitCount, float maxScore, List<byte[]> hits, byte @Nullable [] aggregations) {}

    private final Search search;
    private final ReadTask task;
    private final ReadSession session;
    private final SearchLimits limits;
    private final AtomicLong responseByteCount;
    private final SearchDefinition definition;
    private final List<ShardId> shards;
    private final String concreteIndexName;
    private final @Nullable SourceFilter pendingMappingFilter;
    private final AddedFieldCheck addedFieldCheck;
    private final OperationLimits<ShardSearchResponse> roundLimits;

    /** The body that the index nodes get. */
    private volatile byte[] shardJson;

    /** {@code responseByteCount} is shared by the searches of one response, and is bounded by the fetch limit. */
    SearchOperation(
            Search search, ReadTask task, ReadSession session, SearchLimits limits, AtomicLong responseByteCount) {
        this.responseByteCount = responseByteCount;
        this.search = search;
        shardJson = search.json();
        this.task = task;
        this.session = session;
        this.limits = limits;
        roundLimits = task.startOperation(
                SearchDefinition.readTimeout(
                        new JsonObjectReader(search.body(), "search", "parsing_exception"), limits),
                ShardSearchResponse::estimateHeapBytes);
        roundLimits.checkDeadline();
        IndexMetadata index = session.getCatalog().getIndex(search.indexName());
        Generation generation = session.getActiveGeneration(index);

        definition = SearchDefinition.parseSearch(
                search.body(), Schema.of(generation.layout()), limits, task.createSearchTime());
        task.checkSourceAccess(definition.hitFields().source());
        shards = index.listShards(generation);
        concreteIndexName = index.name();
        pendingMappingFilter = task.findPendingMappingFilter(index);
        addedFieldCheck = new AddedFieldCheck(index, generation);
        definition.checkQueries(search.json().length, Schema.of(generation.layout()), limits, task.createSearchTime());
        long limit = definition.hitCountLimit();
        if (search.totalAsInteger()
                && limit != SearchDefinition.EXACT_HIT_COUNT
                && limit != SearchDefinition.NO_HIT_COUNT) {
            throw ApiException.illegalArgument(
                    "[rest_total_hits_as_int] requires [track_total_hits] to be true or false");
        }
    }

    CompletableFuture<ResponseWriter> executeSearch() {
        CompletableFuture<ResponseWriter> response = addedFieldCheck.mayRefuseSearches()
                        || LikedDocuments.hasLikeQuery(search.body())
                        || needsExactNeighbors()
                ? CompletableFuture.runAsync(this::checkAddedFields, task.getWorkers())
                        .thenCompose(_ -> prepareShardJson())
                        .thenCompose(_ -> searchShards(task.hasLaterRoundFailed()))
                : searchShards(task.hasLaterRoundFailed());
        return response.whenComplete((_, failure) -> {
            if (failure != null) {
                releaseResponses();
            }
        });
    }

    private void checkAddedFields() {
        roundLimits.checkDeadline();
        if (addedFieldCheck.mayRefuseSearches()) {
            addedFieldCheck.checkSearch(search.body(), limits, task.createSearchTime());
        }
    }

    /** The pages of a point in time must all see the same neighbors. */
    private boolean needsExactNeighbors() {
        return session instanceof PointInTime.PinnedSession && NeighborClauses.isRewritable(search.body());
    }

    private CompletableFuture<Void> prepareShardJson() {
        JsonNode exactBody = needsExactNeighbors() ? NeighborClauses.makeExact(search.body()) : search.body();
        return LikedDocuments.insertSources(exactBody, search.indexName(), task, session)
                .thenAccept(body ->
                        shardJson = body.equals(search.body()) ? search.json() : Json.MAPPER.writeValueAsBytes(body));
    }

    /** Reports that the result is no longer used. */
    void releaseResponses() {
        roundLimits.retainBytes(0);
    }

    private CompletableFuture<ResponseWriter> searchShards(boolean exhaustive) {
        roundLimits.checkDeadline();
        return session.scatter(shards, exhaustive, nodeShards -> createRequest(nodeShards, exhaustive), roundLimits)
                .thenCompose(responses -> CompletableFuture.completedFuture(responses)
                        .thenComposeAsync(
                                _ -> mergeResponses(responses, exhaustive),
                                isMergeShort(responses) ? Runnable::run : task.getWorkers()));
    }

    /** Returns whether {@code responses} can be merged on a thread of the transport. */
    private boolean isMergeShort(List<ReadSession.NodeResponse<ShardSearchResponse>> responses) {
        if (definition.aggregations().isEmpty()) {
            return true;
        }
        long partialBytes = 0;
        for (ReadSession.NodeResponse<ShardSearchResponse> node : responses) {
            partialBytes += PartialAggregate.sumHeapBytes(node.response().aggregates());
        }
        return partialBytes <= MAX_INLINE_PARTIAL_BYTES
                && search.json().length <= MAX_INLINE_MERGE_BODY_BYTES
                && definition.aggregations().stream().noneMatch(Aggregation::mayAddManyEmptyBuckets);
    }

    private ShardSearchRequest createRequest(List<ShardId> nodeShards, boolean exhaustive) {
        return new ShardSearchRequest(
                task.getId(),
                session.getWatermark(),
                concreteIndexName,
                nodeShards,
                shardJson,
                task.getNowMillis(),
                exhaustive,
                pendingMappingFilter,
                true,
                true,
                null);
    }

    private CompletableFuture<ResponseWriter> mergeResponses(
            List<ReadSession.NodeResponse<ShardSearchResponse>> responses, boolean exhaustive) {
        HitPage page = new HitPage(responses, definition.from(), definition.size());
        if (!page.hasExactHits() || (!page.isHitCountExact() && page.getHitCount() <= definition.hitCountLimit())) {
            return repeatSearch(exhaustive);
        }
        if (definition.aggregations().isEmpty()) {
            return completePage(page, null, exhaustive);
        }
        byte[] aggregations = renderAggregations(
                responses.stream().map(ReadSession.NodeResponse::response).toList());
        return aggregations == null ? repeatSearch(exhaustive) : completePage(page, aggregations, exhaustive);
    }

    /** Only the node that found a hit knows its address, so another replica has to search for it again. */
    private CompletableFuture<ResponseWriter> completePage(
            HitPage page, byte @Nullable [] aggregations, boolean exhaustive) {
        if (page.isComplete()) {
            return CompletableFuture.completedFuture(createWriter(
                    new MergedResult(page.getHitCount(), page.getMaxScore(), page.getJsons(), aggregations)));
        }
        roundLimits.checkDeadline();
        return watchLaterRound(session.callNodes(
                        page.listFetches(nodeShards -> createRequest(nodeShards, true)),
                        nodeShards -> createRequest(nodeShards, true),
                        roundLimits))
                .thenCompose(responses -> {
                    responses.forEach(node -> page.addFetchedHits(node.response()));
                    if (page.isComplete()) {
                        return completePage(page, aggregations, exhaustive);
                    }
                    responseByteCount.addAndGet(aggregations == null ? 0 : -aggregations.length);
                    return repeatSearch(exhaustive);
                });
    }

    private CompletableFuture<ResponseWriter> repeatSearch(boolean wasExhaustive) {
        if (wasExhaustive) {
            throw new IllegalStateException("an exhaustive search of [" + search.indexName() + "] omitted results");
        }
        task.countRepeat();
        return watchLaterRound(searchShards(true));
    }

    private <T> CompletableFuture<T> watchLaterRound(CompletableFuture<T> round) {
        return round.whenComplete((_, failure) -> {
            if (failure != null) {
                task.recordLaterRoundFailure();
            }
        });
    }

    /** Returns null if a node omitted a bucket that is needed. The JSON can be far larger than the partials. */
    private byte @Nullable [] renderAggregations(List<ShardSearchResponse> responses) {
        limits.checkFetchBytes(responseByteCount.get());
        ReservingOutput output = new ReservingOutput(byteCount -> {
            roundLimits.checkDeadline();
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
        roundLimits.retainBytes(byteCount);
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
