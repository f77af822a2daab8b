package dev.tidemark.home.consensus;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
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
