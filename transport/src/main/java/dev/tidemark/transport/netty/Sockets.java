package dev.tidemark.transport.netty;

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
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Selects Netty's epoll transport where it is available, and NIO elsewhere. */
public final class Sockets {
    private static final long MAX_KERNEL_UNSENT_BYTES = 128 << 10;

    static {
        // By default Netty records a stack trace for one buffer in 128, which takes 2% of a gateway's CPU time.
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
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
        try {
            if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
                EpollTcpInfo info = socket.tcpInfo();
                return (info.sndCwnd() - info.unacked() + info.sacked()) * info.sndMss();
            }
        } catch (ChannelException _) {
            // The socket has closed, which its own thread handles.
        }
        return defaultBytes;
    }

    /** Keeps a connection's backlog in the process, where it can be measured, instead of in the socket buffer. */
    static void limitKernelBacklog(Channel channel) {
        if (channel instanceof EpollSocketChannel) {
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_KERNEL_UNSENT_BYTES);
        }
    }
}
