package dev.tidemark.home.write;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.home.consensus.ReplicatedLog;

/**
 * The limits on the length of a source. A refusal at {@code maxBytes} would tell a restricted client the length of the hidden values, so
 * its updates have only the {@link RestrictedUpdateLimits}. From a document of {@code maxBytes}, they reach at most 1.75 times that.
 *
 * @param maxBytes the setting {@code limits.max_document_bytes}
 * @param maxStoredBytes the limit for a restricted update, for any update of a document above {@code maxBytes}, and for an exported row
 */
public record DocumentLengthLimits(long maxBytes, long maxStoredBytes) {
    /** The longest source that fits into a Raft entry. */
    public static final long MAX_ENTRY_SOURCE_BYTES = ReplicatedLog.MAX_PAYLOAD_BYTES - (1 << 20);

    static DocumentLengthLimits create(Settings settings, ClusterVersion clusterVersion) {
        long maxBytes = settings.get(CoreSettings.MAX_DOCUMENT_BYTES);
        return new DocumentLengthLimits(
                maxBytes,
                clusterVersion.allowsOversizedDocuments()
                        ? Math.min(CoreSettings.STORED_DOCUMENT_FACTOR * maxBytes, MAX_ENTRY_SOURCE_BYTES)
                        : maxBytes);
    }

    long selectPutLimit(boolean isExportedRow) {
        return isExportedRow ? maxStoredBytes : maxBytes;
    }

    long selectUpdateLimit(byte[] baseSource, boolean restricted) {
        return restricted || baseSource.length > maxBytes ? maxStoredBytes : maxBytes;
    }
}
