package dev.tidemark.simulator;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.CallException;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Connects simulated processes, with delay, reordering, duplication, loss and partitions. Not thread-safe. */
public final class SimulatedNetwork {
    private static final long LOCAL_DELAY_NANOS = Duration.ofMillis(1).toNanos() / 4;
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(3);

    /** The ratios of messages that are delayed, delivered twice and lost. A request is never delivered twice. */
    public record MessageFaults(double reorderRatio, double duplicateRatio, double dropRatio) {
        public static final MessageFaults NONE = new MessageFaults(0, 0, 0);
    }

    /** One direction of a slow node's network interface. Messages without a payload pass its queue, as on their own connection. */
    private final class InterfaceQueue {
        private final long delayNanos;
        private final double megabitsPerSecond;
        private long idleAtNanos;

        InterfaceQueue(Duration delay, double megabitsPerSecond) {
            this.delayNanos = delay.toNanos();
            this.megabitsPerSecond = megabitsPerSecond;
        }

        /** Returns the time that a message with {@code payloadBytes} takes. */
        long enqueueMessage(int payloadBytes) {
            if (payloadBytes == 0) {
                return delayNanos;
            }
            long nowNanos = simulation.getNanoTime();
            idleAtNanos = Math.max(idleAtNanos, nowNanos) + (long) (payloadBytes * 8e3 / megabitsPerSecond);
            return idleAtNanos - nowNanos + delayNanos;
        }
    }

    private final Map<String, InterfaceQueue> sendQueues = new HashMap<>();
    private final Map<String, InterfaceQueue> receiveQueues = new HashMap<>();
    private ToIntFunction<Object> payloadSizer = _ -> 0;
    private final Simulation simulation;
    private final Topology topology;
    private final Map<String, String> regionsByNode = new HashMap<>();
    private final Map<String, Simulation.ProcessLoop> loops = new HashMap<>();
    private final Map<Address, SimulatedEndpoint> endpoints = new HashMap<>();
    private long maxReorderDelayNanos = Duration.ofMillis(30).toNanos();
    private long wanDelayNanos = Duration.ofMillis(60).toNanos();
    private boolean detectsSilence = true;
    private MessageFaults faults = MessageFaults.NONE;
    private final Map<String, SimulatedResources> resourcesByNode = new HashMap<>();
    private BiPredicate<String, String> blocked = (_, _) -> false;
    private Set<String> firewalledNodes = Set.of();

    public SimulatedNetwork(Simulation simulation, Topology topology) {
        this.simulation = simulation;
        this.topology = topology;
        topology.nodes().forEach(node -> regionsByNode.put(node.name(), node.region()));
    }

    /** Starts {@code role} on {@code node}: in the node's process, or in a new one if that was killed. */
    public RoleContext startRole(String node, Role role, Settings settings) {
        if (loops.containsKey(node) && getProcess(node).isKilled()) {
            resourcesByNode.remove(node);
        }
        Simulation.ProcessLoop loop = loops.compute(
                node, (_, current) -> current == null || current.isKilled() ? simulation.createLoop(node) : current);
        SimulatedEndpoint endpoint = new SimulatedEndpoint(new Address(node, role), loop);
        endpoints.put(endpoint.address, endpoint);
        SimulatedResources resources = resourcesByNode.computeIfAbsent(
                node,
                _ -> new SimulatedResources(
                        loop,
                        topology.getNode(node).roles(),
                        settings,
                        new CompositeMeterRegistry(),
                        SimulatedResources.DEFAULT_CORE_COUNT));
        return new RoleContext(
                topology.getNode(node),
                new Membership(topology),
                settings,
                endpoint,
                loop,
                new SplittableRandom(simulation.getRandom().nextLong()),
                new CompositeMeterRegistry(),
                resources);
    }

    /** Returns the resources of the current process of {@code node}. */
    public SimulatedResources getResources(String node) {
        return Objects.requireNonNull(resourcesByNode.get(node), node);
    }

    /** Returns the process of {@code node}, to pause, resume or kill it. */
    public Simulation.ProcessLoop getProcess(String node) {
        return loops.computeIfAbsent(node, simulation::createLoop);
    }

    public void setMaxReorderDelay(Duration delay) {
        maxReorderDelayNanos = delay.toNanos();
    }

