package dev.tidemark.rig.bench;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.core.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A single-threaded, in-memory server for the requests of bench, with one optional planted defect. */
final class FakeCluster implements AutoCloseable {
    enum Defect {
        NONE,
        /** Some writes get 503, and half of those take effect. */
        UNKNOWN_OUTCOMES,
        /** Some price changes get 503, and take effect after the first {@code _mget}. */
        LATE_WRITES,
        /** Some price changes get 503 and take effect, but are undone after the first {@code _mget}. */
        REVERTED_WRITES,
        /** Creates after the load get 503 and take effect, but are undone after the first {@code _mget}. */
        REVERTED_CREATES,
        /** Throttles the load, sends no replication headers, and lets a write create a deleted document again. */
        PLAIN_OPENSEARCH,
        /** Each search with a facet gets 429. */
        REFUSED_FACETS,
        /** Each search with a facet takes over 100 ms. */
        SLOW_FACETS,
        DECREASING_WATERMARK,
        DECREASING_GENERATION,
        WRONG_STALE_LABEL,
        UNDERSTATED_LAG,
        FROZEN_WATERMARK,
        LOST_PRICE_CHANGES,
        LOST_DELETES,
        /** Some increments raise only the version. */
        LOST_INCREMENTS,
        /** Some increments are executed twice, so the version and the sum agree with each other. */
        REPEATED_INCREMENTS,
        WRONG_VERSION,
        IGNORED_FILTER,
        REVERSED_SORT,
        LIVE_DOCUMENT_REJECTED,
        EXTRA_DOCUMENT
    }

    /** A tombstone has a null source. */
    private record Document(ObjectNode source, int version) {}

    private final Defect defect;

    private final HttpServer server;
    private final Map<String, Document> documents = new TreeMap<>();
    private final List<Runnable> deferredChanges = new ArrayList<>();
    private boolean indexExists;
    private boolean updated;
    private long seqNo;
    final AtomicLong savedCount = new AtomicLong();
    private long writeCount;
    private long readCount;

    FakeCluster(Defect defect) throws IOException {
        this.defect = defect;
        // By default the server closes idle connections beyond 200, which races with their next request after a stall.
        System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
        server.createContext("/", this::handleRequest);
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        String[] path = exchange.getRequestURI().getPath().split("/", -1);
        String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        String method = exchange.getRequestMethod();
        ObjectNode response = Json.MAPPER.createObjectNode();
        switch (path.length > 2 ? path[2] : "") {
            case "" -> {
                indexExists |= method.equals("PUT");
                response.put("status", indexExists ? 200 : 404);
            }
            case "_bulk" -> executeBulk(body, response.putArray("items"));
            case "_create" -> response = executeWrite("create", path[3], body);
            case "_update" -> response = executeWrite("update", path[3], body);
            case "_doc" -> response = executeWrite(method.equals("DELETE") ? "delete" : "index", path[3], body);
            case "_search" -> {
                JsonNode request = Json.MAPPER.readTree(body);
                executeSearch(request, response);
                if (request.has("aggs") && defect == Defect.REFUSED_FACETS) {
                    response.put("status", 429);
                } else if (request.has("aggs") && defect == Defect.SLOW_FACETS) {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(110));
                }
            }
            case "_count" ->
                response.put("count", listLiveIds().size() + (defect == Defect.EXTRA_DOCUMENT && updated ? 1 : 0));
            case "_mget" ->
                response.putArray("docs")
                        .addAll(Json.MAPPER
                                .readTree(body)
                                .path("ids")
                                .valueStream()
                                .map(id -> createHit(id.asString()))
                                .toList());
            default -> {}
        }
        if (defect != Defect.PLAIN_OPENSEARCH) {
            addReplicationHeaders(exchange);
        }
        if (exchange.getRequestURI().getPath().endsWith("/_mget")) {
            deferredChanges.forEach(Runnable::run);
            deferredChanges.clear();
        }
        byte[] bytes = Json.MAPPER.writeValueAsBytes(response);
        exchange.sendResponseHeaders(response.path("status").asInt(200), bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }

