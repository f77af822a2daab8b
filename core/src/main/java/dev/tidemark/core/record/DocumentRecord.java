package dev.tidemark.core.record;

/** The state of one document after a saved write. */
public sealed interface DocumentRecord extends LogRecord {
    long indexId();

    String id();

    long version();

    /** A JSON or CBOR record of release 0.3.0 lacks it, so the constructors replace null. */
    ExternalVersion externalVersion();

    /** A document whose {@code source} is UTF-8 JSON. */
    record Put(long seqNo, long indexId, String id, long version, ExternalVersion externalVersion, byte[] source)
            implements DocumentRecord {
        public Put {
            externalVersion = externalVersion == null ? ExternalVersion.ofLastWrite(version) : externalVersion;
        }

        public Put(long seqNo, long indexId, String id, long version, byte[] source) {
            this(seqNo, indexId, id, version, ExternalVersion.ofLastWrite(version), source);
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
