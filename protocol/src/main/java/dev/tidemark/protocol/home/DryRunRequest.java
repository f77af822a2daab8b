package dev.tidemark.protocol.home;

import dev.tidemark.transport.Request;
import java.util.List;
import java.util.Map;

/** Checks the rebuild in {@code body} against the next stored documents, from the id hash {@code startHash} on. */
public record DryRunRequest(String indexName, byte[] body, long startHash) implements Request<DryRunRequest.Page> {
    /**
     * The findings in one range of hashes.
     *
     * @param fieldChanges by field name, how the mapping changes
     * @param fieldsToConfirm the changed fields that the rebuild must name in {@code confirm_field_changes}
     * @param errorsById why the new layout rejects each document that does not fit it
     * @param endHash where the next page starts
     */
    public record Page(
            Map<String, String> fieldChanges,
            List<String> fieldsToConfirm,
            long documentCount,
            Map<String, String> errorsById,
            long endHash) {}

    @Override
    public Class<Page> getResponseType() {
        return Page.class;
    }
}
