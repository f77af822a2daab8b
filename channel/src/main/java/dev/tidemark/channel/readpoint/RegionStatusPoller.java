package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegionProtocol.RegionStatusRequest;
import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Polls one voting relay for the region's status, and moves to the next relay when it fails. Thread-safe. */
public final class RegionStatusPoller {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_AGE = Duration.ofSeconds(1);

    /** This many replicas make a status as costly as one more node does, up to {@link #MAX_INTERVAL_COUNT} intervals. */
    private static final int REPLICAS_PER_NODE = 4;

    private static final int MAX_INTERVAL_COUNT = 5;

    /** A status lists every replica, so the index nodes of a region together poll at most 200 times a second. */
    private static final int NODES_PER_INTERVAL = 20;

    /** Leaves time to poll another relay before the status reaches {@link #MAX_AGE}. */
    private static final int MAX_GATEWAY_INTERVAL_COUNT = 4;

    /** @param nanoTime when the status was requested */
    record PolledStatus(long nanoTime, RegionStatus status) {}

    private final RoleContext context;
    private final Consumer<PolledStatus> listener;
    private final int maxIntervalCount;
    private volatile @Nullable PolledStatus latest;
    private int relayIndex;
    private int skippedPollCount;
    private int extraPollCount;

    /** After a successful poll, it waits up to {@code maxIntervalCount} intervals, according to the size of the status. */
    RegionStatusPoller(RoleContext context, int maxIntervalCount, Consumer<PolledStatus> listener) {
        this.context = context;
        this.maxIntervalCount = maxIntervalCount;
        this.listener = listener;
        relayIndex = context.node().name().hashCode();
    }

    /** Starts polling; {@code listener} runs on the loop. */
    public static RegionStatusPoller start(RoleContext context, Consumer<RegionStatus> listener) {
        return new RegionStatusPoller(context, MAX_GATEWAY_INTERVAL_COUNT, polled -> listener.accept(polled.status()))
                .startPolling();
    }

    /** Returns the latest status, unless it is older than one second, times {@code timer_scale}. */
    public Optional<RegionStatus> findStatus() {
        return Optional.ofNullable(latest)
                .filter(polled -> context.loop().getNanoTime() - polled.nanoTime()
                        < context.loop().scaleTimeout(MAX_AGE.toNanos()))
                .map(PolledStatus::status);
    }

    RegionStatusPoller startPolling() {
        context.loop().schedulePeriodically(POLL_INTERVAL, this::pollRelay);
        return this;
    }

    private int computeIntervalCount(RegionStatus status) {
        int replicaCount =
                status.replicas().values().stream().mapToInt(List::size).sum();
        return Math.max(
                Math.ceilDiv(status.replicas().size(), NODES_PER_INTERVAL),
                Math.min(MAX_INTERVAL_COUNT, replicaCount / REPLICAS_PER_NODE / NODES_PER_INTERVAL));
    }

    private void pollRelay() {
        PolledStatus last = latest;
        if (last != null && ++skippedPollCount < Math.min(maxIntervalCount, computeIntervalCount(last.status()))) {
            return;
        }
        List<String> relays =
                context.getTopology().listVotingRelays(context.node().region());
        if (!context.endpoint().isResponsive(relays.get(Math.floorMod(relayIndex, relays.size())))) {
            relayIndex++;
        }
        int polledIndex = relayIndex;
        long pollNanoTime = context.loop().getNanoTime();
        requestStatus(relays, polledIndex)
                .whenComplete((status, failure) -> context.loop().execute(() -> {
                    PolledStatus previous = latest;
                    if (failure != null) {
                        relayIndex = relayIndex == polledIndex ? polledIndex + 1 : relayIndex;
                    } else if (previous == null || previous.nanoTime() < pollNanoTime) {
                        PolledStatus polled = new PolledStatus(pollNanoTime, status);
                        latest = polled;
                        skippedPollCount = 0;
                        listener.accept(polled);
                        if (relayIndex == polledIndex && lacksResponsiveIndexNode(status)) {
                            relayIndex++;
                        } else if (isGateway() && status.link().parentRegion() == null && relays.size() > 1) {
                            switchIfUpstreamConnected(
                                    relays,
                                    polledIndex,
                                    polledIndex + 1 + Math.floorMod(extraPollCount++, relays.size() - 1));
                        }
                    }
                }));
    }

    /** A relay that receives nothing knows no route home. If the whole region is cut off, no other relay is better. */
    private void switchIfUpstreamConnected(List<String> relays, int polledIndex, int otherIndex) {
        requestStatus(relays, otherIndex)
                .thenAccept(status -> context.loop().execute(() -> {
                    if (relayIndex == polledIndex && status.link().parentRegion() != null) {
                        relayIndex = otherIndex;
                    }
                }));
    }

    private CompletableFuture<RegionStatus> requestStatus(List<String> relays, int index) {
        Address relay = new Address(relays.get(Math.floorMod(index, relays.size())), Role.RELAY);
        return context.endpoint().call(relay, Lane.CONTROL, new RegionStatusRequest(), MAX_AGE);
    }

    private boolean isGateway() {
        return context.endpoint().getAddress().role() == Role.GATEWAY;
    }

    /** Such a relay may be cut off from that node, and another relay's status then describes this gateway's reads better. */
    private boolean lacksResponsiveIndexNode(RegionStatus status) {
        return isGateway()
                && status.unavailableNodes().stream()
                        .anyMatch(node -> !status.replicas().containsKey(node)
                                && context.getTopology()
                                        .findNode(node)
                                        .filter(spec -> spec.hasRole(Role.INDEX))
                                        .isPresent()
                                && context.endpoint().isResponsive(node));
    }
}
