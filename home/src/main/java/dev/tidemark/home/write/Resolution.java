package dev.tidemark.home.write;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.home.store.AttributeState;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteResult.Outcome;
import org.jspecify.annotations.Nullable;

/** What a write does to one state of its document. */
public sealed interface Resolution {
    /** The write emits no record: it failed, or it is a no-op. */
    record Unchanged(WriteResult result) implements Resolution {}

    /**
     * The write emits a record.
     *
     * @param source the whole source after the write, or null for a tombstone and for an attribute update that has not read it
     * @param attributes null unless the record is an attribute update
     * @param fromLoad see {@link DocumentRecord.Put#fromLoad}
     */
    record Changed(
            DocumentKey key,
            Outcome outcome,
            long version,
            ExternalVersion externalVersion,
            byte @Nullable [] source,
            @Nullable AttributeState attributes,
            IndexingCost cost,
            boolean fromLoad)
            implements Resolution {
        public DocumentRecord createRecord(long seqNo) {
            if (attributes != null) {
                return new DocumentRecord.Update(
                        seqNo,
                        key.indexId(),
                        key.id(),
                        version,
                        externalVersion,
                        attributes.contentSeqNo(),
                        attributes.patch());
            }
            return source == null
                    ? new DocumentRecord.Delete(seqNo, key.indexId(), key.id(), version, externalVersion)
                    : new DocumentRecord.Put(
                            seqNo, key.indexId(), key.id(), version, externalVersion, seqNo, source, fromLoad);
        }

        public DocumentState createState(long seqNo) {
            if (source == null && attributes == null) {
                return new DocumentState(DocumentState.Kind.DELETED, seqNo, version, externalVersion, null, null);
            }
            return new DocumentState(
                    DocumentState.Kind.LIVE,
                    seqNo,
                    version,
                    externalVersion,
                    source,
                    attributes == null ? AttributeState.ofPut(seqNo) : attributes);
        }
    }

    /** The write must be resolved again, against a state that has its source. */
    record SourceRequired() implements Resolution {}

    /** The write needs a check that {@link SourceChecks} has deferred. */
    record Deferred() implements Resolution {}

    /** The document cannot be read. That ends the term, and the next leader gets the write. */
    record StoreFailed() implements Resolution {}

    /** Omits the middle of a long reason, because the reasons of a whole request can share one Raft entry. */
    static Resolution ofFailure(ApiException failure) {
        String reason = failure.getReason();
        int keptLength = 512;
        if (reason.length() > 2 * keptLength) {
            reason = reason.substring(0, keptLength) + "..." + reason.substring(reason.length() - keptLength);
        }
        return new Unchanged(WriteResult.ofFailure(new ApiError(failure.getStatus(), failure.getType(), reason)));
    }
}
