package dev.tidemark.gateway.tasks;

import dev.tidemark.core.Json;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.node.ObjectNode;

/**
 * A search that runs or has ended on the gateway {@code node}.
 *
 * @param source the start of its body
 */
public record SearchInfo(
        String node,
        long id,
        String action,
        String indexName,
        String keyName,
        String opaqueId,
        String source,
        long startMillis,
        long durationNanos) {
    String getTaskId() {
        return node + ":" + id;
    }

    /** Returns it as OpenSearch describes a task. */
    ObjectNode renderTask(boolean detailed, boolean cancelled) {
        ObjectNode task = Json.MAPPER
                .createObjectNode()
                .put("node", node)
                .put("id", id)
                .put("type", "transport")
                .put("action", action);
        if (detailed) {
            task.put(
                    "description", "indices[" + indexName + "], search_type[QUERY_THEN_FETCH], source[" + source + "]");
        }
        task.put("start_time_in_millis", startMillis)
                .put("running_time_in_nanos", durationNanos)
                .put("cancellable", true)
                .put("cancelled", cancelled);
        ObjectNode headers = task.putObject("headers");
        if (!opaqueId.isEmpty()) {
            headers.put("X-Opaque-Id", opaqueId);
        }
        if (!keyName.isEmpty()) {
            headers.put("X-Tidemark-Key-Name", keyName);
        }
        return task;
    }

    /** Returns it as an entry of the slow log. */
    ObjectNode renderEntry() {
        return Json.MAPPER
                .createObjectNode()
                .put("index", indexName)
                .put("took_millis", TimeUnit.NANOSECONDS.toMillis(durationNanos))
                .put("started_at", Instant.ofEpochMilli(startMillis).toString())
                .put("task", getTaskId())
                .put("key", keyName)
                .put("opaque_id", opaqueId)
                .put("source", source);
    }
}
