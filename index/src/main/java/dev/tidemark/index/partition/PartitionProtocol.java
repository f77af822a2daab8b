package dev.tidemark.index.partition;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages with which a new replica finds and assigns partitions, from cluster version 0.6 on. */
public final class PartitionProtocol {
    private PartitionProtocol() {}

    /**
     * Asks for a node's partitions of {@code shard}. The node keeps those that the sender can use for as long as such requests arrive.
     *
     * @param minimumSeqNo the sender cannot replay from an earlier position
     * @param missingRanges the hashes that the sender lacks
     * @param assignedRanges to be built, as far as the node has a source and free slots for them
     */
    public record PartitionRequest(
            ShardId shard, long minimumSeqNo, List<HashRange> missingRanges, List<HashRange> assignedRanges)
            implements Request<PartitionReport> {
        @Override
        public Class<PartitionReport> getResponseType() {
            return PartitionReport.class;
        }

        boolean acceptsPartition(HashRange range, long seqNo) {
            return seqNo >= minimumSeqNo && missingRanges.stream().anyMatch(missing -> missing.encloses(range));
        }
    }

    /**
     * The partitions of a node that the sender of a request can use.
     *
     * @param openingId identifies the partitions' storage in a request for a file
     * @param sources the replicas from which the node can build now
     * @param buildCount the node's running builds of any shard, of at most {@code maxBuildCount}
     * @param collecting whether the node's own replica of the shard is collecting partitions
     * @param rebuildError names a document for which a build has failed
     * @param lackingBytes positive if the node's last build has not fit on its disk
     */
    public record PartitionReport(
            long openingId,
            List<Partition> partitions,
            List<RunningBuild> builds,
            List<BuildSource> sources,
            int buildCount,
            int maxBuildCount,
            boolean collecting,
            @Nullable String rebuildError,
            long lackingBytes) {
        static final PartitionReport EMPTY =
                new PartitionReport(0, List.of(), List.of(), List.of(), 0, 0, false, null, 0);
    }

    /** A partition that is being built from the snapshot at {@code seqNo}. */
    public record RunningBuild(HashRange range, long seqNo, long documentsDone, long elapsedMillis) {}

    /** A current replica of the serving generation. {@code byteCount} is 0 if it is small or unknown. */
    public record BuildSource(HashRange range, long documentCount, long byteCount) {
        double estimateDocumentCount(HashRange part) {
            return (double) documentCount * part.getWidth() / range.getWidth();
        }
    }
}
