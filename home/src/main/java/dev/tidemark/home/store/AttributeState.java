package dev.tidemark.home.store;

import dev.tidemark.core.record.AttributePatch;

/**
 * The attribute updates of a live document.
 *
 * @param contentSeqNo the position of its last put
 * @param patch every field that has been updated since
 * @param contentIsDelta whether the store may keep that put as a {@link SourceDelta}. A patch replaces the delta's row, so an update
 *     must then make each store write the put's whole source.
 */
public record AttributeState(long contentSeqNo, AttributePatch patch, boolean contentIsDelta) {
    public AttributeState(long contentSeqNo, AttributePatch patch) {
        this(contentSeqNo, patch, false);
    }

    public static AttributeState ofPut(long seqNo) {
        return new AttributeState(seqNo, AttributePatch.EMPTY);
    }
}
