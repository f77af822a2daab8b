package dev.tidemark.protocol.verify;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import java.util.List;

/** The messages with which verification reads and repairs a replica. */
public final class ReplicaVerifyProtocol {
    private ReplicaVerifyProtocol() {}

    /** Keeps the replica's newest snapshot open. Fails with {@code ShardSearchRequest.TICK_NOT_HELD_STATUS} below {@code minimumSeqNo}. */
    public record SnapshotLeaseRequest(ShardId shard, long minimumSeqNo) implements Request<SnapshotLease> {
        @Override
        public Class<SnapshotLease> getResponseType() {
            return SnapshotLease.class;
        }
    }

    /** A snapshot that is exact at {@code seqNo}, and stays open until it is released or its lease expires. */
    public record SnapshotLease(long id, long seqNo, History history) {}

    /** Ends a lease before it expires. */
    public record SnapshotLeaseRelease(long leaseId) implements Message {}

    /** Asks for the checksums of the documents of {@code range} other than {@code excludedIds}. */
    public record ReplicaChecksumRequest(long leaseId, HashRange range, List<String> excludedIds)
            implements Request<RangeChecksums> {
        @Override
        public Class<RangeChecksums> getResponseType() {
            return RangeChecksums.class;
        }
    }

    /** Asks for every document of {@code ranges}. */
    public record ReplicaListRequest(long leaseId, List<HashRange> ranges) implements Request<DigestList> {
        @Override
        public Class<DigestList> getResponseType() {
            return DigestList.class;
        }
    }

    /** Deletes the replica's files, so that it is restored from a peer or from home. Answered once they are gone. */
    public record ReplicaDiscardRequest(ShardId shard) implements Request<Acknowledgement> {
        @Override
        public Class<Acknowledgement> getResponseType() {
            return Acknowledgement.class;
        }
    }
}
