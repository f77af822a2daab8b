package dev.tidemark.home.store;

import dev.tidemark.core.record.AttributePatch;

/**
 * The attribute updates of a live document.
 *
 * @param contentSeqNo the position of its last put, whose source the store keeps whole
 * @param patch every field that has been updated since
 */
public record AttributeState(long contentSeqNo, AttributePatch patch) {
    public static AttributeState ofPut(long seqNo) {
        return new AttributeState(seqNo, AttributePatch.EMPTY);
    }
}
