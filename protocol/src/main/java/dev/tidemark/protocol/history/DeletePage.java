package dev.tidemark.protocol.history;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.DocumentRecord;
import java.util.List;
import java.util.Objects;

/**
 * All deletes of the index in a range of positions. The range is empty if the log has no further record.
 *
 * @param afterSeqNo above the requested one if the log lacks the records in between
 */
public record DeletePage(
        List<History.Epoch> epochs,
        long afterSeqNo,
        long lastSeqNo,
        long headSeqNo,
        List<DocumentRecord.Delete> deletes,
        List<DocumentRecord.Put> puts,
        List<DocumentRecord.Update> updates) {
    public DeletePage {
        // A page of release 0.3.0 lacks the component.
        updates = Objects.requireNonNullElse(updates, List.of());
    }
}
