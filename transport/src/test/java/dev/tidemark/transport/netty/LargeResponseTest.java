package dev.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargeResponseTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Address SERVER = new Address("b", Role.RELAY);
    private static final CompletableFuture<Void> DECODING_STARTED = new CompletableFuture<>();
    private static final CompletableFuture<Void> DECODING_RELEASED = new CompletableFuture<>();

    record SizedRequest(int byteCount) implements Request<SlowResponse> {
        @Override
        public Class<SlowResponse> getResponseType() {
            return SlowResponse.class;
        }
    }

    /** The construction blocks if the first byte is set. */
    record SlowResponse(byte[] bytes) {
        SlowResponse {
            if (bytes[0] != 0) {
                DECODING_STARTED.complete(null);
                DECODING_RELEASED.join();
            }
        }
    }

    @Test
    void completesOtherCallsWhileALargeResponseIsDecoded() throws IOException {
        Topology topology;
        try (ServerSocket a = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ServerSocket b = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            topology = new Topology("home", List.of(createNode("a", a), createNode("b", b)));
        }
        try (NettyTransport server = startTransport(topology, 1);
                NettyTransport client = startTransport(topology, 0)) {
            server.getEndpoint(Role.RELAY).onRequest(SizedRequest.class, Runnable::run, (_, request) -> {
                SlowResponse response = new SlowResponse(new byte[request.byteCount()]);
                response.bytes()[0] = (byte) (request.byteCount() > 1 ? 1 : 0);
                return CompletableFuture.completedFuture(response);
            });
            Endpoint endpoint = client.getEndpoint(Role.RELAY);
            var large =
                    endpoint.call(SERVER, Lane.REQUEST, new SizedRequest(LargeResponseDecoder.MIN_BODY_BYTES), TIMEOUT);
            try {
                assertThat(DECODING_STARTED).succeedsWithin(TIMEOUT);
                assertThat(endpoint.call(SERVER, Lane.REQUEST, new SizedRequest(1), TIMEOUT))
                        .succeedsWithin(TIMEOUT);
            } finally {
                DECODING_RELEASED.complete(null);
            }
            assertThat(large).succeedsWithin(TIMEOUT);
        }
    }

    private static NodeSpec createNode(String name, ServerSocket socket) {
        return new NodeSpec(name, "home", List.of(Role.RELAY), "127.0.0.1", socket.getLocalPort(), 0, 0, Map.of());
    }

    private static NettyTransport startTransport(Topology topology, int nodeIndex) {
        return NettyTransport.start(
                new NettyTransport.Identity("cluster", topology.nodes().get(nodeIndex)),
                new Membership(topology),
                Settings.DEFAULTS,
                new SimpleMeterRegistry());
    }
}
