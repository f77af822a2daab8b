package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.runtime.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.internal.ServerTransport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a Ratis server, which can hang in two ways. {@code SegmentedRaftLog.close}, which Ratis also calls itself after a
 * failed write, joins its cache eviction thread while it holds the lock that this thread may be waiting for. So this class
 * takes over that thread. And gRPC misses a connection that it accepts as it shuts down, but waits for it, so the remaining
 * connections are closed repeatedly. That includes the outgoing ones, for each of which Ratis would wait 3 s if its peer is cut off.
 */
public final class RatisShutdown {
    private static final Logger LOG = LoggerFactory.getLogger(RatisShutdown.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private volatile @Nullable Thread evictionThread;
    private volatile @Nullable ExecutorService logWorker;

    /** Takes over the threads of {@code log}, which is open and has not been written to. */
    void adoptThreads(RaftLog log) {
        evictionThread =
                (Thread) ((AtomicReference<?>) readField(readField(log, "cacheEviction"), "daemon")).getAndSet(null);
        logWorker = (ExecutorService) readField(readField(log, "fileLogWorker"), "workerThreadExecutor");
    }

    /** Throws if the server does not close in time, which ends the process: the server still holds the files. */
    void closeServer(RaftServer server) {
        List<ManagedChannel> channels = listOutgoingChannels(server);
        Runnable shutdown = () -> {
            try {
                server.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            stopThreads();
        };
        CompletableFuture<Boolean> closed = CompletableFuture.runAsync(
                        shutdown, task -> Threads.startThread("raft-close", task))
                .thenApply(_ -> true)
                .completeOnTimeout(false, TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        while (closed.copy()
                .completeOnTimeout(false, RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(_ -> !closed.isDone())
                .join()) {
            closeConnections(server);
            channels.forEach(ManagedChannel::shutdownNow);
        }
        if (!closed.join()) {
            Thread.getAllStackTraces()
                    .forEach((thread, stack) ->
                            LOG.error("thread [{}] is {} at {}", thread.getName(), thread.getState(), List.of(stack)));
            throw new IllegalStateException("the Raft server " + server.getId() + " did not close within " + TIMEOUT);
        }
    }

    /** Stops the threads of the closed log. Ratis waits only 3 s for its worker, which could then change the next server's files. */
    void stopThreads() {
        Optional.ofNullable(evictionThread).ifPresent(Thread::interrupt);
        Optional.ofNullable(logWorker).ifPresent(ExecutorService::close);
    }

    /** Returns the channels for entries and for heartbeats of one of Ratis's clients. */
    static List<ManagedChannel> listChannels(Object client) {
        return List.of((ManagedChannel) readField(client, "channel"), (ManagedChannel) readField(client, "hbChannel"));
    }

    private static List<ManagedChannel> listOutgoingChannels(RaftServer server) {
        Map<?, ?> peers =
                (Map<?, ?>) readField(GuardedRpcType.getServices(server).getProxies(), "peers");
        return peers.values().stream()
                .flatMap(peer -> findFieldValue(peer, "proxy").stream())
                .flatMap(client -> listChannels(client).stream())
                .toList();
    }

    private static void closeConnections(RaftServer server) {
        for (Object grpcServer : ((Map<?, ?>) readField(GuardedRpcType.getServices(server), "servers")).values()) {
            List<?> transports;
            synchronized (readField(grpcServer, "lock")) {
                transports = List.copyOf((Collection<?>) readField(grpcServer, "transports"));
            }
            transports.forEach(transport -> ((ServerTransport) transport).shutdownNow(Status.UNAVAILABLE));
        }
    }

    /** Returns a private field of an object of Ratis or its gRPC. */
    public static Object readField(Object owner, String name) {
        return findFieldValue(owner, name).orElseThrow();
    }

    private static Field findField(Class<?> type, String name) throws NoSuchFieldException {
        try {
            return type.getDeclaredField(name);
        } catch (NoSuchFieldException e) {
            Class<?> superclass = type.getSuperclass();
            if (superclass == null) {
                throw e;
            }
            return findField(superclass, name);
        }
    }

    private static Optional<Object> findFieldValue(Object owner, String name) {
        try {
            Field field = findField(owner.getClass(), name);
            field.setAccessible(true);
            return Optional.ofNullable(field.get(owner));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(
                    "this version of Ratis has no field " + owner.getClass().getSimpleName() + "." + name, e);
        }
    }
}
