package dev.tidemark.core.catalog;

import dev.tidemark.core.config.Topology;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The newest topology that a node has seen: its configuration's, until it learns that of a catalog. Thread-safe. */
public final class Membership {
    /** The topology of the catalog at {@code seqNo} of {@code history}; at 0, that of a configuration file. */
    public record Snapshot(long seqNo, History history, Topology topology) {
        public boolean conflictsWith(Snapshot other) {
            return history.conflictsWith(seqNo, other.history, other.seqNo);
        }
    }

    private final MemberVersions versions = new MemberVersions();
    private final Predicate<Topology> acceptable;
    private volatile Snapshot snapshot;
    /** That of {@code snapshot}, with the log nodes of a restored home if one is known. */
    private volatile Topology topology;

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

    public Membership(Topology configuredTopology) {
        this(configuredTopology, _ -> true);
    }

    /**
     * Ignores every topology that lacks {@code localNode}: those that a new node passes while it replays the log, and
     * those after its removal. The roles can therefore rely on finding their node and its region.
     */
    public Membership(Topology configuredTopology, String localNode) {
        this(configuredTopology, topology -> topology.findNode(localNode).isPresent());
        versions.observeBuildNumber(localNode, ClusterVersion.LATEST.getNumber());
    }

    private Membership(Topology configuredTopology, Predicate<Topology> acceptable) {
        this.acceptable = acceptable;
        snapshot = new Snapshot(0, History.EMPTY, configuredTopology);
        topology = configuredTopology;
    }

    public Topology getTopology() {
        return topology;
    }

    public Snapshot getSnapshot() {
        return snapshot;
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
     * on a log node: its other roles may still serve the history that home has lost.
     */
    public synchronized void observeCatalog(Catalog catalog) {
        acceptCatalog(catalog, !hasHomeCatalog);
    }

    /** Takes a catalog of the local log role, whose history is then that of the topology. */
    public synchronized void observeHomeCatalog(Catalog catalog) {
        hasHomeCatalog = catalog.seqNo() > 0;
        awaitsLeaderAfterRestore = catalog.history().endsWithRestore(catalog.seqNo() + 1);
        resumeSeqNo =
                hasHomeCatalog && !awaitsLeaderAfterRestore ? catalog.history().resumeSeqNo() : Long.MAX_VALUE;
        acceptCatalog(catalog, true);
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
        Snapshot observed = new Snapshot(catalog.seqNo(), catalog.history(), catalog.topology());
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
     * Takes a snapshot from the disk or from another node, if it is a newer one of the same history. Of another history it
     * takes only the log nodes, because a region must reach the leader of a restored home to report the mismatch.
     */
    public synchronized void offerSnapshot(Snapshot offered) {
        if (awaitsLeaderAfterRestore || offered.seqNo() <= snapshot.seqNo() || !acceptable.test(offered.topology())) {
            return;
        }
        if (!snapshot.conflictsWith(offered)) {
            replaceSnapshot(offered);
        } else if (!hasHomeCatalog) {
            topology = topology.addLogNodes(offered.topology());
        }
    }

    private void replaceSnapshot(Snapshot replacement) {
        snapshot = replacement;
        topology = replacement.topology();
    }
}
