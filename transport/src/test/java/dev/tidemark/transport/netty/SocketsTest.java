package dev.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.transport.Lane;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class SocketsTest {
    @Test
    void replacesTheDefaultCongestionControl() throws IOException {
        assumeTrue(Epoll.isAvailable());
        EpollSocketChannel channel = new EpollSocketChannel();
        try {
            Sockets.selectCongestionControl(channel, Lane.REQUEST, false);

            assertThat(StandardCharsets.US_ASCII
                            .decode(channel.config().getOption(Sockets.TCP_CONGESTION))
                            .toString())
                    .isEqualTo("reno");
        } finally {
            channel.fd().close();
        }
    }
}
