package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.Json;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.protocol.home.WriteResult;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.ByteArrayBuilder;

/** Writes the results of writes as OpenSearch does. */
final class WriteResponses {
    private static final String ONE_SHARD = "{\"total\":1,\"successful\":1,\"failed\":0}";
    private static final String NO_SHARD = "{\"total\":0,\"successful\":0,\"failed\":0}";

    /** A larger response is measured first, because a growing buffer and its final copy take twice its size. */
    private static final int MAX_BUFFERED_ITEM_COUNT = 10_000;

    private WriteResponses() {}

    static RestResponse formatSingleResult(WriteItem item, WriteResult result, boolean forcedRefresh) {
        ApiError error = result.error();
        if (error != null) {
            return RestResponse.ofError(error.toException());
        }
        ByteArrayBuilder output = new ByteArrayBuilder(256);
        try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
            json.writeStartObject();
            writeResultFields(json, item, result, forcedRefresh);
            json.writeEndObject();
        }
        RestResponse response = RestResponse.ofJson(result.getHttpStatus(), output.toByteArray());
        return result.outcome() == WriteResult.Outcome.CREATED
                ? response.withHeader(
                        "Location",
                        "/" + encodeSegment(item.indexName()) + "/_doc/" + encodeSegment(String.valueOf(item.id())))
                : response;
    }

    private static String encodeSegment(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    static RestResponse formatBulkResults(
            List<WriteItem> items, List<WriteResult> results, boolean forcedRefresh, long tookMs) {
        Consumer<OutputStream> writer = output -> writeBulkResults(output, items, results, forcedRefresh, tookMs);
        if (items.size() <= MAX_BUFFERED_ITEM_COUNT && results.stream().allMatch(result -> result.error() == null)) {
            ByteArrayBuilder output = new ByteArrayBuilder(Math.min(items.size(), 512) * 200);
            writer.accept(output);
            return RestResponse.ofJson(200, output.toByteArray());
        }
        LengthCounter counter = new LengthCounter();
        writer.accept(counter);
        byte[] body = new byte[Math.toIntExact(counter.byteCount)];
        writer.accept(new ByteBufOutputStream(Unpooled.wrappedBuffer(body).clear()));
        return RestResponse.ofJson(200, body);
    }

    private static final class LengthCounter extends OutputStream {
        long byteCount;

        @Override
        public void write(int value) {
            byteCount++;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            byteCount += length;
        }
    }

    private static void writeBulkResults(
            OutputStream output, List<WriteItem> items, List<WriteResult> results, boolean forcedRefresh, long tookMs) {
        try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
            json.writeStartObject().writeNumberProperty("took", tookMs);
            json.writeBooleanProperty("errors", results.stream().anyMatch(result -> result.error() != null));
            json.writeArrayPropertyStart("items");
            for (int i = 0; i < items.size(); i++) {
                json.writeStartObject().writeObjectPropertyStart(getActionName(items.get(i)));
                writeResultFields(json, items.get(i), results.get(i), forcedRefresh);
                json.writeNumberProperty("status", results.get(i).getHttpStatus());
                json.writeEndObject().writeEndObject();
            }
            json.writeEndArray().writeEndObject();
        }
    }

    private static void writeResultFields(
            JsonGenerator json, WriteItem item, WriteResult result, boolean forcedRefresh) {
        json.writeStringProperty("_index", item.indexName()).writeStringProperty("_id", item.id());
        ApiError error = result.error();
        if (error != null) {
            json.writeObjectPropertyStart("error");
            json.writeStringProperty("type", error.type()).writeStringProperty("reason", error.reason());
            json.writeEndObject();
            return;
        }
        json.writeNumberProperty("_version", result.version()).writeStringProperty("result", getResultName(result));
        boolean skipped = result.outcome() == WriteResult.Outcome.SKIPPED;
        if (skipped) {
            json.writeBooleanProperty("skipped", true);
        }
        if (forcedRefresh) {
            json.writeBooleanProperty("forced_refresh", true);
        }
        json.writeName("_shards")
                .writeRawValue(skipped || result.outcome() == WriteResult.Outcome.NOOP ? NO_SHARD : ONE_SHARD);
        json.writeNumberProperty("_seq_no", result.seqNo()).writeNumberProperty("_primary_term", 1);
    }

    private static String getActionName(WriteItem item) {
        return switch (item.type()) {
            case INDEX -> "index";
            case CREATE -> "create";
            case UPDATE -> "update";
            case DELETE -> "delete";
        };
    }

    private static String getResultName(WriteResult result) {
        return switch (result.outcome()) {
            case CREATED -> "created";
            case UPDATED -> "updated";
            case DELETED -> "deleted";
            case NOT_FOUND -> "not_found";
            case NOOP, SKIPPED -> "noop";
            case FAILED -> throw new IllegalStateException("a failed result has no error");
        };
    }
}
