package dev.tidemark.rig.bench;

import dev.tidemark.tools.ParallelTasks;
import dev.tidemark.tools.client.RestTarget;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The bench processes of one run, each connected to process 0. Every process must call the same collective
 * operations in the same order; each operation is also a barrier. Not thread-safe.
 */
final class ProcessGroup implements AutoCloseable {
    private static final int MAGIC = 0x54424E31;
    private static final int CLOCK_SAMPLE_COUNT = 16;

    /**
     * One estimate of process 0's monotonic clock, which reads {@code localNanos + offsetNanos} at {@code localNanos}.
     *
     * @param errorNanos half the round trip: the error if all of the delay were in one direction
     */
    record ClockSample(long localNanos, long offsetNanos, long errorNanos) {}

    private record Peer(Socket socket, DataInputStream input, DataOutputStream output) {
        static Peer open(Socket socket) throws IOException {
            socket.setTcpNoDelay(true);
            return new Peer(
                    socket,
                    new DataInputStream(socket.getInputStream()),
                    new DataOutputStream(new BufferedOutputStream(socket.getOutputStream())));
        }

        void writeFrames(List<byte[]> frames) throws IOException {
            for (byte[] frame : frames) {
                output.writeInt(frame.length);
                output.write(frame);
            }
            output.flush();
        }

        byte[] readFrame() throws IOException {
            return input.readNBytes(input.readInt());
        }

        void writeLong(long value) throws IOException {
            output.writeLong(value);
            output.flush();
        }
    }

    private final int processIndex;
    private final int processCount;
    /** In process 0, processes 1 and up in order; elsewhere, process 0. */
    private final List<Peer> peers;

    private ProcessGroup(BenchOptions options, List<Peer> peers) {
        this.processIndex = options.processIndex;
        this.processCount = options.processCount;
        this.peers = peers;
    }

    static ProcessGroup joinGroup(BenchOptions options) throws IOException {
        if (options.processCount == 1) {
            return new ProcessGroup(options, List.of());
        }
        URI uri = URI.create("tcp://" + options.coordinator);
        BenchOptions.checkOption(uri.getPort() > 0, "--processes needs --coordinator HOST:PORT");
        InetSocketAddress address = new InetSocketAddress(uri.getHost(), uri.getPort());
        BenchOptions.checkOption(
                !address.isUnresolved(), "cannot resolve the host of --coordinator " + options.coordinator);
        if (options.processIndex == 0) {
            return new ProcessGroup(options, acceptPeers(address, options.processCount, options.settleTimeout));
        }
        Peer coordinator = connectToCoordinator(address, options.settleTimeout);
        coordinator.output().writeInt(MAGIC);
        coordinator.output().writeInt(options.processCount);
        coordinator.writeLong(options.processIndex);
        return new ProcessGroup(options, List.of(coordinator));
    }

    private static List<Peer> acceptPeers(InetSocketAddress address, int processCount, Duration timeout)
            throws IOException {
        Peer[] peers = new Peer[processCount];
        try (ServerSocket server = new ServerSocket()) {
            server.bind(address, processCount);
            server.setSoTimeout(Math.toIntExact(timeout.toMillis()));
            for (int joinedCount = 1; joinedCount < processCount; joinedCount++) {
                Peer peer = Peer.open(server.accept());
                boolean compatible =
                        peer.input().readInt() == MAGIC && peer.input().readInt() == processCount;
                long index = compatible ? peer.input().readLong() : 0;
                if (index <= 0 || index >= processCount || peers[(int) index] != null) {
                    throw new IOException(peer.socket().getRemoteSocketAddress()
                            + " joined with another version, another --processes or a duplicate --process");
                }
                peers[(int) index] = peer;
            }
        } catch (SocketTimeoutException e) {
            throw new IOException(
                    "not all " + processCount + " processes joined " + address + " in " + timeout.toSeconds() + " s",
                    e);
        }
        return Arrays.asList(peers).subList(1, processCount);
    }

    private static Peer connectToCoordinator(InetSocketAddress address, Duration timeout) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int attempt = 0; ; attempt++) {
            try {
                return Peer.open(new Socket(address.getAddress(), address.getPort()));
            } catch (IOException e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException("cannot reach the coordinator at " + address + ": " + e.getMessage(), e);
                }
                RestTarget.sleepBeforeRetry(attempt);
            }
        }
    }

    /** Returns every process's value, in process order. */
    <T> List<T> exchangeValues(T value, Class<T> type) throws IOException {
        if (processCount == 1) {
            return List.of(value);
        }
        byte[][] frames = new byte[processCount][];
        frames[processIndex] = CompressedCbor.encodeValue(value);
        if (processIndex == 0) {
            forEachPeer(index -> frames[index + 1] = peers.get(index).readFrame());
            forEachPeer(index -> peers.get(index).writeFrames(Arrays.asList(frames)));
        } else {
            forEachPeer(_ -> {
                peers.getFirst().writeFrames(List.of(frames[processIndex]));
                for (int index = 0; index < processCount; index++) {
                    frames[index] = peers.getFirst().readFrame();
                }
            });
        }
        List<T> values = new ArrayList<>();
        for (int index = 0; index < processCount; index++) {
            values.add(CompressedCbor.decodeValue(frames[index], type, "the message of process " + index));
        }
        return values;
    }

    void awaitBarrier() throws IOException {
        exchangeValues(true, Boolean.class);
    }

    /** Estimates the offset as NTP does, from the round trip with the least delay. */
    ClockSample sampleClock() throws IOException {
        ClockSample[] best = {new ClockSample(System.nanoTime(), 0, processIndex == 0 ? 0 : Long.MAX_VALUE)};
        forEachPeer(index -> {
            Peer peer = peers.get(index);
            for (int sample = 0; sample < CLOCK_SAMPLE_COUNT; sample++) {
                if (processIndex == 0) {
                    peer.input().readLong();
                    peer.writeLong(System.nanoTime());
                    continue;
                }
                long sentNanos = System.nanoTime();
                peer.writeLong(0);
                long remoteNanos = peer.input().readLong();
                long errorNanos = (System.nanoTime() - sentNanos) / 2;
                if (errorNanos < best[0].errorNanos()) {
                    best[0] = new ClockSample(sentNanos + errorNanos, remoteNanos - sentNanos - errorNanos, errorNanos);
                }
            }
        });
        return best[0];
    }

    private void forEachPeer(ParallelTasks.Task task) throws IOException {
        ParallelTasks.runAll(peers.size(), peers.size(), index -> {
            try {
                task.run(index);
            } catch (IOException e) {
                throw new IOException(
                        "lost bench process " + (processIndex == 0 ? index + 1 : 0) + "; see its output", e);
            }
        });
    }

    @Override
    public void close() throws IOException {
        for (Peer peer : peers) {
            peer.socket().close();
        }
    }
}
