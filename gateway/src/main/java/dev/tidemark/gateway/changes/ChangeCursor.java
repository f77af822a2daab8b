package dev.tidemark.gateway.changes;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Checksums;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * A consumer's position: it has every change of one index through {@code seqNo}. It names no region, node or generation.
 *
 * @param indexStartSeqNo the index's {@link IndexMetadata#getStartSeqNo}, which a restore changes
 * @param epochId the epoch of {@code seqNo}; 0 for a position from {@code after_seq_no} that no region has confirmed yet
 * @param visibilityFingerprint the {@link SourceVisibility#fingerprint} of the consumer's documents, if it is known
 * @param firstEpochId identifies the cluster, or is 0
 */
record ChangeCursor(long indexStartSeqNo, long seqNo, long epochId, long visibilityFingerprint, long firstEpochId) {
    private static final byte FORMAT_VERSION = 1;

    /** Adds {@code visibilityFingerprint} and {@code firstEpochId}. Needs cluster version 0.5. */
    private static final byte FINGERPRINT_FORMAT_VERSION = 2;

    private static final int ENCODED_BYTES = 1 + 3 * Long.BYTES + Integer.BYTES;

    ChangeCursor(long indexStartSeqNo, long seqNo, long epochId) {
        this(indexStartSeqNo, seqNo, epochId, SourceVisibility.UNKNOWN_FINGERPRINT, 0);
    }

    static ChangeCursor decodeCursor(String text) {
        byte[] bytes = Base64.getUrlDecoder().decode(text);
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        boolean hasFingerprint = bytes.length == ENCODED_BYTES + 2 * Long.BYTES;
        if ((bytes.length != ENCODED_BYTES && !hasFingerprint)
                || buffer.get() != (hasFingerprint ? FINGERPRINT_FORMAT_VERSION : FORMAT_VERSION)
                || buffer.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
            throw new IllegalArgumentException("expected the [cursor] of an earlier response");
        }
        return new ChangeCursor(
                buffer.getLong(),
                buffer.getLong(),
                buffer.getLong(),
                hasFingerprint ? buffer.getLong() : SourceVisibility.UNKNOWN_FINGERPRINT,
                hasFingerprint ? buffer.getLong() : 0);
    }

    String encodeCursor() {
        boolean hasFingerprint = visibilityFingerprint != SourceVisibility.UNKNOWN_FINGERPRINT;
        ByteBuffer buffer = ByteBuffer.allocate(ENCODED_BYTES + (hasFingerprint ? 2 * Long.BYTES : 0))
                .put(hasFingerprint ? FINGERPRINT_FORMAT_VERSION : FORMAT_VERSION)
                .putLong(indexStartSeqNo)
                .putLong(seqNo)
                .putLong(epochId);
        if (hasFingerprint) {
            buffer.putLong(visibilityFingerprint).putLong(firstEpochId);
        }
        buffer.putInt(computeChecksum(buffer.array()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(buffer.array());
    }

    private static int computeChecksum(byte[] bytes) {
        return (int) Checksums.computeCrc32c(bytes, 0, bytes.length - Integer.BYTES);
    }

    ChangeCursor advanceTo(long newSeqNo, History history) {
        return new ChangeCursor(
                indexStartSeqNo,
                newSeqNo,
                history.findEpochId(newSeqNo),
                visibilityFingerprint,
                history.epochs().getFirst().id());
    }

    ChangeCursor withVisibilityFingerprint(long fingerprint) {
        return new ChangeCursor(indexStartSeqNo, seqNo, epochId, fingerprint, firstEpochId);
    }

    /** Throws status 410 if {@code history} contradicts this position. A region that is only behind it may lack its epoch. */
    void checkHistory(History history, long watermark) {
        if (firstEpochId != 0 && !history.epochs().isEmpty() && !history.containsEpoch(firstEpochId)) {
            throw createExpiredError("the cursor belongs to another cluster, or to one that was created again");
        }
        boolean comparable = epochId != 0 && (seqNo <= watermark || history.containsEpoch(epochId));
        if (comparable && history.findEpochId(seqNo) != epochId) {
            throw createLostHistoryError(seqNo);
        }
        if (seqNo <= history.reseedSeqNo()) {
            throw createExpiredError("the region was re-seeded after seq_no " + seqNo);
        }
    }

    /** Throws status 410 unless {@code index} is the one that existed at this position. */
    void checkIndex(IndexMetadata index) {
        if (indexStartSeqNo != index.getStartSeqNo() || seqNo < indexStartSeqNo) {
            throw createExpiredError("the position at seq_no " + seqNo + " does not belong to the index ["
                    + index.name() + "] that was created or restored at seq_no " + index.getStartSeqNo());
        }
    }

    static ApiException createLostHistoryError(long seqNo) {
        return createExpiredError(
                "seq_no " + seqNo + " belongs to another history than this region's, as after a restore of home");
    }

    static ApiException createExpiredError(String cause) {
        return new ApiException(
                410,
                "changes_expired_exception",
                cause + "; read the index at a point in time, and pass its watermark as [after_seq_no]");
    }
}
