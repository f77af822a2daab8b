package dev.tidemark.rig.simulation;

import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.record.Tick;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import java.time.Duration;
import java.util.List;

/** The demand of I5 on a region that loses power while it is cut off: it serves again what it served before. */
final class IsolatedPowerLoss {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

    private final SimulatedCluster cluster;
    private final String region;
    private final List<IndexMetadata> servedIndexes;

    /** Notes the indexes that {@code region} serves now. With two damaged disks, or two empty registers, it need not serve any again. */
    IsolatedPowerLoss(SimulatedCluster cluster, String region) {
        this.cluster = cluster;
        this.region = region;
        Tick point = cluster.getCheckers().points().getPoint(region);
        servedIndexes = cluster.getHistory().getCatalogAt(point.seqNo()).indexes().stream()
                .filter(index -> isServed(index, point))
                .toList();
    }

    void awaitReads() {
        for (IndexMetadata index : servedIndexes) {
            if (!cluster.waitUntil(() -> tryRead(index), RECOVERY_TIMEOUT)) {
                throw new AssertionError("I5: region " + region + " does not serve index " + index.id()
                        + " after a power loss" + cluster.describeState());
            }
        }
    }

    /** Returns whether each shard holds {@code point} on a node that has never lost data. */
    private boolean isServed(IndexMetadata index, Tick point) {
        DurabilityChecker durability = cluster.getCheckers().durability();
        List<SimulatedNode> intactNodes = cluster.listNodes(region).stream()
                .filter(node -> !durability.isDamaged(node.getSpec()))
                .toList();
        return intactNodes.size() >= cluster.listNodes(region).size() - 1
                && durability.countEmptyRegisters(region) < 2
                && index.listShards(index.getActiveGeneration(region)).stream()
                        .allMatch(shard -> intactNodes.stream()
                                .flatMap(node -> node.findIndex().stream())
                                .anyMatch(node -> node.holdsTick(shard, point)));
    }

    private boolean tryRead(IndexMetadata index) {
        GatewayNode gateway =
                SimulatedCluster.listGateways(cluster.listNodes(region)).getFirst();
        return cluster.awaitResult(gateway.readIndex(index.name(), FreshnessDemand.NONE))
                .filter(result -> result instanceof ReadResult.Success
                        || result.point()
                                .catalog()
                                .findIndex(index.id())
                                .filter(current -> current.restoreSeqNo() == index.restoreSeqNo())
                                .isEmpty())
                .isPresent();
    }
}
