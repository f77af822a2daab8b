package dev.tidemark.tools.client;

import dev.tidemark.transport.netty.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Owns the I/O threads of an asynchronous HTTP/1.1 client. Futures complete on those threads. Thread-safe. */
public final class RestClient implements AutoCloseable {
    private final EventLoopGroup eventLoops;
    private final int threadCount;
    private final Credentials credentials;
    private final List<ConnectionPool> allPools = new CopyOnWriteArrayList<>();

    public RestClient(int threadCount, Credentials credentials) {
        this.eventLoops = Sockets.createEventLoopGroup("rest-client", threadCount);
        this.threadCount = threadCount;
        this.credentials = credentials;
    }

    public Credentials getCredentials() {
        return credentials;
    }

    public RestTarget openTarget(URI gateway) {
        return openTarget(List.of(gateway));
    }

    public RestTarget openTarget(List<URI> gateways) {
        return openTarget(gateways, ConnectionPolicy.DEFAULT);
    }

    /** Returns a target with its own connections to {@code gateways}, which it opens on demand. */
    public RestTarget openTarget(List<URI> gateways, ConnectionPolicy policy) {
        if (gateways.isEmpty()) {
            throw new IllegalArgumentException("expected at least one gateway URL");
        }
        List<ConnectionPool> pools = new ArrayList<>();
        for (EventExecutor loop : eventLoops) {
            for (URI gateway : gateways) {
                int connectionLimit = Math.ceilDiv(policy.maxConnectionsPerGateway(), threadCount);
                pools.add(new ConnectionPool((EventLoop) loop, gateway, credentials, connectionLimit, policy));
            }
        }
        allPools.addAll(pools);
        return new RestTarget(pools, gateways.size());
    }

    /** Closes every connection and fails every outstanding request. */
    @Override
    public void close() {
        allPools.forEach(ConnectionPool::close);
        allPools.clear();
        eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
