package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Tick;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests that index nodes and gateways send to a voting relay. A recovering relay answers with status 503. */
public final class RegionProtocol {
    private RegionProtocol() {}

    /**
     * All replicas of the sending index node.
     *
     * @param processId random; with {@code sequence} it identifies a report that a newer one has overtaken
     * @param connected whether the node has recently had a reply from the receiving relay, can receive records, and has a
     *     disk that responds
     * @param searchDelayMicros the mean queueing delay of its recent reads
     * @param diskUsage null from release 0.3.0
     */
    record ReplicaReport(
            long processId,
            long sequence,
            boolean connected,
            ServedPosition served,
            List<ReplicaStatus> replicas,
            long searchDelayMicros,
            @Nullable DiskUsage diskUsage)
            implements Request<RegionPosition> {
        @Override
        public Class<RegionPosition> getResponseType() {
            return RegionPosition.class;
        }
    }

    /** See {@link GatewayWitness}. */
    record GatewayReport(ServedPosition served) implements Message {}

    record RegionPosition(Tick point, Tick latestTick) {}

    public record RegionStatusRequest() implements Request<RegionStatus> {
        @Override
        public Class<RegionStatus> getResponseType() {
            return RegionStatus.class;
        }
    }

    public record CatalogRequest(long seqNo) implements Request<Catalog> {
        @Override
        public Class<Catalog> getResponseType() {
            return Catalog.class;
        }
    }
}