    /** Sets the one-way delay between regions. */
    public void setWanDelay(Duration delay) {
        wanDelayNanos = delay.toNanos();
    }

    /** {@code payloadSizer} returns the bytes of the records in a message or response. */
    public void setPayloadSizer(ToIntFunction<Object> payloadSizer) {
        this.payloadSizer = payloadSizer;
    }

    /** Delays and limits what {@code node} exchanges with other nodes, in each direction. */
    public void limitInterface(String node, Duration delay, double megabitsPerSecond) {
        sendQueues.put(node, new InterfaceQueue(delay, megabitsPerSecond));
        receiveQueues.put(node, new InterfaceQueue(delay, megabitsPerSecond));
    }

    public void limitSendRate(String node, double megabitsPerSecond) {
        sendQueues.put(node, new InterfaceQueue(Duration.ZERO, megabitsPerSecond));
    }

    public void restoreInterface(String node) {
        sendQueues.remove(node);
        receiveQueues.remove(node);
    }

    /** Lets a paused or partitioned node count as responsive, so that only the timeouts of the roles detect it. */
    public void disableHeartbeats() {
        detectsSilence = false;
    }

    public void setMessageFaults(MessageFaults faults) {
        this.faults = faults;
    }

    /** Silently drops the messages from one node to another for which {@code blocked} holds. */
    public void setPartition(BiPredicate<String, String> blocked) {
        this.blocked = blocked;
    }

    /** Drops the messages and requests of other nodes to {@code nodes}. The responses to their own requests still arrive. */
    public void setFirewalledNodes(Set<String> nodes) {
        firewalledNodes = nodes;
    }

    private boolean isFirewalled(String source, String destination) {
        return firewalledNodes.contains(destination) && !source.equals(destination);
    }

    /** Runs {@code arrival} after the route's delay, or {@code onLoss} if a hop loses the message. */
    private void transmit(
            String source, Address destination, @Nullable Object payload, Runnable arrival, Runnable onLoss) {
        List<String> hops = new ArrayList<>(destination.via());
        hops.add(destination.node());
        long delayNanos = 0;
        String previous = source;
        for (String hop : hops) {
            boolean forwarderDown =
                    !hop.equals(destination.node()) && !getProcess(hop).isRunning();
            if (forwarderDown || blocked.test(previous, hop) || drawEvent(faults.dropRatio())) {
                onLoss.run();
                return;
            }
            boolean sameRegion = regionsByNode.getOrDefault(previous, "").equals(regionsByNode.get(hop));
            delayNanos += sameRegion ? LOCAL_DELAY_NANOS : wanDelayNanos;
            if (!previous.equals(hop)) {
                delayNanos += passInterface(sendQueues.get(previous), payload)
                        + passInterface(receiveQueues.get(hop), payload);
            }
            if (drawEvent(faults.reorderRatio())) {
                delayNanos += simulation.getRandom().nextLong(maxReorderDelayNanos);
            }
            previous = hop;
        }
        simulation.schedule(delayNanos, arrival);
    }

    private long passInterface(@Nullable InterfaceQueue queue, @Nullable Object payload) {
        return queue == null ? 0 : queue.enqueueMessage(payload == null ? 0 : payloadSizer.applyAsInt(payload));
    }

    private boolean drawEvent(double ratio) {
        return ratio > 0 && simulation.getRandom().nextDouble() < ratio;
    }

    /** A received message or request; {@code responder} takes the handler's future. */
    private record Delivery(Address sender, Object payload, Consumer<CompletableFuture<?>> responder) {}

    private final class SimulatedEndpoint implements Endpoint {
        private final Address address;
        private final Simulation.ProcessLoop loop;
        private final Map<Class<?>, Consumer<Delivery>> handlers = new HashMap<>();

        SimulatedEndpoint(Address address, Simulation.ProcessLoop loop) {
            this.address = address;
            this.loop = loop;
        }

        @Override
        public Address getAddress() {
            return address;
        }

        @Override
        public void send(Address destination, Lane lane, Message message) {
            deliver(destination, message, _ -> {}, () -> {});
            if (drawEvent(faults.duplicateRatio())) {
                deliver(destination, message, _ -> {}, () -> {});
            }
        }

