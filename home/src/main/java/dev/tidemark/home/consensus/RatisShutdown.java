package dev.tidemark.home.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a Ratis server. {@code SegmentedRaftLog.close} joins its cache eviction thread while it holds the lock that
 * this thread may be waiting for, so that thread is stopped first.
 */
final class RatisShutdown {
    private static final Logger LOG = LoggerFactory.getLogger(RatisShutdown.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private RatisShutdown() {}

    /**
     * Throws if the server does not close in time, which ends the process: the server still holds the files, and
     * Ratis can enter the same deadlock when it closes itself.
     */
    static void closeServer(RaftServer server, RaftServer.Division division) {
        Runnable shutdown = () -> {
            stopCacheEviction(division);
            try {
                server.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        boolean closed = CompletableFuture.runAsync(
                        shutdown,
                        task -> Thread.ofPlatform().daemon().name("raft-close").start(task))
                .thenApply(_ -> true)
                .completeOnTimeout(false, TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
        if (!closed) {
            Thread.getAllStackTraces()
                    .forEach((thread, stack) ->
                            LOG.error("thread [{}] is {} at {}", thread.getName(), thread.getState(), List.of(stack)));
            throw new IllegalStateException("the Raft server " + server.getId() + " did not close within " + TIMEOUT);
        }
    }

    private static void stopCacheEviction(RaftServer.Division division) {
        RaftLog log;
        try {
            log = division.getRaftLog();
        } catch (IllegalStateException _) {
            // The server failed to start before it opened its log.
            return;
        }
        try {
            Field field = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
            field.setAccessible(true);
            ((AwaitToRun) field.get(log)).close();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis has no field SegmentedRaftLog.cacheEviction", e);
        }
    }
}
