package dev.tidemark.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.TransportSettings;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.CallException;
import dev.tidemark.transport.ChannelMessage;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.netty.Connection.WriteObserver;
import dev.tidemark.transport.netty.Frame.Kind;
import dev.tidemark.transport.netty.PendingCalls.Call;
import dev.tidemark.transport.tls.CertificateExpiry;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** The network of one node process, on TCP: it routes the frames of all the node's roles. Thread-safe. */
public final class NettyTransport implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);

    /** What a frame's body may exceed the largest client request by. */
    private static final long BODY_MARGIN_BYTES = 32 << 20;

    /** The node that a transport speaks for. Nodes of different clusters refuse each other's connections. */
    public record Identity(String clusterId, NodeSpec node) {}

    private final String localNode;
    private final int maxBodyBytes;
    private final long maxInboundBytes;
    private final Connections.Threads threads;
    private final ThreadWatchdog watchdog;
    private final Connections connections;
    private final RemovalGate removalGate;
    private final PendingCalls pendingCalls;
    private final LargeResponseDecoder responseDecoder;
    private final ChannelFaults channelFaults;
    private final Counter droppedMessages;
    private final MeterRegistry metrics;
    private final Map<Role, Inbox> inboxes = new ConcurrentHashMap<>();

    private NettyTransport(Identity identity, Membership membership, Settings settings, MeterRegistry metrics) {
        localNode = identity.node().name();
        maxBodyBytes = (int) (Math.min(settings.get(CoreSettings.MAX_REQUEST_BYTES), 1 << 30) + BODY_MARGIN_BYTES);
        maxInboundBytes = settings.get(TransportSettings.MAX_INBOUND_BYTES);
        int dataThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
        threads = new Connections.Threads(
                Sockets.createEventLoopGroup("transport-control", 1),
                Sockets.createEventLoopGroup("transport", dataThreadCount));
        pendingCalls = new PendingCalls(threads.data(), settings.get(CoreSettings.TIMER_SCALE));
        responseDecoder = new LargeResponseDecoder(dataThreadCount);
        channelFaults = new ChannelFaults(settings, threads.data());
        this.metrics = metrics;
        droppedMessages = metrics.counter("tidemark.transport.dropped.messages");
        metrics.gauge("tidemark.transport.pending.calls", pendingCalls, PendingCalls::getCallCount);
        Connection.Limits limits =
                new Connection.Limits(maxBodyBytes, settings.get(TransportSettings.MAX_OUTBOUND_BYTES));
        connections = new Connections(identity, membership, settings, threads, limits, new Receiver(), metrics);
        removalGate = new RemovalGate(membership, connections.usesTls());
        watchdog = new ThreadWatchdog(threads, settings.get(CoreSettings.TIMER_SCALE));
    }

    /** Listens on the node's port. Throws {@link java.io.UncheckedIOException} if it cannot. */
    public static NettyTransport start(
            Identity identity, Membership membership, Settings settings, MeterRegistry metrics) {
        NettyTransport transport = new NettyTransport(identity, membership, settings, metrics);
        try {
            NodeSpec node = identity.node();
            transport.connections.bindListener(new InetSocketAddress(node.resolveBindHost(settings), node.port()));
        } catch (RuntimeException e) {
            transport.close();
            throw e;
        }
        var _ = transport.threads.data().scheduleAtFixedRate(transport::logCertificateExpiry, 0, 1, TimeUnit.HOURS);
        return transport;
    }

    public Endpoint getEndpoint(Role role) {
        return new RoleEndpoint(new Address(localNode, role));
    }

    /** Refuses further messages to {@code role}, so that callers can safely try another node. Responses still leave. */
    public void refuseMessages(Role role) {
        getInbox(role).removeHandlers();
    }

    /** Closes every connection and fails the pending calls. */
    @Override
    public void close() {
        watchdog.close();
        Future<?> controlStopped = threads.control().shutdownGracefully(0, 1, TimeUnit.SECONDS);
        threads.data().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
        controlStopped.awaitUninterruptibly(2, TimeUnit.SECONDS);
        responseDecoder.close();
        pendingCalls.close();
    }

    private void logCertificateExpiry() {
        connections.listExpiringCertificates().stream()
                .filter(expiry -> expiry.node().equals(localNode))
                .forEach(expiry -> LOGGER.warn("{}", expiry.formatWarning()));
    }

    private Inbox getInbox(Role role) {
        return inboxes.computeIfAbsent(role, _ -> new Inbox(localNode, role, maxInboundBytes, metrics));
    }

    /** Throws the API's 413 if the encoded value does not fit in a frame. */
    private byte[] encodeBody(Object value) {
        byte[] body = Json.BINARY_MAPPER.writeValueAsBytes(value);
        if (body.length > maxBodyBytes) {
            throw new ApiException(
                    413,
                    "content_too_long_exception",
                    "a " + value.getClass().getSimpleName() + " of " + body.length + " bytes exceeds the limit of "
                            + maxBodyBytes + " that follows from [" + CoreSettings.MAX_REQUEST_BYTES.key() + "]");
        }
        return body;
    }

    private void countDrop(String reason) {
        droppedMessages.increment();
        LOGGER.trace("Dropped a message: {}", reason);
    }

    /** Sends a frame that is at this node, and not at its destination, to its next hop. */
    private void transmitFrame(Frame frame, Lane lane, WriteObserver observer) {
        Frame next = frame.advanceHop();
        if (next.kind() == Kind.CHANNEL_MESSAGE) {
            channelFaults.transmit(() -> transmitHop(next, lane, observer));
        } else {
            transmitHop(next, lane, observer);
        }
    }

    private void transmitHop(Frame frame, Lane lane, WriteObserver observer) {
        String node = frame.getCurrentNode();
        if (node.equals(localNode)) {
            // A route may list this node itself.
            if (!frame.isAtDestination()) {
                transmitFrame(frame, lane, observer);
            } else if (!(observer instanceof Call<?> call) || call.tryHandOver()) {
                deliverFrame(frame, lane, null);
            }
            return;
        }
        String refusal = removalGate.findSendRefusal(frame);
        if (refusal != null) {
            observer.onDiscarded(refusal);
            return;
        }
        Peer peer = connections.findPeer(node);
        Connection connection = peer == null ? null : peer.selectConnection(lane, frame.estimateSize());
        if (connection == null) {
            observer.onDiscarded((peer == null ? "unknown node [" : "no connection to node [") + node + "]");
        } else {
            connection.enqueueFrame(frame, observer);
        }
    }

    private void deliverFrame(Frame frame, Lane lane, @Nullable Connection arrival) {
        switch (frame.kind()) {
            case MESSAGE, CHANNEL_MESSAGE ->
                getInbox(frame.destinationRole()).deliverFrame(frame, lane, this::countDrop);
            case REQUEST ->
                getInbox(frame.destinationRole()).deliverFrame(frame, lane, new FrameResponder(frame, lane, arrival));
            default -> {
                if (arrival == null || !responseDecoder.trySubmit(arrival, frame, () -> completeCall(frame))) {
                    completeCall(frame);
                }
            }
        }
    }

    private void completeCall(Frame frame) {
        Call<?> call = pendingCalls.findCall(frame.callId());
        if (call == null) {
            return;
        }
        try {
            switch (frame.kind()) {
                case RESPONSE -> call.completeCall(Json.BINARY_MAPPER.readValue(frame.body(), call.getResponseType()));
                case FAILURE -> {
                    ApiError error = Json.BINARY_MAPPER.readValue(frame.body(), ApiError.class);
                    call.failCall(
                            error.equals(CallException.RESPONSE_DROPPED)
                                    ? new CallException(error.reason(), true)
                                    : error.toException());
                }
                default -> call.onDiscarded(new String(frame.body(), UTF_8));
            }
        } catch (JacksonException e) {
            String reason = "cannot decode a " + call.getResponseType().getSimpleName();
            LOGGER.error(reason, e);
            call.failCall(new ApiException(500, "internal_server_error", reason));
        }
    }

    private final class Receiver implements Connection.Listener {
        @Override
        public void onFrame(Connection connection, Frame frame) {
            Lane lane = connection.getLane();
            String refusal = removalGate.findReceiveRefusal(connection.getPeerName(), frame);
            if (refusal != null) {
                refuseFrame(connection, frame, refusal);
            } else if (frame.isAtDestination()) {
                deliverFrame(frame, lane, connection);
            } else if (frame.kind() == Kind.REQUEST) {
                transmitFrame(frame, lane, new FrameResponder(frame, lane, connection)::reject);
            } else {
                transmitFrame(frame, lane, NettyTransport.this::countDrop);
            }
        }

        private void refuseFrame(Connection connection, Frame frame, String reason) {
            if (frame.kind() == Kind.REQUEST) {
                new FrameResponder(frame, connection.getLane(), connection).reject(reason);
            } else {
                countDrop(reason);
            }
        }

        @Override
        public void onClosed(Connection connection) {
            pendingCalls.failCalls(connection);
        }
    }

    /** Answers a request along its reverse route, starting on the connection on which it arrived. */
    private final class FrameResponder implements Inbox.Responder {
        private final Frame replyHeader;
        private final Lane lane;
        private final @Nullable Connection arrival;

        FrameResponder(Frame request, Lane lane, @Nullable Connection arrival) {
            // Holding the request would keep its body alive while the handler runs.
            this.replyHeader = request.createReplyHeader();
            this.lane = lane;
            this.arrival = arrival;
        }

        @Override
        public void respond(Object response) {
            sendReply(Kind.RESPONSE, encodeBody(response));
        }

        @Override
        public void fail(ApiException failure) {
            sendReply(Kind.FAILURE, encodeBody(failure.toError()));
        }

        @Override
        public void reject(String reason) {
            sendReply(Kind.REJECTION, reason.getBytes(UTF_8));
        }

        private void sendReply(Kind kind, byte[] body) {
            Frame reply = replyHeader.withContent(kind, body);
            if (arrival == null) {
                transmitFrame(reply, lane, NettyTransport.this::countDrop);
            } else {
                arrival.enqueueFrame(reply.advanceHop(), NettyTransport.this::countDrop);
            }
        }
    }

    private record LocalResponder(Call<?> call) implements Inbox.Responder {
        @Override
        public void respond(Object response) {
            call.completeOnIoThread(response);
        }

        @Override
        public void fail(ApiException failure) {
            call.failCall(failure);
        }

        @Override
        public void reject(String reason) {
            call.onDiscarded(reason);
        }
    }

    private final class RoleEndpoint implements Endpoint {
        private final Address address;

        RoleEndpoint(Address address) {
            this.address = address;
        }

        @Override
        public Address getAddress() {
            return address;
        }

        @Override
        public void send(Address destination, Lane lane, Message message) {
            boolean channelMessage = message instanceof ChannelMessage;
            if (!isLocal(destination)) {
                Frame frame =
                        createFrame(channelMessage ? Kind.CHANNEL_MESSAGE : Kind.MESSAGE, 0, destination, message);
                transmitFrame(frame, lane, NettyTransport.this::countDrop);
                return;
            }
            Runnable delivery = () ->
                    getInbox(destination.role()).deliverObject(address, message, lane, NettyTransport.this::countDrop);
            if (channelMessage) {
                channelFaults.transmit(delivery);
            } else {
                delivery.run();
            }
        }

        @Override
        public <R> CompletableFuture<R> call(Address destination, Lane lane, Request<R> request, Duration timeout) {
            Call<R> call = pendingCalls.startCall(destination.node(), request.getResponseType(), timeout);
            if (!isLocal(destination)) {
                try {
                    transmitFrame(createFrame(Kind.REQUEST, call.getId(), destination, request), lane, call);
                } catch (ApiException tooLarge) {
                    call.failCall(tooLarge);
                }
            } else if (call.tryHandOver()) {
                getInbox(destination.role()).deliverObject(address, request, lane, new LocalResponder(call));
            }
            return call.getFuture();
        }

        @Override
        public <M extends Message> void onMessage(Class<M> type, Executor executor, BiConsumer<Address, M> handler) {
            getInbox(address.role()).registerMessageHandler(type, executor, handler);
        }

        @Override
        public <R, Q extends Request<R>> void onRequest(
                Class<Q> type, Executor executor, BiFunction<Address, Q, CompletableFuture<R>> handler) {
            getInbox(address.role()).registerRequestHandler(type, executor, handler);
        }

        @Override
        public List<CertificateExpiry> listExpiringCertificates() {
            return connections.listExpiringCertificates();
        }

        @Override
        public boolean isResponsive(String node) {
            return testPeer(node, Peer::isResponsive);
        }

        @Override
        public boolean isReachable(String node) {
            return testPeer(node, Peer::isReachable);
        }

        private boolean testPeer(String node, Predicate<Peer> condition) {
            if (node.equals(localNode)) {
                return true;
            }
            Peer peer = connections.findPeer(node);
            // A revoked member answers heartbeats, but no request.
            return peer != null && condition.test(peer) && !isBlocked() && !removalGate.refusesNode(node);
        }

        @Override
        public void watchLoop(Executor loop) {
            watchdog.watchLoop(loop);
        }

        @Override
        public boolean isBlocked() {
            return watchdog.isBlocked();
        }

        @Override
        public void primeLiveLane(String node, long bytesPerSecond) {
            connections.primeLiveLane(node, bytesPerSecond);
        }

        private boolean isLocal(Address destination) {
            return destination.node().equals(localNode) && destination.via().isEmpty();
        }

        private Frame createFrame(Kind kind, long callId, Address destination, Object payload) {
            String type = payload.getClass().getSimpleName();
            return Frame.createRouted(kind, callId, address, destination, type, encodeBody(payload));
        }
    }
}
