package dev.tidemark.transport;

import dev.tidemark.core.catalog.Membership.Snapshot;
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
    private final Set<Address> pendingAddresses = new HashSet<>();
    private final Map<String, TopologyResponse> responsesByRelay = new HashMap<>();
    private @Nullable Long startNanos;

    public RelayTopologyPoll(RoleContext context) {
        this.context = context;
    }

    /**
     * Sends the outstanding requests. Returns the newest topology of this node's history, which may lack this node, once every other
     * region of that topology and of the stored one has answered: a removed relay has missed the later changes. After {@link #ALL_REGIONS_TIMEOUT}, one or two suffice. A disk that names no other region may be older than those of
     * the configuration file, which must then all answer.
     */
    public Optional<Topology> pollTopology() {
        long nowNanos = context.loop().getNanoTime();
        startNanos = Objects.requireNonNullElse(startNanos, nowNanos);
        Topology topology = findNewestSnapshot().topology();
        List<List<String>> knownSets = listOtherVotingSets(topology);
        List<List<String>> requiredSets = Stream.concat(
                        knownSets.stream(), context.membership().listUnknownVotingSets().stream())
                .toList();
        // A region that the newest answer lacks may have been added again since.
        List<List<String>> votingSets = Stream.concat(
                        requiredSets.stream(),
                        listOtherVotingSets(context.membership().getSnapshot().topology()).stream())
                .distinct()
                .toList();
        int requiredRegionCount = knownSets.size() >= MIN_REGION_COUNT_FOR_TWO_ANSWERS ? 2 : 1;
        boolean answered = nowNanos - startNanos < ALL_REGIONS_TIMEOUT.toNanos()
                ? votingSets.stream().allMatch(this::hasQuorum)
                : requiredSets.stream().allMatch(this::hasQuorum)
                        || knownSets.stream().filter(this::hasQuorum).count() >= requiredRegionCount;
        votingSets.forEach(relays -> sendRequests(relays, votingSets));
        return answered ? Optional.of(topology) : Optional.empty();
    }

    private List<List<String>> listOtherVotingSets(Topology topology) {
        return topology.listRegions().stream()
                .filter(region -> !region.equals(context.node().region()))
                .map(topology::listVotingRelays)
                .toList();
    }

    private Snapshot findNewestSnapshot() {
        Snapshot own = context.membership().getSnapshot();
        return responsesByRelay.values().stream()
                .flatMap(response -> Stream.concat(
                        Stream.ofNullable(response.snapshot()), Stream.ofNullable(response.removalSnapshot())))
                .filter(other -> other.seqNo() > own.seqNo() && !own.conflictsWith(other))
                .max(Comparator.comparingLong(Snapshot::seqNo))
                .orElse(own);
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

    /** Asks {@code relays} directly, and through each other region that has answered, since only the direct link may be cut. */
    private void sendRequests(List<String> relays, List<List<String>> votingSets) {
        Stream<List<String>> indirectRoutes = votingSets.stream()
                .filter(others -> !others.equals(relays))
                .flatMap(others ->
                        others.stream().filter(responsesByRelay::containsKey).limit(1))
                .map(List::of);
        for (List<String> route :
                Stream.concat(Stream.of(List.<String>of()), indirectRoutes).toList()) {
            relays.stream()
                    .flatMap(relay -> context.membership().findDialableNode(relay).stream())
                    .forEach(node ->
                            maybeSendRequest(new Address(node.name(), TopologyGossip.getGossipRole(node), route)));
        }
    }

    private void maybeSendRequest(Address address) {
        if (responsesByRelay.containsKey(address.node()) || !pendingAddresses.add(address)) {
            return;
        }
        var _ = TopologyGossip.requestTopology(context, address, 0, 0)
                .whenCompleteAsync(
                        (response, _) -> {
                            pendingAddresses.remove(address);
                            if (response != null) {
                                responsesByRelay.put(address.node(), response);
                            }
                        },
                        context.loop());
    }
}
