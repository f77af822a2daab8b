package dev.tidemark.transport.netty;

import dev.tidemark.transport.Lane;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Selects Netty's epoll transport where it is available, and NIO elsewhere. */
public final class Sockets {
    private static final long MAX_KERNEL_UNSENT_BYTES = 128 << 10;
    private static final int RECEIVE_WINDOW_BYTES = 4 << 20;

    /** The level and number of the option in Linux on x86-64 and AArch64. */
    private static final IntegerUnixChannelOption SO_RCVLOWAT = new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

    private static final byte[] RENO = "reno".getBytes(StandardCharsets.US_ASCII);
    static final RawUnixChannelOption TCP_CONGESTION = new RawUnixChannelOption("TCP_CONGESTION", 6, 13, RENO.length);

    static {
        // By default Netty records a stack trace for one buffer in 128, which takes 2% of a gateway's CPU time.
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
        if (!Epoll.isAvailable()) {
            LoggerFactory.getLogger(Sockets.class)
                    .warn(
                            "using NIO, which cannot tune TCP, because Netty's epoll transport is unavailable: {}",
                            String.valueOf(Epoll.unavailabilityCause()));
        }
    }

    private Sockets() {}

    /** Creates a group of daemon threads. */
    public static EventLoopGroup createEventLoopGroup(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(name, true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    public static Class<? extends ServerChannel> getServerChannelType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    public static Class<? extends Channel> getChannelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /** Returns the bytes that TCP's congestion window admits now, or {@code defaultBytes} if that is unknown. */
    static long readFreeWindowBytes(Channel channel, long defaultBytes) {
        EpollTcpInfo info = readTcpInfo(channel);
        return info == null ? defaultBytes : (info.sndCwnd() - info.unacked() + info.sacked()) * info.sndMss();
    }

    /** Returns TCP's smoothed round trip, or 0 if that is unknown. */
    static double readRoundTripSeconds(Channel channel) {
        EpollTcpInfo info = readTcpInfo(channel);
        return info == null ? 0 : info.rtt() / 1e6;
    }

    /** Returns the time since the kernel last received data on {@code channel}, unless the socket is closed or uses NIO. */
    public static Optional<Duration> readTimeSinceReceive(Channel channel) {
        return Optional.ofNullable(readTcpInfo(channel)).map(info -> Duration.ofMillis(info.lastDataRecv()));
    }

    /**
     * Lets the receive window grow as fast as data arrives. Linux enlarges the buffer to hold the low-water mark, and
     * keeps that size. SO_RCVBUF would end autotuning, and is often capped at 208 KB.
     */
    static void raiseReceiveWindow(Channel channel) {
        if (channel instanceof EpollSocketChannel) {
            channel.config().setOption(SO_RCVLOWAT, RECEIVE_WINDOW_BYTES);
            channel.config().setOption(SO_RCVLOWAT, 1);
        }
    }

    /**
     * Inside a region, selects Reno, which Linux allows every process by default. BBR sizes its window for the least round
     * trip, which is far below that of a busy host, and closes it to four packets every 10 s. The bulk lane keeps the host's
     * default, because under Reno it would fill the network's queues.
     */
    static void selectCongestionControl(Channel channel, Lane lane, boolean remote) {
        if (channel instanceof EpollSocketChannel && !remote && lane != Lane.BULK) {
            try {
                channel.config().setOption(TCP_CONGESTION, ByteBuffer.wrap(RENO));
            } catch (ChannelException _) {
                // net.ipv4.tcp_allowed_congestion_control excludes Reno, so the socket keeps the host's default.
            }
        }
    }

    private static @Nullable EpollTcpInfo readTcpInfo(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket && socket.isActive() ? socket.tcpInfo() : null;
        } catch (ChannelException _) {
            // The socket has closed, which its own thread handles.
            return null;
        }
    }

    /** Keeps a connection's backlog in the process, where it can be measured, instead of in the socket buffer. */
    static void limitKernelBacklog(Channel channel) {
        if (channel instanceof EpollSocketChannel) {
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_KERNEL_UNSENT_BYTES);
        }
    }
}
