package dev.tidemark.home.consensus.member;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A loopback proxy in front of one node's Raft port. It holds back the bytes of the senders that are blocked. */
public final class RaftPortProxy implements Closeable {
    /** The first member id on a connection is its sender's. */
    private static final Pattern MEMBER_ID = Pattern.compile("(log\\d)_\\p{XDigit}{16}");

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Predicate<String> isBlocked;
    private final Predicate<String> isDead;
    private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
    private final Set<Socket> stalledClients = ConcurrentHashMap.newKeySet();
    private final Map<Socket, Long> byteCountsBySource = new ConcurrentHashMap<>();
    private final AtomicLong byteCount = new AtomicLong();
    private volatile int targetPort;
    private volatile long nanosPerByte;

    RaftPortProxy(Predicate<String> isBlocked, Predicate<String> isDead) throws IOException {
        this.isBlocked = isBlocked;
        this.isDead = isDead;
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** Sets the node's port, or 0 to refuse connections. */
    public void setTargetPort(int port) {
        targetPort = port;
    }

    /** Makes the open connections lose every further byte, like TCP connections in a long retransmission backoff. */
    void stallConnections() {
        stalledClients.addAll(clients);
    }

    /** Stalls only the connection that has carried the most bytes. */
    public void stallBusiestConnection() {
        stalledClients.add(Collections.max(byteCountsBySource.entrySet(), Map.Entry.comparingByValue())
                .getKey());
    }

    /** Limits each connection to about {@code bytesPerSecond}. */
    void limitRate(long bytesPerSecond) {
        nanosPerByte = 1_000_000_000 / bytesPerSecond;
    }

    long getByteCount() {
        return byteCount.get();
    }

    boolean isRefusing() {
        return targetPort == 0;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                clients.add(client);
                Thread.ofPlatform().daemon().start(() -> serveConnection(client));
            }
        } catch (IOException _) {
            // The listener is closed.
        }
    }

    private void serveConnection(Socket client) {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            AtomicReference<String> sender = new AtomicReference<>("");
            Thread.ofPlatform().daemon().start(() -> copyBytes(server, client, sender));
            copyBytes(client, server, sender);
        } catch (IOException _) {
            // The node is down, which the closed connection tells the client.
        }
    }

    private void copyBytes(Socket source, Socket destination, AtomicReference<String> sender) {
        byte[] buffer = new byte[65536];
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                if ("".equals(sender.get())) {
                    Matcher id = MEMBER_ID.matcher(new String(buffer, 0, length, StandardCharsets.ISO_8859_1));
                    sender.compareAndSet("", id.find() ? id.group(1) : "");
                }
                while (isBlocked.test(sender.get()) && !listener.isClosed()) {
                    if (targetPort == 0 || isDead.test(sender.get())) {
                        return;
                    }
                    Thread.sleep(10);
                }
                byteCount.addAndGet(length);
                byteCountsBySource.merge(source, (long) length, Long::sum);
                LockSupport.parkNanos(length * nanosPerByte);
                if (!stalledClients.contains(source)) {
                    destination.getOutputStream().write(buffer, 0, length);
                }
            }
        } catch (IOException | InterruptedException _) {
            // One side has closed the connection.
        }
    }
}
