package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Units;
import dev.tidemark.core.record.Tick;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.read.ReplicaUnavailableException;
import dev.tidemark.gateway.read.RoundLimits;
import dev.tidemark.protocol.shard.PointInTimeRequest;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A watermark whose views the index nodes of one region keep open. Its id holds all that a gateway needs to know.
 *
 * @param requestScoped see {@link PointInTimeRequest}
 */
record PointInTime(String indexName, long indexId, int generation, long watermark, long id, boolean requestScoped) {
    private static final int ID_PART_COUNT = 6;
    private static final int MAX_CLOSED_COUNT = 100;
    static final Duration MAX_KEEP_ALIVE = Duration.ofMinutes(10);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    static PointInTime createPoint(String indexName, ReadSession session) {
        IndexMetadata index = session.getCatalog().getIndex(indexName);
        return new PointInTime(
                index.name(),
                index.id(),
                session.getActiveGeneration(index).publicNumber(),
                session.getWatermark(),
                ThreadLocalRandom.current().nextLong(),
                false);
    }

    PointInTime scopeToRequest() {
        return new PointInTime(indexName, indexId, generation, watermark, id, true);
    }

    /** Throws status 412 unless this point meets {@code demand}, as {@code current} does. Its lag is unknown once the region has advanced. */
    void checkDemand(FreshnessDemand demand, ReadSession current) {
        if (watermark < demand.minWatermark()) {
            throw new ApiException(
                    412,
                    "stale_region_exception",
                    "the point in time has the watermark " + watermark + ", below min_watermark "
                            + demand.minWatermark());
        }
        History history = current.getCatalog().history();
        // A point from before a re-seed may belong to any history.
        if (!demand.acceptsHistory(watermark < history.reseedSeqNo() ? History.EMPTY : history, watermark)) {
            throw new ApiException(
                    412,
                    "stale_region_exception",
                    "the point in time at watermark " + watermark + " lacks the write of min_watermark "
                            + demand.minWatermark());
        }
        if (demand.maxLag() != null && watermark != current.getWatermark()) {
            throw new ApiException(
                    412,
                    "stale_region_exception",
                    "the lag of the point in time at watermark " + watermark
                            + " is unknown, so it cannot meet max_lag");
        }
    }

    static PointInTime decodeId(String text) {
        try {
            String[] parts = new String(Base64.getUrlDecoder().decode(text), StandardCharsets.UTF_8)
                    .split("/", ID_PART_COUNT + 1);
            if (parts.length == ID_PART_COUNT && parts[0].equals("1")) {
                return new PointInTime(
                        parts[1],
                        Long.parseLong(parts[2]),
                        Integer.parseInt(parts[3]),
                        Long.parseLong(parts[4]),
                        Long.parseLong(parts[5]),
                        false);
            }
            throw new IllegalArgumentException("expected format version 1");
        } catch (IllegalArgumentException e) {
            throw ApiException.illegalArgument("invalid point in time id: " + e.getMessage());
        }
    }

    String encodeId() {
        return Base64.getUrlEncoder()
                .encodeToString(("1/" + indexName + "/" + indexId + "/" + generation + "/" + watermark + "/" + id)
                        .getBytes(StandardCharsets.UTF_8));
    }

    static long parseKeepAliveMillis(String text) {
        Duration keepAlive = RestRequest.parseValue("keep_alive", text, Units::parseDuration);
        if (keepAlive.compareTo(MAX_KEEP_ALIVE) > 0) {
            throw ApiException.illegalArgument(
                    "[keep_alive] must be at most " + MAX_KEEP_ALIVE.toMinutes() + "m, got [" + text + "]");
        }
        return keepAlive.toMillis();
    }

    /** Opens or extends the point on the index nodes. The result reads it, with the catalog and the nodes of {@code current}. */
    CompletableFuture<ReadSession> openSession(
            RoleContext context, ReadSession current, boolean isNew, long keepAliveMillis) {
        return openSession(context, current, isNew, keepAliveMillis, null).thenApply(Function.identity());
    }

