package dev.tidemark.rig.wan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.transport.netty.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** A TCP proxy that puts delay, rate caps and silent cuts between the regions of a cluster on one machine. */
public final class WanEmulator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WanEmulator.class);
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int MAX_CONNECT_RETRIES = 5;
    private static final int MAX_COMMAND_BYTES = 4096;

    /** Both are small, so that a backlog builds up in the link's queue and at the sender, and not in between. */
    private static final int RECEIVE_BUFFER_BYTES = 256 << 10;

    private static final int MAX_READ_BYTES = 32 << 10;

    private record RegionPair(String source, String target) {}

    private final ServerSocket controlSocket;
    private final EventLoopGroup loops;
    private final Map<RegionPair, LinkDirection> directions = new HashMap<>();

    private final Set<WanSpec.Route> routes = new HashSet<>();
    private final Supplier<WanSpec> specSource;

    private WanEmulator(Supplier<WanSpec> specSource) throws IOException {
        this.specSource = specSource;
        controlSocket = new ServerSocket(specSource.get().controlPort(), 0, LOOPBACK);
        loops = Sockets.createEventLoopGroup(
                "wan", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));
    }

    /** Returns once every port is bound. {@code specSource} is read again at each {@link WanCommand.Action#RELOAD}. */
    public static WanEmulator start(Supplier<WanSpec> specSource) throws IOException {
        WanEmulator emulator = new WanEmulator(specSource);
        try {
            emulator.loadSpec();
        } catch (BindException e) {
            emulator.close();
            throw e;
        }
        Thread.ofPlatform().name("wan-control").start(emulator::serveCommands);
        return emulator;
    }

    private void loadSpec() throws BindException {
        WanSpec spec = specSource.get();
        for (WanSpec.Link link : spec.links()) {
            EventLoop loop = loops.next();
            directions.computeIfAbsent(
                    new RegionPair(link.region(), link.otherRegion()), _ -> new LinkDirection(loop, link));
            directions.computeIfAbsent(
                    new RegionPair(link.otherRegion(), link.region()), _ -> new LinkDirection(loop, link));
        }
        for (WanSpec.Route route : spec.routes()) {
            if (!routes.contains(route)) {
                ChannelFuture bound = bindRoute(route).awaitUninterruptibly();
                if (!bound.isSuccess()) {
                    throw new BindException("cannot listen on port " + route.listenPort() + ": " + bound.cause());
                }
                routes.add(route);
            }
        }
    }

    @Override
    public void close() throws IOException {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        controlSocket.close();
    }

    private ChannelFuture bindRoute(WanSpec.Route route) {
        LinkDirection forward = getDirection(route.sourceRegion(), route.targetRegion());
        LinkDirection reverse = getDirection(route.targetRegion(), route.sourceRegion());
        // The TCP handshake of a real link takes one round trip before the first byte can be sent.
        long handshakeNanos = forward.getDelayNanos() + reverse.getDelayNanos();
        return new ServerBootstrap()
                .group(forward.getLoop())
                .channel(Sockets.getServerChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel client) {
                        configureChannel(client);
                        Runnable connection = () -> connectTarget(client, route.targetPort(), forward, reverse, 0);
                        client.eventLoop().schedule(connection, handshakeNanos, TimeUnit.NANOSECONDS);
                    }
                })
                .bind(LOOPBACK, route.listenPort());
    }

    /** During a cut, it retries like a TCP handshake, once a second, and finally closes {@code client}. */
    private static void connectTarget(
            Channel client, int port, LinkDirection forward, LinkDirection reverse, int retryCount) {
        if (retryCount > MAX_CONNECT_RETRIES) {
            client.close();
            return;
        }
        if (forward.isCut() || reverse.isCut()) {
            Runnable retry = () -> connectTarget(client, port, forward, reverse, retryCount + 1);
            client.eventLoop().schedule(retry, 1, TimeUnit.SECONDS);
            return;
        }
        ChannelFuture connected = new Bootstrap()
                .group(client.eventLoop())
                .channel(Sockets.getChannelType())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel server) {
                        configureChannel(server);
                    }
                })
                .connect(LOOPBACK, port);
        connected.addListener(_ -> {
            if (connected.isSuccess()) {
                Pipe.connectChannels(client, connected.channel(), forward);
                Pipe.connectChannels(connected.channel(), client, reverse);
            } else {
                client.close();
            }
        });
    }

    private static void configureChannel(Channel channel) {
        channel.config().setOption(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setAutoRead(false);
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 512, MAX_READ_BYTES));
    }

    private LinkDirection getDirection(String source, String target) {
        return Objects.requireNonNull(directions.get(new RegionPair(source, target)), source + " to " + target);
    }

    private void serveCommands() {
        while (!controlSocket.isClosed()) {
            try (Socket socket = controlSocket.accept()) {
                socket.setSoTimeout(WanCommand.TIMEOUT_MILLIS);
                applyCommand(
                        Json.MAPPER.readValue(socket.getInputStream().readNBytes(MAX_COMMAND_BYTES), WanCommand.class));
                socket.getOutputStream().write(WanCommand.ACKNOWLEDGEMENT.getBytes(UTF_8));
            } catch (IOException | JacksonException e) {
                LOGGER.debug("Ignored a control connection: {}", e.toString());
            }
        }
    }

    private void applyCommand(WanCommand command) throws BindException {
        if (command.action() == WanCommand.Action.RELOAD) {
            loadSpec();
            return;
        }
        directions.forEach((pair, direction) -> {
            if (command.appliesTo(pair.source(), pair.target())) {
                direction
                        .getLoop()
                        .submit(() -> direction.applyCommand(command))
                        .syncUninterruptibly();
            }
        });
        LOGGER.info("Applied {}", command);
    }
}
