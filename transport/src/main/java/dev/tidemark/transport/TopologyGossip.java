package dev.tidemark.transport;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.catalog.Membership.Snapshot;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.UnreadableFileException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a node's newest topology, and exchanges it with other nodes. A running node learns changes from the log; this
 * serves one whose sources of the log have all been replaced while it was down, and tells a home that a restore has replaced it. Confined to a loop that may block.
 */
public final class TopologyGossip {
    private static final Logger LOG = LoggerFactory.getLogger(TopologyGossip.class);
    private static final int FORMAT_VERSION = 1;
    private static final int BUILD_NUMBER = ClusterVersion.LATEST.getNumber();
    private static final int NEIGHBOR_DISTANCE = 3;
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** {@code featureVersion} is the sender's build number.  */
    record TopologyRequest(long knownSeqNo, int featureVersion, long resumeSeqNo) implements Request<TopologyResponse> {
        @Override
        public Class<TopologyResponse> getResponseType() {
            return TopologyResponse.class;
        }
    }

    /**
     * @param snapshot present if it has a later position or a later restore than the requester's
     * @param removalSnapshot {@link Membership#findRemovalSnapshot}, which only a {@link RelayTopologyPoll} uses
     */
    record TopologyResponse(
            long knownSeqNo,
            @Nullable Snapshot snapshot,
            int featureVersion,
            long resumeSeqNo,
            long highestResumeSeqNo,
            @Nullable Snapshot removalSnapshot) {}

    /** {@code forwarded} is set if {@code snapshot} is not the sender's own. */
    record TopologyUpdate(Snapshot snapshot, boolean forwarded) implements Message {}

    private final RoleContext context;
    private final Membership membership;
    private final StateFile<Snapshot> file;
    private final RequiredVersionStore versionStore;
    private final KnownRegionStore regionStore;
    private final ObservationStore observationStore;
    private final Set<String> reachedPeers = ConcurrentHashMap.newKeySet();
    private Snapshot storedSnapshot;
    private int peerIndex;

    private TopologyGossip(RoleContext context, Disk disk) {
        this.context = context;
        membership = context.membership();
        versionStore = new RequiredVersionStore(disk, membership.getVersions());
        regionStore = new KnownRegionStore(disk, membership);
        observationStore = new ObservationStore(disk, membership);
        file = createFile(disk);
        storedSnapshot = membership.getSnapshot();
        membership.setStoredSeqNo(storedSnapshot.seqNo());
        peerIndex = context.node().name().hashCode();
    }

    /**
     * Returns the membership of {@code node} at start-up: the stored topology, or else the configured one.
     *
     * @throws IllegalArgumentException if the two give {@code node} different regions, roles or addresses
     */
    public static Membership loadMembership(Disk disk, Topology configuredTopology, String node) {
        Membership membership = new Membership(configuredTopology, node);
        new RequiredVersionStore(disk, membership.getVersions()).loadVersion();
        Optional<Snapshot> stored = Optional.empty();
        try {
            stored = createFile(disk).readValue();
        } catch (StateFile.CorruptFileException | UnreadableFileException e) {
            LOG.error("{}; starting from the nodes in the configuration file", e.getMessage());
        }
        new KnownRegionStore(disk, membership).loadRegions(stored.map(Snapshot::topology));
        stored.ifPresent(membership::loadSnapshot);
        new ObservationStore(disk, membership).loadObservations();
        findForbiddenChange(configuredTopology.getNode(node), membership.getTopology())
                .ifPresent(problem -> {
                    throw new IllegalArgumentException(problem);
                });
        return membership;
    }

    private static Optional<String> findForbiddenChange(NodeSpec configured, Topology topology) {
        Map<String, String> knownProperties =
                topology.getNode(configured.name()).describeFixedProperties();
        return configured.describeFixedProperties().entrySet().stream()
                .filter(property -> !property.getValue().equals(knownProperties.get(property.getKey())))
                .findFirst()
                .map(
                        property -> "node [" + configured.name() + "] has the " + property.getKey() + " ["
                                + property.getValue()
                                + "] in its configuration file, but the other nodes know it with ["
                                + knownProperties.get(property.getKey())
                                + "]. That cannot change: restore it, or replace the node by one with another name ('tidemark cluster replace')");
    }

    /** {@code context} must have the endpoint of {@link #getGossipRole}. */
    public static void start(RoleContext context, Disk disk) {
        TopologyGossip gossip = new TopologyGossip(context, disk);
        context.endpoint().onRequest(TopologyRequest.class, context.loop(), (sender, request) -> {
            context.membership().getVersions().observeBuildNumber(sender.node(), request.featureVersion());
            Snapshot own = context.membership().getSnapshot();
            return CompletableFuture.completedFuture(new TopologyResponse(
                    own.seqNo(),
                    isAhead(own, request.knownSeqNo(), request.resumeSeqNo()) ? own : null,
                    BUILD_NUMBER,
                    own.history().resumeSeqNo(),
                    context.membership().getHighestResumeSeqNo(),
                    context.membership().findRemovalSnapshot().orElse(null)));
        });
        context.endpoint()
                .onMessage(
                        TopologyUpdate.class,
                        context.loop(),
                        (_, update) -> gossip.receiveSnapshot(update.snapshot(), update.forwarded()));
        context.loop().execute(() -> gossip.listPeers().forEach(gossip::exchangeTopology));
        context.loop().schedulePeriodically(INTERVAL, gossip::runRound);
        gossip.membership
                .getVersions()
                .setRaiseListener(() -> context.loop().execute(gossip.versionStore::storeVersion));
    }