    private void addReplicationHeaders(HttpExchange exchange) {
        boolean faulty = ++readCount % 7 == 0;
        long watermark = switch (defect) {
            case DECREASING_WATERMARK -> faulty ? 0 : seqNo;
            case UNDERSTATED_LAG, FROZEN_WATERMARK -> 1;
            default -> seqNo;
        };
        var headers = exchange.getResponseHeaders();
        headers.add("X-Tidemark-Watermark", String.valueOf(watermark));
        headers.add("X-Tidemark-Generation", defect == Defect.DECREASING_GENERATION && faulty ? "1" : "2");
        headers.add("X-Tidemark-Lag-Ms", defect == Defect.FROZEN_WATERMARK ? "59000" : "0");
        headers.add("X-Tidemark-Stale", String.valueOf(defect == Defect.WRONG_STALE_LABEL));
    }

    private void executeBulk(String body, ArrayNode items) {
        for (Iterator<String> lines = body.lines().iterator(); lines.hasNext(); ) {
            Map.Entry<String, JsonNode> action =
                    Json.MAPPER.readTree(lines.next()).properties().iterator().next();
            String source = action.getKey().equals("delete") ? "" : lines.next();
            items.addObject()
                    .set(
                            action.getKey(),
                            executeWrite(
                                    action.getKey(),
                                    action.getValue().path("_id").asString(),
                                    source));
        }
    }

    private ObjectNode executeWrite(String action, String id, String body) {
        boolean affected = action.equals("update") && writeCount % 10 == 0;
        if (affected && defect == Defect.REPEATED_INCREMENTS && body.contains("ctx._source")) {
            applyWrite(action, id, body);
        }
        if (affected && defect == Defect.LATE_WRITES) {
            writeCount++;
            deferredChanges.add(() -> applyWrite(action, id, body));
        } else if (affected && defect == Defect.REVERTED_WRITES && documents.containsKey(id)) {
            Document previous = documents.get(id);
            applyWrite(action, id, body);
            Document written = documents.get(id);
            deferredChanges.add(() -> documents.replace(id, written, previous));
        } else if (defect == Defect.REVERTED_CREATES
                && updated
                && !action.equals("update")
                && !action.equals("delete")
                && !documents.containsKey(id)) {
            applyWrite(action, id, body);
            Document written = documents.get(id);
            deferredChanges.add(() -> documents.remove(id, written));
        } else {
            return applyWrite(action, id, body);
        }
        return Json.MAPPER.createObjectNode().put("status", 503);
    }

    private ObjectNode applyWrite(String action, String id, String body) {
        ObjectNode result = Json.MAPPER.createObjectNode();
        Document previous = documents.get(id);
        boolean live = previous != null && previous.source() != null;
        writeCount++;
        updated |= action.equals("update");
        if (defect == Defect.UNKNOWN_OUTCOMES && writeCount % 10 == 0) {
            return result.put("status", 503);
        } else if (defect == Defect.PLAIN_OPENSEARCH && !updated && writeCount % 10 == 0 && writeCount < 200) {
            return result.put("status", 429);
        } else if (action.equals("update") && (!live || defect == Defect.LIVE_DOCUMENT_REJECTED)) {
            return result.put("status", 404);
        } else if (action.equals("create") && live) {
            return result.put("status", 409);
        } else if (previous != null && !live && !action.equals("delete") && defect != Defect.PLAIN_OPENSEARCH) {
            return result.put("status", 410);
        }
        ObjectNode source = switch (action) {
            case "delete" -> defect == Defect.LOST_DELETES && live ? previous.source() : null;
            case "update" ->
                defect == Defect.LOST_PRICE_CHANGES
                        ? previous.source()
                        : previous.source()
                                .deepCopy()
                                .setAll(resolveUpdate(previous.source(), Json.MAPPER.readTree(body)));
            default -> (ObjectNode) Json.MAPPER.readTree(body);
        };
        int version = previous == null ? 1 : previous.version() + 1;
        documents.put(id, new Document(source, version));
        seqNo = savedCount.incrementAndGet();
        return defect == Defect.UNKNOWN_OUTCOMES && writeCount % 10 == 5
                ? result.put("status", 503)
                : result.put("status", 200).put("_seq_no", seqNo).put("_version", version);
    }

