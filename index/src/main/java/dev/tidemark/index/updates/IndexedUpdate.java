package dev.tidemark.index.updates;

import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.mapping.AttributeFields;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An entry, and by field name the doc value of each attribute in its patch. The patch's other fields are not indexed. */
public record IndexedUpdate(UpdateEntry entry, Map<String, Long> docValues) {
    /** Returns null if a field of the patch is indexed, but is no attribute of {@code attributes} or yields no value. */
    public static @Nullable IndexedUpdate encodeUpdate(DocumentRecord.Update update, AttributeFields attributes) {
        Map<String, Long> docValues = HashMap.newHashMap(update.patch().values().size());
        for (AttributeValue value : update.patch().values()) {
            Long docValue = attributes.encodeValue(value);
            if (docValue != null) {
                docValues.put(value.fieldName(), docValue);
            } else if (!attributes.isUnindexed(value.fieldName())) {
                return null;
            }
        }
        return new IndexedUpdate(createEntry(update, update.patch()), docValues);
    }

    /** Returns the entry of a document that is indexed from a patched source, under its {@code contentSeqNo}. */
    public static IndexedUpdate encodePosition(DocumentRecord.Put put) {
        return new IndexedUpdate(createEntry(put, AttributePatch.EMPTY), Map.of());
    }

    private static UpdateEntry createEntry(DocumentRecord record, AttributePatch patch) {
        return new UpdateEntry(record.seqNo(), record.version(), record.externalVersion(), patch);
    }
}