    /** The nodes store {@code scrollBody} with a new point, and return it from then on. */
    CompletableFuture<PinnedSession> openSession(
            RoleContext context,
            ReadSession current,
            boolean isNew,
            long keepAliveMillis,
            byte @Nullable [] scrollBody) {
        IndexMetadata index = current.getCatalog()
                .findIndex(indexId)
                .filter(found -> found.name().equals(indexName)
                        && current.getActiveGeneration(found).publicNumber() == generation)
                .orElseThrow(PointInTime::createMissingError);
        List<ShardId> shards = index.listShards(current.getActiveGeneration(index));
        Map<String, List<ShardId>> shardsByNode = new HashMap<>();
        for (ShardId shard : shards) {
            List<String> placedNodes = current.getActiveGeneration(index)
                    .listReplicaNodes(context.node().region(), shard.shardNumber());
            Stream.concat(placedNodes.stream(), current.listReportedHolders(shard).stream())
                    .distinct()
                    .forEach(node -> shardsByNode
                            .computeIfAbsent(node, _ -> new ArrayList<>())
                            .add(shard));
        }
        Map<String, CompletableFuture<PointInTimeRequest.HeldShards>> calls = new HashMap<>();
        boolean definitionChanged = index.changes().definitionSeqNo() > watermark;
        shardsByNode.forEach((node, nodeShards) -> calls.put(
                node,
                callNode(
                        context,
                        node,
                        isNew ? nodeShards : List.of(),
                        keepAliveMillis,
                        scrollBody,
                        definitionChanged)));
        return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
                .handle((_, failure) -> {
                    List<String> nodes = new ArrayList<>(calls.keySet());
                    Collections.shuffle(nodes);
                    Map<ShardId, String> holders = new HashMap<>();
                    List<byte @Nullable []> storedBodies = new ArrayList<>();
                    nodes.forEach(node -> Objects.requireNonNull(calls.get(node))
                            .thenAccept(held -> held.shards().forEach(shard -> {
                                holders.put(shard, node);
                                storedBodies.add(held.scrollBody());
                            })));
                    if (holders.keySet().containsAll(shards)) {
                        byte[] storedBody = storedBodies.stream()
                                .filter(Objects::nonNull)
                                .findAny()
                                .orElse(null);
                        Layout layout = Objects.requireNonNull(calls.get(holders.get(shards.getFirst())))
                                .join()
                                .layout();
                        return new PinnedSession(current, watermark, holders, storedBody, layout);
                    }
                    if (!isNew) {
                        throw failure == null
                                ? createMissingError()
                                : ApiException.unavailable(
                                        "an index node that may hold the point in time does not answer");
                    }
                    closePoint(context);
                    throw failure != null && Futures.unwrapFailure(failure) instanceof ApiException error
                            ? error
                            : new ReplicaUnavailableException(
                                    "a shard of [" + indexName + "] has no replica at seq_no " + watermark);
                });
    }

    static CompletableFuture<ObjectNode> closePoints(
            RoleContext context, ObjectNode body, String key, Function<String, PointInTime> decoder) {
        JsonObjectReader reader = new JsonObjectReader(body, "request", "illegal_argument_exception");
        List<String> ids = reader.listStrings(key).stream()
                .flatMap(text -> Stream.of(text.split(",", MAX_CLOSED_COUNT + 1)))
                .limit(MAX_CLOSED_COUNT + 1L)
                .toList();
        reader.rejectUnreadKeys();
        if (ids.contains("_all")) {
            throw reader.createError("does not support [_all] in [" + key + "]; list the ids");
        }
        if (ids.isEmpty() || ids.size() > MAX_CLOSED_COUNT) {
            throw reader.createError("needs 1 to " + MAX_CLOSED_COUNT + " values in [" + key + "]");
        }
        ObjectNode response = Json.MAPPER.createObjectNode();
        return CompletableFuture.allOf(ids.stream().map(decoder).toList().stream()
                        .map(point -> {
                            ObjectNode result = response.withArrayProperty("pits")
                                    .addObject()
                                    .put("pit_id", point.encodeId());
                            return point.closePoint(context).thenAccept(held -> result.put("successful", held));
                        })
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> response);
    }