        @Override
        public <R> CompletableFuture<R> call(Address destination, Lane lane, Request<R> request, Duration timeout) {
            CompletableFuture<R> result = new CompletableFuture<>();
            String firstHop = destination.via().isEmpty()
                    ? destination.node()
                    : destination.via().getFirst();
            if (getProcess(firstHop).isKilled()) {
                loop.execute(() -> result.completeExceptionally(new CallException(firstHop + " is down", false)));
                return result;
            }
            // A connection loses a message only by breaking, which the caller notices unless it is past a forwarder.
            AtomicBoolean lost = new AtomicBoolean();
            Runnable onLoss = () -> lost.set(destination.via().isEmpty());
            watchCall(result, firstHop, timeout, lost);
            deliver(
                    destination,
                    request,
                    future -> future.whenComplete((response, failure) -> {
                        Runnable completion = failure == null
                                ? () -> result.complete(
                                        request.getResponseType().cast(response))
                                : () -> result.completeExceptionally(requireApiException(failure));
                        transmit(
                                destination.node(),
                                getReplyAddress(destination),
                                response,
                                () -> loop.execute(completion),
                                onLoss);
                    }),
                    onLoss);
            return result;
        }

        @Override
        public <M extends Message> void onMessage(Class<M> type, Executor executor, BiConsumer<Address, M> handler) {
            handlers.put(
                    type,
                    delivery ->
                            executor.execute(() -> handler.accept(delivery.sender(), type.cast(delivery.payload()))));
        }

        @Override
        public <R, Q extends Request<R>> void onRequest(
                Class<Q> type, Executor executor, BiFunction<Address, Q, CompletableFuture<R>> handler) {
            handlers.put(
                    type,
                    delivery -> delivery.responder()
                            .accept(CompletableFuture.supplyAsync(
                                            () -> handler.apply(delivery.sender(), type.cast(delivery.payload())),
                                            executor)
                                    .thenCompose(Function.identity())));
        }

        @Override
        public boolean isResponsive(String node) {
            if (!detectsSilence) {
                return !getProcess(node).isKilled();
            }
            return getProcess(node).isRunning()
                    && !isFirewalled(address.node(), node)
                    && !blocked.test(address.node(), node)
                    && !blocked.test(node, address.node());
        }

        /** Fails the call at its timeout, or sooner once the connection to {@code firstHop} counts as lost. */
        private void watchCall(CompletableFuture<?> result, String firstHop, Duration timeout, AtomicBoolean lost) {
            Simulation.ProcessLoop peer = getProcess(firstHop);
            boolean last = timeout.compareTo(CONNECTION_TIMEOUT) <= 0;
            EventLoop.Timer timer = loop.schedule(last ? timeout : CONNECTION_TIMEOUT, () -> {
                if (last || lost.get() || peer.isKilled() || !isResponsive(firstHop)) {
                    result.completeExceptionally(new CallException(last ? "timeout" : "connection lost", true));
                } else {
                    watchCall(result, firstHop, timeout.minus(CONNECTION_TIMEOUT), lost);
                }
            });
            result.whenComplete((_, _) -> timer.cancel());
        }

        private void deliver(
                Address destination, Object payload, Consumer<CompletableFuture<?>> responder, Runnable onLoss) {
            if (isFirewalled(address.node(), destination.node())) {
                onLoss.run();
                return;
            }
            transmit(
                    address.node(),
                    destination,
                    payload,
                    () -> {
                        SimulatedEndpoint receiver = endpoints.get(new Address(destination.node(), destination.role()));
                        Consumer<Delivery> handler =
                                receiver == null ? null : receiver.handlers.get(payload.getClass());
                        if (receiver != null && handler != null) {
                            receiver.loop.execute(() ->
                                    handler.accept(new Delivery(getReplyAddress(destination), payload, responder)));
                        } else {
                            onLoss.run();
                        }
                    },
                    onLoss);
        }

        private Address getReplyAddress(Address destination) {
            return new Address(address.node(), address.role(), destination.via().reversed());
        }

        /** A handler's failure of any other type is a bug, which ends the simulation. */
        private ApiException requireApiException(Throwable failure) {
            if (Futures.unwrapFailure(failure) instanceof ApiException apiException) {
                return apiException;
            }
            AssertionError error = new AssertionError("a request handler failed", failure);
            simulation.reportFailure(error);
            throw error;
        }
    }
}
