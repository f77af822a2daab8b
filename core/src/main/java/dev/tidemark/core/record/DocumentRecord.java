package dev.tidemark.core.record;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;

/** The state of one document after a saved write. */
public sealed interface DocumentRecord extends LogRecord {
    long indexId();

    String id();

    long version();

    /** A JSON or CBOR record of release 0.3.0 lacks it, so the constructors replace null. */
    ExternalVersion externalVersion();

    /** Returns the one record that has the effect of this one and then of {@code later}, the next record of the same id. */
    default DocumentRecord mergeRecord(DocumentRecord later) {
        return this instanceof Put put && later instanceof Update update ? update.applyTo(put.source()) : later;
    }

    /** Returns the length of the source or the patch. */
    default int computeBodyBytes() {
        return switch (this) {
            case Put put -> put.source().length;
            case Update update -> update.patch().computeByteCount();
            case Delete _ -> 0;
        };
    }

    /**
     * A whole document.
     *
     * @param contentSeqNo the position of the last write that was no attribute update. It equals {@code seqNo} in the log. A JSON
     *     or CBOR record of release 0.3.0 lacks it, so the constructor replaces 0.
     * @param source UTF-8 JSON, with every attribute update up to {@code seqNo} applied
     * @param fromLoad whether the load of an export has written it, and not a client. Only the log has it, from cluster version 0.5.
     */
    record Put(
            long seqNo,
            long indexId,
            String id,
            long version,
            ExternalVersion externalVersion,
            long contentSeqNo,
            byte[] source,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
            boolean fromLoad)
            implements DocumentRecord {
        public Put {
            externalVersion = externalVersion == null ? ExternalVersion.ofLastWrite(version) : externalVersion;
            contentSeqNo = contentSeqNo == 0 ? seqNo : contentSeqNo;
        }

        public Put(
                long seqNo,
                long indexId,
                String id,
                long version,
                ExternalVersion externalVersion,
                long contentSeqNo,
                byte[] source) {
            this(seqNo, indexId, id, version, externalVersion, contentSeqNo, source, false);
        }

        public Put(long seqNo, long indexId, String id, long version, ExternalVersion externalVersion, byte[] source) {
            this(seqNo, indexId, id, version, externalVersion, seqNo, source);
        }

        public Put(long seqNo, long indexId, String id, long version, byte[] source) {
            this(seqNo, indexId, id, version, ExternalVersion.ofLastWrite(version), source);
        }
    }

    /**
     * An attribute update of the document that was put at {@code contentSeqNo}.
     *
     * @param patch every field that has changed since {@code contentSeqNo}, also one that has its old value again. It therefore
     *     applies to any source since that position, and only a document's last update counts.
     */
    record Update(
            long seqNo,
            long indexId,
            String id,
            long version,
            ExternalVersion externalVersion,
            long contentSeqNo,
            AttributePatch patch)
            implements DocumentRecord {
        /** Returns the document after this update. {@code source} is its source at any position since {@code contentSeqNo}. */
        public Put applyTo(byte[] source) {
            return new Put(seqNo, indexId, id, version, externalVersion, contentSeqNo, patch.applyTo(source));
        }
    }

    /** A tombstone. */
    record Delete(long seqNo, long indexId, String id, long version, ExternalVersion externalVersion)
            implements DocumentRecord {
        public Delete {
            externalVersion = externalVersion == null ? ExternalVersion.ofLastWrite(version) : externalVersion;
        }

        public Delete(long seqNo, long indexId, String id, long version) {
            this(seqNo, indexId, id, version, ExternalVersion.ofLastWrite(version));
        }
    }
}