    /** Returns whether a node held the point. One that does not answer closes it when it expires. */
    CompletableFuture<Boolean> closePoint(RoleContext context) {
        return context.getTopology().listNodes(context.node().region(), Role.INDEX).stream()
                .map(node -> callNode(context, node, List.of(), PointInTimeRequest.CLOSE, null, false)
                        .handle((held, failure) ->
                                failure == null && !held.shards().isEmpty()))
                .reduce(
                        CompletableFuture.completedFuture(false),
                        (first, second) -> first.thenCombine(second, Boolean::logicalOr));
    }

    /** Labels a response with this watermark, whose lag is unknown. */
    ResponseWriter labelResponse(ResponseWriter writer) {
        ResponseWriter withId = ResponseWriter.createObjectWriter(200, indexName, output -> {
            output.getGenerator().writeStringProperty("pit_id", encodeId());
            ((ResponseWriter.ObjectWriter) writer).content().accept(output);
        });
        return (current, memoryReserver) -> withId.writeResponse(
                current.tick().seqNo() == watermark
                        ? current
                        : new ReadPoint(current.region(), new Tick(watermark, 0, 0), current.catalog(), null, true),
                memoryReserver);
    }

    private CompletableFuture<PointInTimeRequest.HeldShards> callNode(
            RoleContext context,
            String node,
            List<ShardId> shardsToOpen,
            long keepAliveMillis,
            byte @Nullable [] scrollBody,
            boolean returnsLayout) {
        if (!context.endpoint().isResponsive(node)) {
            return CompletableFuture.failedFuture(
                    new ReplicaUnavailableException("node [" + node + "] is unresponsive"));
        }
        return context.endpoint()
                .call(
                        new Address(node, Role.INDEX),
                        Lane.REQUEST,
                        new PointInTimeRequest(
                                id, watermark, shardsToOpen, keepAliveMillis, requestScoped, scrollBody, returnsLayout),
                        CALL_TIMEOUT);
    }

    private static ApiException createMissingError() {
        return new ApiException(
                404,
                "search_context_missing_exception",
                "the point in time has expired or was closed, a shard's replicas have restarted or moved, "
                        + "or it belongs to another region or generation");
    }

    /** {@code layout} is that of the point's index at {@code watermark}, if it has changed since. */
    record PinnedSession(
            ReadSession current,
            long watermark,
            Map<ShardId, String> holders,
            byte @Nullable [] scrollBody,
            @Nullable Layout layout)
            implements ReadSession {
        @Override
        public long getWatermark() {
            return watermark;
        }

        @Override
        public Catalog getCatalog() {
            return current.getCatalog();
        }

        @Override
        public List<String> listReportedHolders(ShardId shard) {
            return current.listReportedHolders(shard);
        }

        @Override
        public Generation getActiveGeneration(IndexMetadata index) {
            Generation active = current.getActiveGeneration(index);
            return layout == null ? active : active.withLayout(layout);
        }

        @Override
        public <R> CompletableFuture<List<NodeResponse<R>>> scatter(
                List<ShardId> shards,
                boolean laterRound,
                Function<List<ShardId>, Request<R>> requestFactory,
                RoundLimits<R> limits) {
            return callNodes(
                    shards.stream()
                            .collect(Collectors.groupingBy(shard -> Objects.requireNonNull(holders.get(shard))))
                            .entrySet()
                            .stream()
                            .map(node -> new NodeRequest<>(
                                    node.getKey(), node.getValue(), requestFactory.apply(node.getValue())))
                            .toList(),
                    requestFactory,
                    limits);
        }

        @Override
        public <R> CompletableFuture<List<NodeResponse<R>>> callNodes(
                List<NodeRequest<R>> requests,
                Function<List<ShardId>, Request<R>> replacementFactory,
                RoundLimits<R> limits) {
            return current.callNodes(requests, replacementFactory, limits);
        }
    }
}
