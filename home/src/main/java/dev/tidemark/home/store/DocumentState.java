package dev.tidemark.home.store;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import org.jspecify.annotations.Nullable;

/**
 * The latest state of one document id.
 *
 * @param source null unless the document is live and its source was read
 * @param delta null unless the store keeps the source as a delta
 */
public record DocumentState(
        Kind kind,
        long seqNo,
        long version,
        ExternalVersion externalVersion,
        byte @Nullable [] source,
        @Nullable SourceDelta delta) {
    public static final DocumentState ABSENT = new DocumentState(Kind.ABSENT, 0, 0, ExternalVersion.NONE, null, null);

    /** Whether the id has never been written, holds a document, or holds a tombstone. */
    public enum Kind {
        ABSENT,
        LIVE,
        DELETED
    }

    public static DocumentState ofRecord(DocumentRecord record) {
        return record instanceof DocumentRecord.Put put
                ? new DocumentState(Kind.LIVE, put.seqNo(), put.version(), put.externalVersion(), put.source(), null)
                : new DocumentState(
                        Kind.DELETED, record.seqNo(), record.version(), record.externalVersion(), null, null);
    }

    public int getSourceLength() {
        return source == null ? 0 : source.length;
    }
}
