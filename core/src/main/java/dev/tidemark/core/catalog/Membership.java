package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The newest topology that a node has seen: its configuration's, until it learns that of a catalog. Thread-safe. */
public final class Membership {
    /**
     * The topology of the catalog at {@code seqNo} of {@code history}; at 0, that of a configuration file.
     *
     * @param holdsWrites whether that catalog has a {@link WriteHold}; false from release 0.4.0
     */
    public record Snapshot(
            long seqNo,
            History history,
            Topology topology,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean holdsWrites) {
        public Snapshot(long seqNo, History history, Topology topology) {
            this(seqNo, history, topology, false);
        }

        public boolean conflictsWith(Snapshot other) {
            return history.conflictsWith(seqNo, other.history, other.seqNo);
        }

        /**
         * Returns whether this history continues a later restore of the same cluster than {@code other} does, and no re-seed of {@code
         * other} has superseded it. Positions cannot tell that, because the replaced home may skip to the wall clock.
         */
        public boolean replacesHistoryOf(Snapshot other) {
            return history.resumeSeqNo() > other.history.resumeSeqNo()
                    && seqNo >= other.history.reseedSeqNo()
                    && history.sharesFirstEpochWith(other.history);
        }
    }

    private static final Comparator<Snapshot> RESTORE_ORDER = Comparator.<Snapshot>comparingLong(
                    snapshot -> snapshot.history().resumeSeqNo())
            .thenComparingLong(Snapshot::seqNo);

    private final MemberVersions versions = new MemberVersions();
    private final Predicate<Topology> acceptable;
    private final Predicate<String> isLocalNode;
    private final Topology configuredTopology;
    private volatile List<String> knownRegions;
    private volatile Snapshot snapshot;
    /** That of {@code snapshot}, with the log nodes of a restored home if one is known. */
    private volatile Topology topology;

    /** The last in {@link #RESTORE_ORDER} of all snapshots that this process has seen, even those that lack this node. */
    private Snapshot latestRestoreSnapshot;

    /** That of the local log role's last catalog. */
    private Snapshot homeSnapshot;

    /** See {@link #findRemovalSnapshot}. */
    private Snapshot removalSnapshot;

    private volatile long storedSeqNo;
    private volatile long resumeSeqNo = Long.MAX_VALUE;
    private boolean hasHomeCatalog;

    /**
     * Whether the log role was restored, and has had no leader since. Any later catalog then belongs to a lost history, even if it
     * continues this one, as that after an earlier restore of the same backup does.
     */
    private boolean awaitsLeaderAfterRestore;

    private Consumer<Catalog> catalogListener = _ -> {};
    private long observedSeqNo;
    private long highestResumeSeqNo;

    public Membership(Topology configuredTopology) {
        this(configuredTopology, _ -> true, _ -> false);
    }

    /**
     * Ignores every topology that lacks {@code localNode}: those that a new node passes while it replays the log, and
     * those after its removal. The roles can therefore rely on finding their node and its region.
     */
    public Membership(Topology configuredTopology, String localNode) {
        this(configuredTopology, topology -> topology.findNode(localNode).isPresent(), localNode::equals);
        versions.observeBuildNumber(localNode, ClusterVersion.LATEST.getNumber());
    }

    private Membership(Topology configuredTopology, Predicate<Topology> acceptable, Predicate<String> isLocalNode) {
        this.isLocalNode = isLocalNode;
        this.acceptable = acceptable;
        this.configuredTopology = configuredTopology;
        knownRegions = configuredTopology.listRegions();
        snapshot = new Snapshot(0, History.EMPTY, configuredTopology);
        topology = configuredTopology;
        latestRestoreSnapshot = snapshot;
        homeSnapshot = snapshot;
        removalSnapshot = snapshot;
    }

    public Topology getTopology() {
        return topology;
    }

    /** Returns the regions of the configuration file at the start of this process. */
    public List<String> listConfiguredRegions() {
        return configuredTopology.listRegions();
    }

    /** Returns the regions of the configuration at this node's first start, and of every topology since. */
    public List<String> listKnownRegions() {
        return knownRegions;
    }

    public synchronized void setKnownRegions(List<String> regions) {
        knownRegions = List.copyOf(regions);
    }

    /** Returns the voting relays of each configured region that has log nodes and is not known. Home may have moved there. */
    public List<List<String>> listUnknownVotingSets() {
        return configuredTopology.listRegions().stream()
                .filter(region -> !knownRegions.contains(region)
                        && !configuredTopology.listNodes(region, Role.LOG).isEmpty())
                .map(configuredTopology::listVotingRelays)
                .toList();
    }

