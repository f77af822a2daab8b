package dev.tidemark.home.store;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The latest state of one document id.
 *
 * @param source null unless the document is live and its source was read
 * @param attributes null unless the document is live
 */
public record DocumentState(
        Kind kind,
        long seqNo,
        long version,
        ExternalVersion externalVersion,
        byte @Nullable [] source,
        @Nullable AttributeState attributes) {
    public static final DocumentState ABSENT = new DocumentState(Kind.ABSENT, 0, 0, ExternalVersion.NONE, null, null);

    /** Whether the id has never been written, holds a document, or holds a tombstone. */
    public enum Kind {
        ABSENT,
        LIVE,
        DELETED
    }

    /** Returns the state after {@code record}, the id's next record in the log. An update needs this state's source. */
    public DocumentState applyRecord(DocumentRecord record) {
        return switch (record) {
            case DocumentRecord.Put put ->
                new DocumentState(
                        Kind.LIVE,
                        put.seqNo(),
                        put.version(),
                        put.externalVersion(),
                        put.source(),
                        AttributeState.ofPut(put.seqNo()));
            case DocumentRecord.Update update ->
                new DocumentState(
                        Kind.LIVE,
                        update.seqNo(),
                        update.version(),
                        update.externalVersion(),
                        update.patch().applyTo(Objects.requireNonNull(source)),
                        new AttributeState(update.contentSeqNo(), update.patch()));
            case DocumentRecord.Delete _ ->
                new DocumentState(Kind.DELETED, record.seqNo(), record.version(), record.externalVersion(), null, null);
        };
    }

    /** Returns whether the document is live, and its source was not read. */
    public boolean lacksSource() {
        return kind == Kind.LIVE && source == null;
    }

    /**
     * Returns this state with its source, if {@code earlier} has a source from the same put, and else unchanged. This state's patch has every field
     * in which the two differ.
     */
    public DocumentState completeSource(@Nullable DocumentState earlier) {
        if (source != null
                || attributes == null
                || earlier == null
                || earlier.source == null
                || earlier.seqNo > seqNo
                || earlier.attributes == null
                || earlier.attributes.contentSeqNo() != attributes.contentSeqNo()) {
            return this;
        }
        return new DocumentState(
                kind, seqNo, version, externalVersion, attributes.patch().applyTo(earlier.source), attributes);
    }

    public int getSourceLength() {
        return source == null ? 0 : source.length;
    }
}
