package dev.tidemark.index.segment;

import dev.tidemark.index.updates.UpdateEntry;
import java.util.List;

/** One attribute update. {@code values} has each attribute of the entry's patch, also one that this update left unchanged. */
public record DocumentUpdate(int docId, UpdateEntry entry, List<ValueChange> values) {
    /** The doc value of {@code fieldName} before and after the update. */
    public record ValueChange(String fieldName, long oldValue, long newValue) {}
}
