package dev.tidemark.transport;

import dev.tidemark.core.catalog.Membership.Snapshot;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Topology;
import dev.tidemark.transport.TopologyGossip.TopologyResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the voting relays of the other regions for their topology, on behalf of a node whose whole region may have old disks.
 * {@code models/second_home.pml} checks the quorum. Confined to the context's loop.
 */
public final class RelayTopologyPoll {
    /** The first region to answer may have been removed or rolled back since. Waiting longer would let one lost region stop writes. */
    private static final Duration ALL_REGIONS_TIMEOUT = Duration.ofSeconds(5);

    /** From this many other regions on, two must answer, so that the poll tolerates both a stale region and a lost one. */
    private static final int MIN_REGION_COUNT_FOR_TWO_ANSWERS = 3;

    private final RoleContext context;
    private final Set<String> pendingRelays = new HashSet<>();
    private final Map<String, TopologyResponse> responsesByRelay = new HashMap<>();
    private @Nullable Long startNanos;

    public RelayTopologyPoll(RoleContext context) {
        this.context = context;
    }

    /**
     * Sends the outstanding requests. Returns the newest topology of this node's history, which may lack this node, once every other
     * region has answered. After {@link #ALL_REGIONS_TIMEOUT}, one or two suffice. A disk that names no other region may be older than those of
     * the configuration file, which must then all answer.
     */
    public Optional<Topology> pollTopology() {
        long nowNanos = context.loop().getNanoTime();
        startNanos = Objects.requireNonNullElse(startNanos, nowNanos);
        Topology topology = context.getTopology();
        List<List<String>> knownSets = topology.listRegions().stream()
                .filter(region -> !region.equals(context.node().region()))
                .map(topology::listVotingRelays)
                .toList();
        List<List<String>> votingSets = Stream.concat(
                        knownSets.stream(), context.membership().listUnknownVotingSets().stream())
                .toList();
        int requiredRegionCount = knownSets.size() >= MIN_REGION_COUNT_FOR_TWO_ANSWERS ? 2 : 1;
        boolean answered = votingSets.stream().allMatch(this::hasQuorum)
                || (nowNanos - startNanos >= ALL_REGIONS_TIMEOUT.toNanos()
                        && knownSets.stream().filter(this::hasQuorum).count() >= requiredRegionCount);
        votingSets.stream()
                .flatMap(List::stream)
                .flatMap(relay -> context.membership().findDialableNode(relay).stream())
                .forEach(this::maybeSendRequest);
        if (!answered) {
            return Optional.empty();
        }
        Snapshot own = context.membership().getSnapshot();
        return Optional.of(responsesByRelay.values().stream()
                .flatMap(response -> Stream.ofNullable(response.snapshot()))
                .filter(other -> other.seqNo() > own.seqNo() && !own.conflictsWith(other))
                .max(Comparator.comparingLong(Snapshot::seqNo))
                .orElse(own)
                .topology());
    }

    /** An empty relay may have stored a later topology than the one that a second relay reports. */
    private boolean hasQuorum(List<String> relays) {
        List<TopologyResponse> responses = relays.stream()
                .flatMap(relay -> Stream.ofNullable(responsesByRelay.get(relay)))
                .toList();
        long nonEmptyCount =
                responses.stream().filter(response -> response.knownSeqNo() > 0).count();
        return responses.size() == relays.size() || 2 * nonEmptyCount > relays.size();
    }

    private void maybeSendRequest(NodeSpec node) {
        String relay = node.name();
        if (responsesByRelay.containsKey(relay) || !pendingRelays.add(relay)) {
            return;
        }
        var _ = TopologyGossip.requestTopology(context, node, 0, 0)
                .whenCompleteAsync(
                        (response, _) -> {
                            pendingRelays.remove(relay);
                            if (response != null) {
                                responsesByRelay.put(relay, response);
                            }
                        },
                        context.loop());
    }
}