    public static Role getGossipRole(NodeSpec node) {
        return Collections.min(node.roles());
    }

    private static StateFile<Snapshot> createFile(Disk disk) {
        return new StateFile<>(disk, "node.topology", FORMAT_VERSION, Snapshot.class);
    }

    private void runRound() {
        versionStore.storeVersion();
        storeSnapshot();
        observationStore.storeObservations();
        if (context.node().hasRole(Role.LOG)) {
            regionStore.storeRegions();
        }
        List<NodeSpec> peers = listPeers();
        // A leader must soon know the build of every node, and a home that was cut off must soon learn of a restore.
        peers.stream()
                .filter(peer -> (peer.hasRole(Role.LOG) || context.node().hasRole(Role.LOG))
                        && !reachedPeers.contains(peer.name()))
                .forEach(this::exchangeTopology);
        if (!peers.isEmpty()) {
            exchangeTopology(peers.get(Math.floorMod(peerIndex++, peers.size())));
        }
    }

    private void storeSnapshot() {
        Snapshot snapshot = membership.getSnapshot();
        if (snapshot.equals(storedSnapshot)) {
            return;
        }
        // A node that started on an empty disk learns only now that its entry has changed.
        findForbiddenChange(context.node(), snapshot.topology()).ifPresent(problem -> LOG.error("{}", problem));
        try {
            file.writeValue(snapshot);
            storedSnapshot = snapshot;
            membership.setStoredSeqNo(snapshot.seqNo());
        } catch (UncheckedIOException e) {
            LOG.warn("cannot store the topology; retrying: {}", e.getMessage());
        }
    }

    /** Returns the log nodes, the region's voting relays, and this node's neighbours, so that connections grow linearly. A log node adds the voting relays of every region, which may know none of the current log nodes. */
    private List<NodeSpec> listPeers() {
        Topology topology = context.getTopology();
        String region = context.node().region();
        List<String> regionNodes = topology.nodes().stream()
                .filter(node -> node.region().equals(region))
                .map(NodeSpec::name)
                .toList();
        Set<String> peers = new HashSet<>(topology.listVotingRelays(region));
        if (context.node().hasRole(Role.LOG)) {
            topology.listRegions().forEach(other -> peers.addAll(topology.listVotingRelays(other)));
        }
        int ownIndex = regionNodes.indexOf(context.node().name());
        for (int offset = -NEIGHBOR_DISTANCE; offset <= NEIGHBOR_DISTANCE; offset++) {
            peers.add(regionNodes.get(Math.floorMod(ownIndex + offset, regionNodes.size())));
        }
        return topology.nodes().stream()
                .filter(node -> !node.name().equals(context.node().name())
                        && (node.hasRole(Role.LOG) || peers.contains(node.name())))
                .toList();
    }

    static CompletableFuture<TopologyResponse> requestTopology(
            RoleContext context, Address peer, long knownSeqNo, long resumeSeqNo) {
        return context.endpoint()
                .call(peer, Lane.CONTROL, new TopologyRequest(knownSeqNo, BUILD_NUMBER, resumeSeqNo), TIMEOUT);
    }

    private static Address getAddress(NodeSpec peer) {
        return new Address(peer.name(), getGossipRole(peer));
    }

    private void exchangeTopology(NodeSpec peer) {
        Snapshot own = membership.getSnapshot();
        var _ = requestTopology(
                        context, getAddress(peer), own.seqNo(), own.history().resumeSeqNo())
                .whenComplete((response, failure) -> {
                    if (failure != null) {
                        reachedPeers.remove(peer.name());
                        return;
                    }
                    reachedPeers.add(peer.name());
                    membership.getVersions().observeBuildNumber(peer.name(), response.featureVersion());
                    membership.observeResumeSeqNo(response.highestResumeSeqNo());
                    if (response.snapshot() != null) {
                        receiveSnapshot(response.snapshot(), false);
                    }
                    if (isAhead(own, response.knownSeqNo(), response.resumeSeqNo())) {
                        context.endpoint().send(getAddress(peer), Lane.CONTROL, new TopologyUpdate(own, false));
                    }
                });
    }

    private static boolean isAhead(Snapshot own, long peerSeqNo, long peerResumeSeqNo) {
        return own.seqNo() > peerSeqNo || own.history().resumeSeqNo() > peerResumeSeqNo;
    }

    /**
     * A node that still has a replaced history may be the only route to its log nodes, so it forwards the restored one. A voting relay also
     * forwards it to its region, whose other nodes may know no restored log node. No node repeats a forwarded snapshot, which would keep an
     * abandoned restore in circulation. Thread-safe.
     */
    private void receiveSnapshot(Snapshot received, boolean forwarded) {
        Snapshot own = membership.getSnapshot();
        if (!forwarded && received.replacesHistoryOf(own)) {
            Topology topology = own.topology();
            NodeSpec local = context.node();
            List<String> restoredLogNodes = received.topology().listLogNodes();
            boolean informsRegion = topology.listVotingRelays(local.region()).contains(local.name());
            topology.nodes().stream()
                    .filter(node -> !restoredLogNodes.contains(node.name())
                            && (topology.servesAs(node, Role.LOG)
                                    || (informsRegion
                                            && node.region().equals(local.region())
                                            && !node.name().equals(local.name()))))
                    .forEach(node -> context.endpoint()
                            .send(getAddress(node), Lane.CONTROL, new TopologyUpdate(received, true)));
        }
        membership.offerSnapshot(received);
    }
}
