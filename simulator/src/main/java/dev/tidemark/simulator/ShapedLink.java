package dev.tidemark.simulator;

import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;

/**
 * Gives all that its roles send to other regions one capacity, and a round trip of 250 ms. Messages travel as
 * packets on TCP connections: a dropped packet is sent again one round trip later, and blocks its connection until then.
 */
public final class ShapedLink {
    private static final long EXTRA_DELAY_NANOS = Duration.ofMillis(130).toNanos();
    private static final long RETRANSMIT_DELAY_NANOS = Duration.ofMillis(280).toNanos();
    private static final double SHALLOW_QUEUE_SECONDS = 0.05;
    private static final int PACKET_BYTES = 48_000;
    private static final int SEGMENT_BYTES = 1448;
    private static final int STRIPE_COUNT = 4;

    /** How the link queues packets. */
    public enum Queueing {
        /** One queue without a limit. */
        DEEP,
        /** One queue that drops what would wait for more than 50 ms. */
        SHALLOW,
        /** Such a queue for each sending host. Busy hosts get equal shares. */
        PER_HOST
    }

    private static final class Transfer {
        final Deque<Transfer> connection;
        final Runnable departure;
        int missingBytes;

        Transfer(Deque<Transfer> connection, Runnable departure, int bytes) {
            this.connection = connection;
            this.departure = departure;
            missingBytes = bytes;
        }
    }

    private record Packet(String host, Transfer transfer, int bytes) {}

    private static final class PacketQueue {
        final Deque<Packet> packets = new ArrayDeque<>();
        long bytes;
        long deficitBytes;
    }

    private final Simulation simulation;
    private final ToIntFunction<Object> payloadSizer;
    private final Map<String, Deque<Transfer>> connections = new HashMap<>();
    private final Map<String, Integer> stripeCounters = new HashMap<>();

    /** In round-robin order. No queue is empty. */
    private final LinkedHashMap<String, PacketQueue> queues = new LinkedHashMap<>();

    private Queueing queueing = Queueing.DEEP;
    private double bytesPerSecond;
    private double lossRatio;
    private long propagationNanos = EXTRA_DELAY_NANOS;
    private long addedDelayNanos;
    private boolean transmitting;
    private long maxQueueNanos;
    private long droppedBytes;

    /** {@code payloadSizer} returns the bytes of the records in a message or response. */
    public ShapedLink(Simulation simulation, double megabitsPerSecond, ToIntFunction<Object> payloadSizer) {
        this.payloadSizer = payloadSizer;
        this.simulation = simulation;
        setCapacity(megabitsPerSecond);
    }

    public void setCapacity(double megabitsPerSecond) {
        bytesPerSecond = megabitsPerSecond * 1e6 / 8;
    }

    public void setQueueing(Queueing queueing) {
        this.queueing = queueing;
    }

    /** Loses this share of the TCP segments of 1,448 bytes, at random. */
    public void setLossRatio(double lossRatio) {
        this.lossRatio = lossRatio;
    }

    /** Delays each message by {@code delay} without limiting the throughput, as a host that is short of CPU does. */
    public void setAddedDelay(Duration delay) {
        addedDelayNanos = delay.toNanos();
    }

    /** Returns the longest queueing delay since the last call. */
    public long pollMaxQueueMillis() {
        long millis = Duration.ofNanos(maxQueueNanos).toMillis();
        maxQueueNanos = 0;
        return millis;
    }

    /** Returns the bytes that were dropped since the last call. */
    public long pollDroppedBytes() {
        long bytes = droppedBytes;
        droppedBytes = 0;
        return bytes;
    }

    /** Blocks the control connections of {@code host} as the loss of one packet does, for {@code duration}. */
    public void stallControlLane(String host, String destination, Duration duration) {
        stallConnection(host, selectConnection(host, destination, Lane.CONTROL), duration);
    }

    /** Blocks every connection of the live lane likewise. */
    public void stallLiveLane(String host, String destination, Duration duration) {
        for (int i = 0; i < STRIPE_COUNT; i++) {
            stallConnection(host, selectConnection(host, destination, Lane.LIVE), duration);
        }
    }

    private void stallConnection(String host, Deque<Transfer> connection, Duration duration) {
        Transfer transfer = new Transfer(connection, () -> {}, 1);
        connection.add(transfer);
        simulation.schedule(duration.toNanos(), () -> enqueuePacket(new Packet(host, transfer, 1)));
    }

    /** Returns the context of a role whose messages to other regions cross this link. */
    public RoleContext wrapContext(RoleContext context) {
        return wrapContext(context, false);
    }

    /** Returns the context of a role whose live lane inside its region has this link's capacity, and no added delay. */
    public RoleContext wrapLocalStreams(RoleContext context) {
        propagationNanos = 0;
        return wrapContext(context, true);
    }

    private RoleContext wrapContext(RoleContext context, boolean local) {
        return new RoleContext(
                context.node(),
                context.membership(),
                context.settings(),
                new ShapedEndpoint(context, context.endpoint(), local),
                context.loop(),
                context.random(),
                context.metrics(),
                context.resources());
    }