    /** Returns the node of the topology, or else the configured one if its region is not known. */
    public Optional<NodeSpec> findDialableNode(String name) {
        return topology.findNode(name)
                .or(() -> configuredTopology.findNode(name).filter(node -> !knownRegions.contains(node.region())));
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    /** Returns the newest snapshot that continues {@link #getSnapshot} and lacks this node. */
    public synchronized Optional<Snapshot> findRemovalSnapshot() {
        return Optional.of(removalSnapshot).filter(this::continuesSnapshot);
    }

    /** Takes {@code observed} if it is a newer {@link #findRemovalSnapshot}. One with a write hold may be of a restore that is later abandoned. */
    public synchronized void recordRemoval(Snapshot observed) {
        if (continuesSnapshot(observed)
                && !observed.holdsWrites()
                && !acceptable.test(observed.topology())
                && observed.seqNo() > findRemovalSnapshot().orElse(snapshot).seqNo()) {
            removalSnapshot = observed;
        }
    }

    private boolean continuesSnapshot(Snapshot other) {
        return other.seqNo() > snapshot.seqNo() && !snapshot.conflictsWith(other) && !snapshot.replacesHistoryOf(other);
    }

    /** Returns the position of the snapshot that this node would have after a power loss. */
    public long getStoredSeqNo() {
        return storedSeqNo;
    }

    public void setStoredSeqNo(long seqNo) {
        storedSeqNo = seqNo;
    }

    public MemberVersions getVersions() {
        return versions;
    }

    /** Passes each newer catalog that a local role uses to {@code listener}, which must not block. */
    public synchronized void setCatalogListener(Consumer<Catalog> listener) {
        catalogListener = listener;
    }

    /**
     * Takes a catalog that a local role uses. One of another history, as after a restore, replaces a newer snapshot, except
     * on a log node: its other roles may still serve the history that home has lost. One that the snapshot's re-seed supersedes replaces
     * nothing, because its role needs the voting relays of that re-seed to pass it.
     */
    public synchronized void observeCatalog(Catalog catalog) {
        // The positions of another bootstrap do not show which of the two histories is the later one.
        boolean isSuperseded = catalog.seqNo() < snapshot.history().reseedSeqNo()
                && catalog.history().sharesFirstEpochWith(snapshot.history());
        acceptCatalog(catalog, !hasHomeCatalog && !isSuperseded);
    }

    /** Takes a catalog of the local log role, whose history is then that of the topology. */
    public synchronized void observeHomeCatalog(Catalog catalog) {
        hasHomeCatalog = catalog.seqNo() > 0;
        awaitsLeaderAfterRestore = catalog.history().endsWithRestore(catalog.seqNo() + 1);
        resumeSeqNo =
                hasHomeCatalog && !awaitsLeaderAfterRestore ? catalog.history().resumeSeqNo() : Long.MAX_VALUE;
        homeSnapshot = createSnapshot(catalog);
        acceptCatalog(catalog, true);
    }

    /** Returns the highest {@link History#resumeSeqNo} that this node has seen in any history. */
    public synchronized long getHighestResumeSeqNo() {
        return highestResumeSeqNo;
    }

    /** Takes another node's {@link #getHighestResumeSeqNo}. That fences no node, and only ranks a later restore above it. */
    public synchronized void observeResumeSeqNo(long seqNo) {
        highestResumeSeqNo = Math.max(highestResumeSeqNo, seqNo);
    }

    /**
     * Returns the topology of a restored home that has replaced the history of the log role of this node, which is {@code localNode}.
     * A restore onto this node replaces none: its result no longer runs if this node has another history.
     */
    public synchronized Optional<Topology> findReplacingTopology(String localNode) {
        return Optional.of(latestRestoreSnapshot)
                .filter(restored -> !awaitsLeaderAfterRestore && restored.replacesHistoryOf(homeSnapshot))
                .map(Snapshot::topology)
                .filter(restored -> !restored.listLogNodes().contains(localNode));
    }

    /** Returns the history of the local log role's last catalog. */
    public synchronized History getHomeHistory() {
        return homeSnapshot.history();
    }

    /** Returns {@link History#resumeSeqNo} of the local log role, or the maximum while that is empty or awaits its first leader. */
    public long getResumeSeqNo() {
        return resumeSeqNo;
    }

    /** Ends the precedence of the local log role, which no longer follows the log, until its next catalog. */
    public synchronized void releaseHomeCatalog() {
        hasHomeCatalog = false;
    }

    private void acceptCatalog(Catalog catalog, boolean replacesOtherHistory) {
        versions.raiseRequiredVersion(catalog.clusterVersion());
        Snapshot observed = createSnapshot(catalog);
        recordRestore(observed);
        recordRemoval(observed);
        if (observed.seqNo() > observedSeqNo || snapshot.conflictsWith(observed)) {
            observedSeqNo = observed.seqNo();
            catalogListener.accept(catalog);
        }
        boolean otherHistory = awaitsLeaderAfterRestore || snapshot.conflictsWith(observed);
        if ((otherHistory ? replacesOtherHistory : observed.seqNo() > snapshot.seqNo())
                && acceptable.test(observed.topology())) {
            Snapshot previous = snapshot;
            replaceSnapshot(observed);
            // A role that has yet to pass a re-seed needs the log nodes that serve it.
            if (!hasHomeCatalog && observed.seqNo() < previous.history().reseedSeqNo()) {
                topology = topology.addLogNodes(previous.topology());
            }
        }
    }

    /**
     * Takes a snapshot from another node, if it is a newer one of the same history. Of another history, and of a tentative restore, it
     * takes only the log nodes, because a region must reach the leader of a restored home to report the mismatch. If it needs the whole
     * topology of a tentative restore, it uses that without storing or spreading it. It takes nothing of a replaced history.
     */
    public synchronized void offerSnapshot(Snapshot offered) {
        acceptSnapshot(offered, isTentativeRestore(offered));
    }

    /** Takes the snapshot that this node has stored, also that of a restore in its write hold. */
    public synchronized void loadSnapshot(Snapshot stored) {
        acceptSnapshot(stored, false);
    }

    private void acceptSnapshot(Snapshot offered, boolean isTentative) {
        recordRestore(offered);
        recordRemoval(offered);
        if (awaitsLeaderAfterRestore || snapshot.replacesHistoryOf(offered) || !acceptable.test(offered.topology())) {
            return;
        }
        boolean isLater = offered.seqNo() > snapshot.seqNo();
        boolean continuesHistory = isLater && !snapshot.conflictsWith(offered);
        if (continuesHistory && !isTentative) {
            replaceSnapshot(offered);
        } else if (!hasHomeCatalog && continuesHistory && needsTopology(offered)) {
            topology = offered.topology().addLogNodes(snapshot.topology());
        } else if (!hasHomeCatalog && (isLater || offered.replacesHistoryOf(snapshot))) {
            topology = topology.addLogNodes(offered.topology());
        }
    }

    /**
     * Returns whether {@code offered} continues this node's history with a restore that an operator can still abandon. A node that took the
     * snapshot would fence the old home at any later time. That does not apply to a log node of the restore, which stops with it, or after a
     * re-seed of the restored history.
     */
    private boolean isTentativeRestore(Snapshot offered) {
        long restoreSeqNo = offered.history().findRestoreSeqNo(offered.seqNo() + 1);
        boolean isEmpty = snapshot.seqNo() == 0;
        boolean isRestoredLogNode = offered.topology().listLogNodes().stream().anyMatch(isLocalNode);
        boolean needsSnapshot = (isRestoredLogNode && (isEmpty || needsTopology(offered)))
                || (!isEmpty && offered.history().reseedSeqNo() >= restoreSeqNo);
        return offered.holdsWrites() && snapshot.seqNo() < restoreSeqNo && !needsSnapshot;
    }

    /** Returns whether this node precedes the last re-seed of {@code offered} or lacks its voting relays, so that the log nodes do not suffice. */
    private boolean needsTopology(Snapshot offered) {
        Topology own = snapshot.topology();
        return (snapshot.seqNo() > 0 && snapshot.seqNo() < offered.history().reseedSeqNo())
                || own.listRegions().stream()
                        .anyMatch(region -> !own.listVotingRelays(region)
                                .equals(offered.topology().listVotingRelays(region)));
    }

    private void recordRestore(Snapshot observed) {
        observeResumeSeqNo(observed.history().resumeSeqNo());
        latestRestoreSnapshot = BinaryOperator.maxBy(RESTORE_ORDER).apply(latestRestoreSnapshot, observed);
    }

    private static Snapshot createSnapshot(Catalog catalog) {
        return new Snapshot(catalog.seqNo(), catalog.history(), catalog.topology(), catalog.writeHold() != null);
    }

    private void replaceSnapshot(Snapshot replacement) {
        snapshot = replacement;
        topology = replacement.topology();
        knownRegions = Stream.concat(knownRegions.stream(), topology.listRegions().stream())
                .distinct()
                .toList();
    }
}