    private ObjectNode resolveUpdate(ObjectNode source, JsonNode update) {
        if (update.has("doc")) {
            return (ObjectNode) update.get("doc");
        }
        boolean lost = defect == Defect.LOST_INCREMENTS && writeCount % 10 == 0;
        return Json.MAPPER
                .createObjectNode()
                .put(
                        "views",
                        source.get("views").asInt()
                                + (lost ? 0 : update.at("/script/params/count").asInt()));
    }

    private List<String> listLiveIds() {
        return documents.keySet().stream()
                .filter(id -> documents.get(id).source() != null)
                .toList();
    }

    private void executeSearch(JsonNode request, ObjectNode response) {
        List<String> ids = new ArrayList<>(listLiveIds());
        ids.removeIf(id -> !matchesQuery(request.path("query"), id));
        for (JsonNode sort : request.path("sort")) {
            String field = sort.propertyNames().iterator().next();
            Comparator<String> order = Comparator.comparingLong(
                    id -> toNumber(documents.get(id).source().get(field)));
            ids.sort(
                    sort.get(field).asString().equals("desc") != (defect == Defect.REVERSED_SORT)
                            ? order.reversed()
                            : order);
        }
        ObjectNode hits = response.putObject("hits");
        hits.putObject("total").put("value", ids.size()).put("relation", "eq");
        hits.putArray("hits")
                .addAll(ids.stream()
                        .limit(request.path("size").asInt())
                        .map(this::createHit)
                        .toList());
        response.withObject("/aggregations/brands").put("sum_other_doc_count", ids.size());
    }

    private boolean matchesQuery(JsonNode query, String id) {
        ObjectNode source = documents.get(id).source();
        if (query.has("bool")) {
            return query.at("/bool/must").valueStream().allMatch(clause -> matchesQuery(clause, id))
                    && (defect == Defect.IGNORED_FILTER
                            || query.at("/bool/filter").valueStream().allMatch(clause -> matchesQuery(clause, id)));
        } else if (query.has("function_score")) {
            return matchesQuery(query.at("/function_score/query"), id);
        } else if (query.has("ids")) {
            return query.at("/ids/values")
                    .valueStream()
                    .anyMatch(value -> value.asString().equals(id));
        } else if (query.has("match")) {
            return Arrays.asList(source.get("title").asString().split(" ", -1))
                    .containsAll(Arrays.asList(
                            query.at("/match/title/query").asString().split(" ", -1)));
        } else if (query.has("term")) {
            return query.at("/term/category").equals(source.get("category"));
        }
        return query.path("range").propertyStream().allMatch(range -> {
            long value = toNumber(source.get(range.getKey()));
            return value >= toNumber(range.getValue().get("gte"))
                    && (!range.getValue().has("lte")
                            || value <= toNumber(range.getValue().get("lte")));
        });
    }

    private static long toNumber(JsonNode value) {
        return value.isString() ? Instant.parse(value.asString()).toEpochMilli() : value.asLong();
    }

    private ObjectNode createHit(String id) {
        ObjectNode hit = Json.MAPPER.createObjectNode().put("_id", id);
        Document document = documents.get(id);
        return document == null || document.source() == null
                ? hit.put("found", false)
                : hit.put("_score", 1.0)
                        .put("_version", defect == Defect.WRONG_VERSION ? 1 : document.version())
                        .set("_source", document.source());
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
