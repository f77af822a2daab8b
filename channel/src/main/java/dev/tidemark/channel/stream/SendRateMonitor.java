package dev.tidemark.channel.stream;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether a log node is itself the cause of a lagging stream, by sending padding at the log's rate to nodes of its own region.
 * See journal/standby-parent.md. Confined to the event loop.
 */
public final class SendRateMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(SendRateMonitor.class);
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(200);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_PROBE_BYTES = 2 << 20;

    /** Consecutive probes go to different nodes, since a single timeout may be due to its receiver. */
    private static final int REQUIRED_TIMEOUT_COUNT = 2;

    /** Any log node or relay acknowledges it on arrival. */
    public record SendRateProbe(byte[] padding) implements Request<Acknowledgement> {
        @Override
        public Class<Acknowledgement> getResponseType() {
            return Acknowledgement.class;
        }
    }

    private enum State {
        IDLE,
        /** A probe is in flight, or has succeeded within {@link #PROBE_INTERVAL}. */
        PROBING,
        /** Lasts for {@link LivenessTimeouts#SUSPECTED_SOURCE_EXPIRY}. */
        SLOW
    }

    private final RoleContext context;
    private State state = State.IDLE;
    private int receiverIndex;

    public SendRateMonitor(RoleContext context) {
        this.context = context;
    }

    public boolean isSlow() {
        return state == State.SLOW;
    }

    /** Tests whether this node can send another stream of {@code bytesPerSecond}, unless it has a recent result. */
    public void checkSendRate(long bytesPerSecond) {
        if (state != State.IDLE) {
            return;
        }
        List<Address> receivers = context.getTopology().nodes().stream()
                .filter(node -> context.isInRegion(node.name())
                        && !node.name().equals(context.node().name())
                        && (node.hasRole(Role.LOG) || node.hasRole(Role.RELAY))
                        && context.endpoint().isResponsive(node.name()))
                .map(node -> new Address(node.name(), node.hasRole(Role.RELAY) ? Role.RELAY : Role.LOG))
                .toList();
        if (!receivers.isEmpty()) {
            state = State.PROBING;
            int paddingBytes = Math.clamp(bytesPerSecond * PROBE_TIMEOUT.toMillis() / 1000, 1, MAX_PROBE_BYTES);
            sendProbe(new SendRateProbe(new byte[paddingBytes]), receivers, 1);
        }
    }

    private void sendProbe(SendRateProbe probe, List<Address> receivers, int attemptNumber) {
        long startNanos = context.loop().getNanoTime();
        Duration timeout = Duration.ofNanos(context.loop().scaleTimeout(PROBE_TIMEOUT.toNanos()));
        context.endpoint()
                .call(receivers.get(Math.floorMod(receiverIndex, receivers.size())), Lane.BULK, probe, timeout)
                .handle((_, failure) ->
                        failure != null && context.loop().getNanoTime() - startNanos >= timeout.toNanos())
                .thenAcceptAsync(
                        timedOut -> {
                            if (!timedOut) {
                                context.loop().schedule(PROBE_INTERVAL, () -> state = State.IDLE);
                            } else if (attemptNumber < REQUIRED_TIMEOUT_COUNT) {
                                receiverIndex++;
                                sendProbe(probe, receivers, attemptNumber + 1);
                            } else {
                                LOG.warn(
                                        "this node cannot send {} bytes inside its region within {} ms; relays will prefer other log nodes",
                                        probe.padding().length,
                                        timeout.toMillis());
                                state = State.SLOW;
                                context.loop()
                                        .schedule(LivenessTimeouts.SUSPECTED_SOURCE_EXPIRY, () -> state = State.IDLE);
                            }
                        },
                        context.loop());
    }
}
