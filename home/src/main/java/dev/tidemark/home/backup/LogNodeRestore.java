package dev.tidemark.home.backup;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.home.HomeRole;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.consensus.ratis.RestoredGroup;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.StoreCheckpoint;
import dev.tidemark.home.store.StoreUpdate;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.lucene.util.IOUtils;

/**
 * Prepares the files of one log node from a backup. Equal components give every log node the same state and group.
 *
 * @param holdsWrites whether home starts with a {@link WriteHold}
 */
public record LogNodeRestore(Backup backup, ClusterConfig config, RestoredTopology nodes, boolean holdsWrites) {
    /** The wall clock's microseconds in 2001. A log gets this far only by continuing at that clock. */
    private static final long MIN_CLOCK_SEQ_NO = 1_000_000_000_000_000L;

    /** Creates {@code directory} for {@link HomeRole#start}, and returns the position after which the log continues. */
    public long writeDirectory(NodeSpec node, Path directory) throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        backup.copyFiles(checkpoint);
        AppliedState state;
        UUID groupId;
        try (DocumentStore store = StoreCheckpoint.openStore(directory.resolve(HomeRole.STORE_DIRECTORY), checkpoint)) {
            Topology topology = nodes.createTopology(store.getState().catalog().topology(), config.topology());
            checkNode(node, topology);
            groupId = computeGroupId(topology);
            state = advanceState(store.getState(), topology, groupId.getMostSignificantBits());
            store.writeUpdates(List.of(new StoreUpdate(state, null)));
            // Unlike closing the store, a checkpoint reports a failed flush.
            store.createCheckpoint(checkpoint);
        }
        IOUtils.rm(checkpoint);
        new RestoredGroup(groupId, state.catalog().topology())
                .writeMemberFiles(node.name(), directory.resolve(HomeRole.RAFT_DIRECTORY));
        FileDisk.syncDirectory(directory);
        return state.seqNo();
    }

    private UUID computeGroupId(Topology topology) {
        List<String> replacedNodes = switch (nodes) {
            case RestoredTopology.Saved _ -> List.of();
            case RestoredTopology.Configured _ ->
                topology.nodes().stream().map(NodeSpec::name).toList();
            case RestoredTopology.NewHome _ -> topology.listLogNodes();
        };
        // Release 0.2.0 restores such a backup to another state, so it must get another group. So must a state with a
        // hold.
        String suffix = (followsClock() ? " clock" : "") + (holdsWrites ? " hold" : "");
        return UUID.nameUUIDFromBytes(
                (backup.manifest().id() + " " + replacedNodes + suffix).getBytes(StandardCharsets.UTF_8));
    }

    private boolean followsClock() {
        return backup.manifest().seqNo() >= MIN_CLOCK_SEQ_NO;
    }

    /**
     * Opens an epoch directly after the backup, so that every region that holds a later record has a conflicting
     * history. The first leader then continues above the lost records. Positions that follow the wall clock must not pass it, so
     * an epoch that stores no cause gets the shorter of the two forms in {@code LegacyEpochs}.
     */
    private AppliedState advanceState(AppliedState saved, Topology topology, long epochId) {
        long seqNo = saved.seqNo() + (followsClock() ? 2 : History.SKIPPED_SEQ_NO_COUNT);
        History history = saved.catalog().extendHistory(epochId, saved.seqNo() + 1, EpochCause.RESTORE);
        List<String> admittedNames = saved.catalog().topology().removedNodes().stream()
                .filter(name -> !topology.isRemoved(name))
                .toList();
        Catalog catalog = saved.catalog()
                .withSeqNo(seqNo)
                .withWriteHold(holdsWrites ? WriteHold.createForBackup(saved.catalog(), saved.seqNo()) : null)
                .withHistory(
                        followsClock() && !saved.catalog().supports(ClusterVersion.V0_4)
                                ? history.appendEpoch(epochId, seqNo)
                                : history)
                .withTopology(topology.recordAdmissions(admittedNames, seqNo));
        if (nodes instanceof RestoredTopology.Configured) {
            catalog = new CatalogEditor(catalog, seqNo, config.settings().get(HomeSettings.REPLICAS_BY_REGION))
                    .replaceGenerations(0);
        }
        Tick tick = new Tick(seqNo + 1, saved.tick().number() + 1, seqNo);
        return new AppliedState(RestoredGroup.POSITION, tick.seqNo(), tick, catalog);
    }

    private static void checkNode(NodeSpec node, Topology topology) {
        if (!topology.listLogNodes().contains(node.name())
                || !topology.getNode(node.name()).describeFixedProperties().equals(node.describeFixedProperties())) {
            throw new IllegalArgumentException("the backup has no log node [" + node.name()
                    + "] with the configured roles, host and ports; its log nodes are " + topology.listLogNodes()
                    + ". To restore onto other nodes, see the options --home and --replace-topology");
        }
    }
}
