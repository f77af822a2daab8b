package dev.tidemark.home.write;

import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.home.store.AttributeState;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.mapping.AttributeFields;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the attribute updates of one index.
 *
 * @param generations the fields of each generation that any region serves, builds or retains
 * @param currentGeneration those of the only definition under which a write by query is valid
 */
record AttributeRules(List<AttributeFields> generations, AttributeFields currentGeneration, long maxDocumentBytes) {
    /** Returns the state after replacing the source of {@code current} with {@code source}, or null if that needs a put. */
    @Nullable
    AttributeState findNextState(DocumentState current, byte[] source) {
        AttributeState state = current.attributes();
        if (state == null) {
            return null;
        }
        AttributePatch change = AttributePatch.derivePatch(Objects.requireNonNull(current.source()), source);
        if (change == null) {
            return null;
        }
        // A field of an earlier update may be no attribute in a newer generation.
        AttributePatch patch = state.patch().mergePatch(change);
        // An AttributeEdit can lengthen each literal, and cannot check the document's length.
        long maxLength = source.length + (long) patch.values().size() * AttributeEdit.MAX_LITERAL_BYTES;
        return maxLength <= maxDocumentBytes && isApplicable(patch)
                ? new AttributeState(state.contentSeqNo(), patch, state.contentIsDelta())
                : null;
    }

    /** Returns whether {@code fieldName} is an attribute in the current generation, so that a query of it reads the value under no other name. */
    boolean isAttribute(String fieldName) {
        return currentGeneration.isAttribute(fieldName);
    }

    /**
     * Returns whether a top-level key of {@code source} continues a field name of {@code patch} after a dot. An update of that field may remove
     * such a key, which an {@link AttributeEdit} cannot.
     */
    static boolean hasLongerKey(byte[] source, AttributePatch patch) {
        return JsonMembers.splitObject(source, 0).stream()
                .map(JsonMembers.Member::name)
                .anyMatch(key -> key.indexOf('.') >= 0
                        && patch.values().stream().anyMatch(value -> key.startsWith(value.fieldName() + ".")));
    }

    boolean isApplicable(AttributePatch patch) {
        for (AttributeFields fields : generations) {
            for (AttributeValue value : patch.values()) {
                if (fields.encodeValue(value) == null && !fields.isUnindexed(value.fieldName())) {
                    return false;
                }
            }
        }
        return patch.values().size() <= AttributePatch.MAX_FIELD_COUNT;
    }
}
