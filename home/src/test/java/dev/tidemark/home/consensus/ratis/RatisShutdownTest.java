package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.home.consensus.member.LogCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.StorageImplUtils;
import org.apache.ratis.util.AutoCloseableLock;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class RatisShutdownTest {
    private static final int MAX_SOCKET_COUNT = 500;

    @Test
    void closesWhileConnectionsArrive(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1)) {
            for (int round = 0; round < 4; round++) {
                cluster.startAll();
                int port = cluster.getNode("log0").context().node().raftPort();
                List<Socket> sockets = new CopyOnWriteArrayList<>();
                CompletableFuture<?> dialer = CompletableFuture.runAsync(
                        () -> openSockets(port, sockets),
                        task -> Thread.ofPlatform().start(task));
                try {
                    // Throws if the server does not close.
                    cluster.stopNode("log0");
                } finally {
                    dialer.join();
                    IOUtils.close(sockets);
                }
            }
        }
    }

    /** Ratis closes its log in this way after a failed write. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void letsTheLogCloseWhileItsEvictionThreadWaitsForTheLock(@TempDir Path directory) throws IOException {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        RaftServerConfigKeys.Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(1));
        SegmentedRaftLog log = SegmentedRaftLog.newBuilder()
                .setMemberId(RaftGroupMemberId.valueOf(RaftPeerId.valueOf("log0"), RaftGroupId.randomId()))
                .setStorage(StorageImplUtils.initRaftStorage("group", RaftStorage.StartupOption.FORMAT, properties))
                .setProperties(properties)
                .build();
        log.open(RaftLog.INVALID_LOG_INDEX, _ -> {});
        RatisShutdown shutdown = new RatisShutdown();
        shutdown.adoptThreads(log);
        log.appendEntry(LogEntryProto.newBuilder().setTerm(1).build()).join();
        try (AutoCloseableLock _ = log.writeLock()) {
            LogCluster.await().until(() -> {
                ((AwaitToRun) RatisShutdown.readField(log, "cacheEviction")).signal();
                return Thread.getAllStackTraces().entrySet().stream()
                        .filter(thread -> thread.getKey().getName().startsWith("log0@"))
                        .anyMatch(thread -> Arrays.toString(thread.getValue()).contains("WriteLock.lock"));
            });
            log.close();
        }
        shutdown.stopThreads();
        assertThat(log.isOpened()).isFalse();
    }

    private static void openSockets(int port, List<Socket> sockets) {
        try {
            while (sockets.size() < MAX_SOCKET_COUNT) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
            }
        } catch (IOException _) {
            // The server has closed its port.
        }
    }
}
