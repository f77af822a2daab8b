package dev.tidemark.rig.audit;

import dev.tidemark.core.Json;
import dev.tidemark.rig.audit.Operation.Kind;
import dev.tidemark.rig.audit.Recorder.Exchange;
import dev.tidemark.rig.audit.Recorder.Gateway;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Sends writes, each at most once, and records their results. Thread-safe. */
record WriteClient(Recorder recorder, String index) {
    /** The {@code timeout} parameter of each write. It equals the default, with which single writes share requests. */
    static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration TIMEOUT = Duration.ofSeconds(12);
    private static final String INCREMENT_SCRIPT = "ctx._source.token = params.token; ctx._source.views++";
    private static final Set<Integer> SAVED_STATUSES = Set.of(200, 201, 404);
    private static final Set<Integer> OTHER_STATUSES =
            Set.of(Call.NOT_SENT, Call.NO_RESPONSE, 404, 409, 410, 429, 503, 504);

    Write sendSingle(Gateway gateway, Operation operation, boolean refresh) {
        Kind kind = operation.kind();
        Map<String, Object> parameters = createConditions(operation);
        parameters.put("timeout", WRITE_TIMEOUT.toSeconds() + "s");
        if (refresh) {
            parameters.put("refresh", "wait_for");
        }
        String endpoint = kind.isUpdate() ? "/_update/" : kind == Kind.CREATE ? "/_create/" : "/_doc/";
        String query = parameters.entrySet().stream().map(Object::toString).collect(Collectors.joining("&"));
        String path = "/" + index + endpoint + operation.document() + "?" + query;
        RestRequest request = kind.isDelete()
                ? RestRequest.create("DELETE", path)
                : RestRequest.create(kind.isUpdate() ? "POST" : "PUT", path, createBody(operation));
        Exchange exchange = recorder.sendRequest(gateway, request.withTimeout(TIMEOUT));
        Write write = recordResult(operation, exchange.call(), parseBody(exchange));
        if (refresh && write.isSaved()) {
            recorder.refreshes.add(new History.Refresh(write.call(), write.seqNo()));
        }
        return write;
    }

    List<Write> sendBulk(Gateway gateway, List<Operation> operations) {
        StringBuilder lines = new StringBuilder();
        for (Operation operation : operations) {
            Map<String, Object> metadata = createConditions(operation);
            metadata.put("_id", Integer.toString(operation.document()));
            lines.append(Json.MAPPER.writeValueAsString(Map.of(getAction(operation.kind()), metadata)))
                    .append('\n');
            if (!operation.kind().isDelete()) {
                lines.append(Json.MAPPER.writeValueAsString(createBody(operation)))
                        .append('\n');
            }
        }
        RestRequest request = RestRequest.createBulk(
                "/" + index + "/_bulk?timeout=" + WRITE_TIMEOUT.toSeconds() + "s",
                lines.toString().getBytes(StandardCharsets.UTF_8));
        Exchange exchange = recorder.sendRequest(gateway, request.withTimeout(TIMEOUT));
        JsonNode body = parseBody(exchange);
        List<Write> writes = new ArrayList<>();
        for (Operation operation : operations) {
            JsonNode item = body.path("items").path(writes.size()).path(getAction(operation.kind()));
            Call call = exchange.call();
            writes.add(
                    call.status() == 200
                            ? recordResult(
                                    operation,
                                    call.withStatus(item.path("status").asInt(500)),
                                    item)
                            : recordResult(operation, call, body));
        }
        List<Long> seqNos =
                writes.stream().filter(Write::isSaved).map(Write::seqNo).toList();
        recorder.findings.check(
                Promise.WRITE_ORDER,
                seqNos.equals(seqNos.stream().sorted().toList()),
                () -> "the items of a bulk were saved out of order: " + writes);
        return writes;
    }

    void sendRefresh(Gateway gateway) {
        RestRequest request = RestRequest.create("POST", "/" + index + "/_refresh");
        Call call = recorder.sendRequest(gateway, request.withTimeout(TIMEOUT)).call();
        if (call.status() == 200) {
            recorder.refreshes.add(new History.Refresh(call, 0));
        }
    }

    private Write recordResult(Operation operation, Call call, JsonNode result) {
        Write write = new Write(
                operation,
                call,
                result.path("_seq_no").asLong(0),
                result.path("_version").asLong(0));
        boolean noop = result.path("result").asString("").equals("noop");
        boolean documented = write.seqNo() > 0
                ? SAVED_STATUSES.contains(call.status()) && noop == (operation.kind() == Kind.UPDATE_NOOP)
                : OTHER_STATUSES.contains(call.status());
        recorder.findings.check(Promise.RESPONSE_FORMAT, documented, () -> write + " returned " + result);
        recorder.writes.add(write);
        return write;
    }

    private static JsonNode parseBody(Exchange exchange) {
        RestResponse response = exchange.response();
        try {
            return response == null ? MissingNode.getInstance() : response.parseJson();
        } catch (JacksonException e) {
            return Json.MAPPER.createObjectNode().put("malformed", e.getMessage());
        }
    }

    private static String getAction(Kind kind) {
        return kind.isDelete() ? "delete" : kind.isUpdate() ? "update" : kind == Kind.CREATE ? "create" : "index";
    }

    private static Map<String, Object> createConditions(Operation operation) {
        Map<String, Object> conditions = new LinkedHashMap<>();
        if (operation.kind().hasExternalVersion()) {
            conditions.put("version", operation.condition());
            conditions.put("version_type", "external");
        } else if (operation.kind().hasSeqNoCondition()) {
            conditions.put("if_seq_no", operation.condition());
            conditions.put("if_primary_term", 1);
        }
        return conditions;
    }

    private static Object createBody(Operation operation) {
        JsonNode source = AuditIndex.createSource(operation.document(), operation.token(), operation.token(), 0);
        Map<String, Long> change = Map.of("token", operation.token());
        return switch (operation.kind()) {
            case UPDATE -> Map.of("doc", change);
            case UPSERT -> Map.of("doc", change, "upsert", source);
            case INCREMENT -> Map.of("script", Map.of("source", INCREMENT_SCRIPT, "params", change));
            case UPDATE_NOOP -> Map.of("doc", Map.of("group", source.required("group")));
            default -> source;
        };
    }
}
