package dev.tidemark.gateway.tasks;

import dev.tidemark.transport.Request;
import java.util.List;

/** Asks a gateway for its searches, and may cancel one. Idempotent. */
public record TaskRequest(Operation operation, long taskId) implements Request<TaskRequest.SearchList> {
    /** Only {@code CANCEL} reads {@code taskId}. */
    public enum Operation {
        LIST_RUNNING,
        LIST_SLOWEST,
        CANCEL
    }

    public record SearchList(List<SearchInfo> searches) {}

    @Override
    public Class<SearchList> getResponseType() {
        return SearchList.class;
    }
}
