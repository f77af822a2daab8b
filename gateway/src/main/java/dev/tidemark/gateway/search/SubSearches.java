package dev.tidemark.gateway.search;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.search.SearchOperation.Search;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.shard.ShardInspectRequest;
import dev.tidemark.query.JsonOutput;
import dev.tidemark.query.ReservingOutput;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.SearchLimits;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Runs the searches from which one response is composed, at one read point. Their bytes count against its limits. */
record SubSearches(
        Search parent, ReadTask task, ReadSession session, SearchLimits limits, AtomicLong responseByteCount) {
    /** An upper bound for a JSON tree of a response, in which keys are shared. */
    private static final int HEAP_BYTES_PER_BYTE = 16;

    /** The entry of a property in an object of the tree. */
    private static final int PROPERTY_HEAP_BYTES = 64;

    /** The JSON of a result without hits. */
    private static final int EMPTY_RESULT_BYTES = 80;

    /** Keyed buckets can have equal names. The last one remains, as it would in the client's parser. */
    private static final ObjectReader RESPONSE_READER =
            Json.MAPPER.reader().without(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

    Schema getSchema() {
        return Schema.of(session.getActiveGeneration(getIndex()).layout());
    }

    /** Counts the result {@code name} of one bucket or group, apart from its hits, against the limits. */
    void reserveResult(String name) {
        task.checkDeadline(getTimeout());
        long byteCount = (long) Json.MAPPER.writeValueAsBytes(name).length + EMPTY_RESULT_BYTES;
        limits.checkFetchBytes(responseByteCount.addAndGet(byteCount));
        task.reserveMemory(PROPERTY_HEAP_BYTES + byteCount * ReservingOutput.HEAP_BYTES_PER_BYTE);
    }

    /** All reads share the timeout of the client's search. */
    private Duration getTimeout() {
        return SearchDefinition.readTimeout(new JsonObjectReader(parent.body(), "search", "parsing_exception"), limits);
    }

    private IndexMetadata getIndex() {
        return session.getCatalog().getIndex(parent.indexName());
    }

    /** Returns the response without {@code _replication}. The sources of its hits are opaque, and keep their bytes. */
    CompletableFuture<ObjectNode> executeSearch(ObjectNode body) {
        return executeSearch(body, responseByteCount, task::reserveMemory);
    }

    /**
     * Runs one of a sequence of searches whose responses are each discarded before the next. Only the largest counts against
     * the request's memory; {@code peakByteCount} has its size.
     */
    CompletableFuture<ObjectNode> executeTransientSearch(ObjectNode body, AtomicLong peakByteCount) {
        AtomicLong usedByteCount = new AtomicLong();
        return executeSearch(body, new AtomicLong(), byteCount -> {
            long excessByteCount = usedByteCount.addAndGet(byteCount) - peakByteCount.get();
            if (excessByteCount > 0) {
                task.reserveMemory(excessByteCount);
                peakByteCount.addAndGet(excessByteCount);
            }
        });
    }

    private CompletableFuture<ObjectNode> executeSearch(
            ObjectNode body, AtomicLong fetchedByteCount, LongConsumer memoryReserver) {
        if (parent.totalAsInteger() && !body.has("track_total_hits")) {
            body.put("track_total_hits", true);
        }
        byte[] json =
                Json.MAPPER.writeValueAsBytes(body.put("timeout", getTimeout().toMillis() + "ms"));
        memoryReserver.accept(json.length);
        Search search =
                new Search(parent.indexName(), body, json, parent.shape(), parent.typedKeys(), parent.totalAsInteger());
        SearchOperation operation = new SearchOperation(search, task, session, limits, fetchedByteCount);
        return operation
                .executeSearch()
                .thenApplyAsync(
                        writer -> {
                            byte[] response = JsonOutput.writeObject(
                                    ((ResponseWriter.ObjectWriter) writer).content(),
                                    length -> memoryReserver.accept(length * HEAP_BYTES_PER_BYTE));
                            operation.releaseResponses();
                            try (JsonParser parser = RESPONSE_READER.createParser(response)) {
                                parser.nextToken();
                                return readObject(parser, response);
                            }
                        },
                        task.getWorkers());
    }

    /** Returns the result of each shard; with {@code explainedId}, of that document's shard only. */
    CompletableFuture<List<JsonNode>> inspectShards(@Nullable String explainedId, JsonNode body) {
        List<ShardId> shards = getIndex().listShards(session.getActiveGeneration(getIndex()));
        byte[] json = Json.MAPPER.writeValueAsBytes(body);
        long remainingMillis = task.checkDeadline(getTimeout()).toMillis();
        return session.scatter(
                        explainedId == null
                                ? shards
                                : List.of(
                                        shards.get(HashRange.findShard(HashRange.hashId(explainedId), shards.size()))),
                        false,
                        nodeShards -> new ShardInspectRequest(
                                task.getId(),
                                session.getWatermark(),
                                nodeShards,
                                explainedId,
                                json,
                                task.getNowMillis(),
                                remainingMillis,
                                task.findPendingMappingFilter(getIndex()) != null),
                        task.<ShardInspectRequest.Result>startOperation(getTimeout(), result -> result.json().length))
                .thenApplyAsync(
                        responses -> responses.stream()
                                .flatMap(node -> {
                                    task.reserveMemory((long) node.response().json().length * HEAP_BYTES_PER_BYTE);
                                    return Json.MAPPER
                                            .readTree(node.response().json())
                                            .valueStream();
                                })
                                .toList(),
                        task.getWorkers());
    }

    private static ObjectNode readObject(JsonParser parser, byte[] json) {
        ObjectNode object = Json.MAPPER.createObjectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            JsonToken token = parser.nextToken();
            if (name.equals("_source")) {
                int start = (int) parser.currentTokenLocation().getByteOffset();
                int end = (int) parser.skipChildren().currentLocation().getByteOffset();
                object.putRawValue(name, new RawValue(new String(json, start, end - start, StandardCharsets.UTF_8)));
            } else if (!name.equals("hits")) {
                object.set(name, parser.<JsonNode>readValueAsTree());
            } else if (token == JsonToken.START_OBJECT) {
                object.set(name, readObject(parser, json));
            } else {
                ArrayNode hits = object.putArray(name);
                while (parser.nextToken() == JsonToken.START_OBJECT) {
                    hits.add(readObject(parser, json));
                }
            }
        }
        return object;
    }
}