    private Deque<Transfer> selectConnection(String host, String destination, Lane lane) {
        String name = host + " " + destination + " " + lane;
        int stripeCount = lane == Lane.CODED ? Lane.CODED_CONNECTION_COUNT : STRIPE_COUNT;
        int stripe = lane == Lane.CONTROL ? 0 : stripeCounters.merge(name, 1, Integer::sum) % stripeCount;
        return connections.computeIfAbsent(name + stripe, _ -> new ArrayDeque<>());
    }

    private void sendPayload(String host, String destination, Lane lane, Object payload, Runnable departure) {
        int bytes = 100 + payloadSizer.applyAsInt(payload);
        Transfer transfer = new Transfer(selectConnection(host, destination, lane), departure, bytes);
        transfer.connection.add(transfer);
        for (int offset = 0; offset < bytes; offset += PACKET_BYTES) {
            enqueuePacket(new Packet(host, transfer, Math.min(PACKET_BYTES, bytes - offset)));
        }
    }

    private void enqueuePacket(Packet packet) {
        PacketQueue queue =
                queues.computeIfAbsent(queueing == Queueing.PER_HOST ? packet.host() : "", _ -> new PacketQueue());
        double queueSeconds = queue.bytes * queues.size() / bytesPerSecond;
        if (queueing != Queueing.DEEP && queueSeconds > SHALLOW_QUEUE_SECONDS) {
            droppedBytes += packet.bytes();
            simulation.schedule(RETRANSMIT_DELAY_NANOS, () -> enqueuePacket(packet));
            return;
        }
        maxQueueNanos = Math.max(maxQueueNanos, (long) (queueSeconds * 1e9));
        queue.packets.add(packet);
        queue.bytes += packet.bytes();
        if (!transmitting) {
            transmitNextPacket();
        }
    }

    /** Deficit round robin. */
    private void transmitNextPacket() {
        transmitting = !queues.isEmpty();
        while (transmitting && queues.firstEntry().getValue().deficitBytes <= 0) {
            Map.Entry<String, PacketQueue> firstQueue = queues.pollFirstEntry();
            firstQueue.getValue().deficitBytes += PACKET_BYTES;
            queues.putLast(firstQueue.getKey(), firstQueue.getValue());
        }
        if (!transmitting) {
            return;
        }
        PacketQueue queue = queues.firstEntry().getValue();
        Packet packet = queue.packets.remove();
        queue.bytes -= packet.bytes();
        queue.deficitBytes -= packet.bytes();
        if (queue.packets.isEmpty()) {
            queues.pollFirstEntry();
        }
        simulation.schedule((long) (packet.bytes() * 1e9 / bytesPerSecond), () -> {
            packet.transfer().missingBytes -= packet.bytes();
            if (lossRatio > 0
                    && simulation.getRandom().nextDouble() < lossRatio * Math.ceilDiv(packet.bytes(), SEGMENT_BYTES)) {
                packet.transfer().missingBytes += SEGMENT_BYTES;
                Packet segment = new Packet(packet.host(), packet.transfer(), SEGMENT_BYTES);
                simulation.schedule(RETRANSMIT_DELAY_NANOS, () -> enqueuePacket(segment));
            }
            Deque<Transfer> connection = packet.transfer().connection;
            while (!connection.isEmpty() && connection.getFirst().missingBytes == 0) {
                simulation.schedule(propagationNanos + addedDelayNanos, connection.remove().departure);
            }
            transmitNextPacket();
        });
    }

    private final class ShapedEndpoint implements Endpoint {
        private final RoleContext context;
        private final Endpoint delegate;
        private final boolean local;

        ShapedEndpoint(RoleContext context, Endpoint delegate, boolean local) {
            this.local = local;
            this.context = context;
            this.delegate = delegate;
        }

        @Override
        public Address getAddress() {
            return delegate.getAddress();
        }

        @Override
        public void send(Address destination, Lane lane, Message message) {
            if (context.isInRegion(destination.node()) != local || (local && lane != Lane.LIVE)) {
                delegate.send(destination, lane, message);
            } else {
                sendPayload(
                        context.node().name(),
                        destination.node(),
                        // Inside a region, the live lane has one connection, as the control lane does.
                        local ? Lane.CONTROL : lane,
                        message,
                        () -> delegate.send(destination, lane, message));
            }
        }

        @Override
        public <R> CompletableFuture<R> call(Address destination, Lane lane, Request<R> request, Duration timeout) {
            return delegate.call(destination, lane, request, timeout);
        }

        @Override
        public <M extends Message> void onMessage(Class<M> type, Executor executor, BiConsumer<Address, M> handler) {
            delegate.onMessage(type, executor, handler);
        }

        @Override
        public <R, Q extends Request<R>> void onRequest(
                Class<Q> type, Executor executor, BiFunction<Address, Q, CompletableFuture<R>> handler) {
            delegate.onRequest(
                    type,
                    executor,
                    (sender, request) -> handler.apply(sender, request).thenCompose(response -> {
                        if (local || context.isInRegion(sender.node())) {
                            return CompletableFuture.completedFuture(response);
                        }
                        CompletableFuture<R> delayed = new CompletableFuture<>();
                        sendPayload(
                                context.node().name(),
                                sender.node(),
                                payloadSizer.applyAsInt(response) > 0 ? Lane.BULK : Lane.CONTROL,
                                response,
                                () -> delayed.complete(response));
                        return delayed;
                    }));
        }

        @Override
        public boolean isResponsive(String node) {
            return delegate.isResponsive(node);
        }
    }
}
