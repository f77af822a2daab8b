package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.gateway.http.LineCursor;
import dev.tidemark.protocol.home.WriteOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Splits a bulk body into items, parsing only the action lines. A defect fails only its own item, unless it hides the
 * action's name: then it is unknown whether a source line follows, and the whole request is refused unexecuted.
 */
final class BulkParser {
    private static final int RESERVATION_BYTES = 48 * 1024;
    private static final int MAX_ACTION_LINE_BYTES = 64 * 1024;
    private static final Map<String, WriteOperation.Type> ACTIONS = Map.of(
            "index",
            WriteOperation.Type.INDEX,
            "create",
            WriteOperation.Type.CREATE,
            "update",
            WriteOperation.Type.UPDATE,
            "delete",
            WriteOperation.Type.DELETE);

    private final byte[] body;
    private final LineCursor lines;
    private final @Nullable String defaultIndexName;

    private BulkParser(byte[] body, @Nullable String defaultIndexName) {
        this.body = body;
        this.lines = new LineCursor(body, "bulk");
        this.defaultIndexName = defaultIndexName;
    }

    /** @param memory reserves bytes for the items, or throws */
    static List<WriteItem> parseItems(
            byte[] body, @Nullable String defaultIndexName, WriteItemBuilder.Limits limits, LongConsumer memory) {
        return new BulkParser(body, defaultIndexName).parseItems(limits, memory);
    }

    private List<WriteItem> parseItems(WriteItemBuilder.Limits limits, LongConsumer memory) {
        List<WriteItem> items = new ArrayList<>();
        long spareBytes = 0;
        boolean hasLine = lines.advanceToNonBlankLine();
        while (hasLine) {
            int actionLineNumber = lines.getLineNumber();
            WriteItemBuilder item = parseActionLine();
            hasLine = lines.advanceToNonBlankLine();
            // A blank line followed by an action is an empty source; that action must not be saved as a document.
            boolean hasSource = hasLine
                    && item.getType() != WriteOperation.Type.DELETE
                    && (lines.getLineNumber() == actionLineNumber + 1 || !isActionLine());
            items.add(
                    hasSource
                            ? item.buildItem(lines.getStart(), lines.getEnd(), limits)
                            : item.buildItem(0, 0, limits));
            spareBytes -= BulkMemory.estimateItemBytes(items.getLast());
            if (spareBytes < 0) {
                long byteCount = Math.max(RESERVATION_BYTES, -spareBytes);
                memory.accept(byteCount);
                spareBytes += byteCount;
            }
            hasLine = hasSource ? lines.advanceToNonBlankLine() : hasLine;
        }
        if (items.isEmpty()) {
            throw WriteItemBuilder.createValidationError("no requests added");
        }
        return items;
    }

    private JsonParser openLine() {
        int length = Math.min(lines.getEnd() - lines.getStart(), MAX_ACTION_LINE_BYTES);
        return Json.MAPPER.createParser(body, lines.getStart(), length);
    }

    private boolean isActionLine() {
        try (JsonParser parser = openLine()) {
            return readActionType(parser) != null && parser.nextToken() == JsonToken.START_OBJECT;
        } catch (JacksonException e) {
            return false;
        }
    }

    private static WriteOperation.@Nullable Type readActionType(JsonParser parser) {
        String name = parser.nextToken() == JsonToken.START_OBJECT ? parser.nextName() : null;
        return name == null ? null : ACTIONS.get(name);
    }

    private WriteItemBuilder parseActionLine() {
        WriteItemBuilder item = null;
        try (JsonParser parser = openLine()) {
            WriteOperation.Type type = readActionType(parser);
            if (type == null) {
                throw describeMalformedLine(
                        "expected one of [create, delete, index, update] but found [" + parser.getString() + "]");
            }
            item = new WriteItemBuilder(type, defaultIndexName, null);
            if (lines.getEnd() - lines.getStart() > MAX_ACTION_LINE_BYTES) {
                item.failItem(describeMalformedLine("it is longer than [" + MAX_ACTION_LINE_BYTES + "] bytes"));
            } else {
                parseOptions(parser, item);
            }
            return item;
        } catch (JacksonException e) {
            ApiException failure = describeMalformedLine(e.getOriginalMessage());
            if (item == null) {
                throw failure;
            }
            item.failItem(failure);
            return item;
        }
    }

    private void parseOptions(JsonParser parser, WriteItemBuilder item) {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            item.failItem(describeMalformedLine("expected an object after the action name"));
            return;
        }
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            JsonToken value = parser.nextToken();
            if (value.isStructStart()) {
                item.failItem(describeMalformedLine("expected a simple value for field [" + name + "]"));
                parser.skipChildren();
            } else if (value != JsonToken.VALUE_NULL && !item.setOption(name, parser.getString())) {
                item.failItem(ApiException.illegalArgument("Action/metadata line [" + lines.getLineNumber()
                        + "] contains an unknown parameter [" + name + "]"));
            }
        }
        if (parser.nextToken() != JsonToken.END_OBJECT || parser.nextToken() != null) {
            item.failItem(describeMalformedLine("expected exactly one action"));
        }
    }

    private ApiException describeMalformedLine(String problem) {
        return ApiException.illegalArgument(
                "Malformed action/metadata line [" + lines.getLineNumber() + "], " + problem);
    }
}
