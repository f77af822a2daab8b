package dev.tidemark.core.catalog;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What one node knows of the other nodes' builds, and the cluster version that it requires of them. A build is identified by the {@link
 * ClusterVersion#getNumber} of its latest version. {@code models/cluster_version.pml} checks the protocol. Thread-safe.
 */
public final class MemberVersions {
    private final Map<String, Integer> buildNumbersByNode = new ConcurrentHashMap<>();
    private volatile ClusterVersion requiredVersion = ClusterVersion.V0_3;
    private volatile boolean founder;
    private volatile Runnable raiseListener = () -> {};

    /** Returns the highest version that this node knows to be committed, in any history. */
    public ClusterVersion getRequiredVersion() {
        return requiredVersion;
    }

    /**
     * Returns the version that a peer's build must have. Only {@link #getRequiredVersion} is announced to peers, so that a node which was
     * upgraded too early does not make the others refuse each other.
     */
    public ClusterVersion getLowestPeerVersion() {
        return requiredVersion.isAtLeast(ClusterVersion.MINIMUM) ? requiredVersion : ClusterVersion.MINIMUM;
    }

    /** {@code committedVersion} must be committed: a proposal can be lost, and a node of an earlier build can then lead. */
    public synchronized void raiseRequiredVersion(ClusterVersion committedVersion) {
        if (!requiredVersion.isAtLeast(committedVersion)) {
            requiredVersion = committedVersion;
            raiseListener.run();
        }
    }

    /** Runs {@code listener}, which must not block, after each raise of the required version. */
    public void setRaiseListener(Runnable listener) {
        raiseListener = listener;
    }

    /** Records that this process has begun the history, which no member of an earlier build can then have served before. */
    public void markAsFounder() {
        founder = true;
    }

    public boolean isFounder() {
        return founder;
    }

    public void observeBuildNumber(String node, int buildNumber) {
        buildNumbersByNode.put(node, buildNumber);
    }

    /** Returns the number that {@code node} last announced to this process. */
    public Optional<Integer> findBuildNumber(String node) {
        return Optional.ofNullable(buildNumbersByNode.get(node));
    }

    /** Returns the members that are not drained, and have not announced a build with {@code version}. */
    public List<String> listAwaitedNodes(Topology topology, ClusterVersion version) {
        return topology.nodes().stream()
                .map(NodeSpec::name)
                .filter(node -> topology.getState(node) != NodeState.DRAINED)
                .filter(node -> findBuildNumber(node).orElse(0) < version.getNumber())
                .toList();
    }

    /**
     * Returns the version for the successor of {@code catalog}: the highest that every member has. It is at least the required version, so
     * the restore of an earlier backup does not lower it, and at least {@link ClusterVersion#MINIMUM}.
     *
     * @param awaitsUnknownBuilds whether a member that has announced no build counts
     */
    public ClusterVersion selectVersion(Catalog catalog, boolean awaitsUnknownBuilds) {
        ClusterVersion selectedVersion = catalog.clusterVersion();
        for (ClusterVersion version : ClusterVersion.values()) {
            if (!catalog.supports(version)
                    && (getLowestPeerVersion().isAtLeast(version)
                            || listAwaitedNodes(catalog.topology(), version).stream()
                                    .noneMatch(node -> awaitsUnknownBuilds || buildNumbersByNode.containsKey(node)))) {
                selectedVersion = version;
            }
        }
        return selectedVersion;
    }
}
