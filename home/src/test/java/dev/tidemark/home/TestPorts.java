package dev.tidemark.home;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Loopback TCP ports for servers that bind late, or again after a restart. An ephemeral port that is released until then
 * can be assigned to another socket, so these are below the ephemeral range and the port blocks of local clusters.
 */
public final class TestPorts {
    private static final int FIRST_PORT = 2_048;
    private static final int END_PORT = 9_000;

    /** The UDP port of the same number excludes other test processes until this one exits. */
    private static final List<DatagramSocket> LOCKS = new ArrayList<>();

    private static int nextPort = FIRST_PORT;

    private TestPorts() {}

    public static synchronized int reservePort() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        while (nextPort < END_PORT) {
            int port = nextPort++;
            try {
                LOCKS.add(new DatagramSocket(port, loopback));
                new ServerSocket(port, 1, loopback).close();
                return port;
            } catch (BindException _) {
                // Another process has the port.
            }
        }
        throw new BindException("no free port from " + FIRST_PORT + " to " + (END_PORT - 1));
    }
}
