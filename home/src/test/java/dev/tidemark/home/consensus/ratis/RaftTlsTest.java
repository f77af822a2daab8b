package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.consensus.member.LogCluster;
import dev.tidemark.transport.tls.CertificateAuthority;
import dev.tidemark.transport.tls.NodeCertificate;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContextBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftTlsTest {
    @TempDir
    Path directory;

    @Test
    void replicatesOverTlsAndRefusesEveryOtherSender() throws IOException {
        Settings settings = issueCertificates("cluster");
        NodeCertificate member =
                NodeCertificate.loadCertificate(settings, "log1").orElseThrow();
        NodeCertificate gateway =
                NodeCertificate.loadCertificate(settings, "gateway").orElseThrow();
        NodeCertificate foreign = NodeCertificate.loadCertificate(issueCertificates("foreign"), "log1")
                .orElseThrow();
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.settings.putAll(settings.values());
            cluster.startAll();
            cluster.writeValues(100, 1024);
            int port = cluster.getNode("log0").context().node().raftPort();

            // The control case: this request reaches Ratis, which does not know its group.
            assertThat(requestVote(createChannel(port, member, member)).getCode())
                    .isNotIn(Status.Code.UNAVAILABLE, Status.Code.PERMISSION_DENIED, Status.Code.DEADLINE_EXCEEDED);
            assertThat(requestVote(createChannel(port, member, gateway)).getDescription())
                    .isEqualTo("the certificate of node [gateway] is not valid for [log1_0]");
            assertThat(requestVote(createChannel(port, member, foreign)).getCode())
                    .isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(requestVote(createChannel(port, member, null)).getCode()).isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(requestVote(NettyChannelBuilder.forAddress("127.0.0.1", port)
                                    .usePlaintext()
                                    .build())
                            .getCode())
                    .isEqualTo(Status.Code.UNAVAILABLE);
            cluster.assertConverged();

            Membership membership = cluster.getNode("log0").context().membership();
            Topology topology = membership.getTopology();
            Topology reduced = topology.withNodes(List.of(topology.getNode("log0"), topology.getNode("log2")))
                    .withRemovedNodes(List.of("log1"));
            membership.offerSnapshot(new Membership.Snapshot(
                    membership.getSnapshot().seqNo() + 1,
                    membership.getSnapshot().history(),
                    reduced));
            assertThat(requestVote(createChannel(port, member, member)).getDescription())
                    .isEqualTo("the certificate of node [log1] is not valid since its removal");
        }
    }

    private Settings issueCertificates(String name) throws IOException {
        SecurityDirectory files = new SecurityDirectory(directory.resolve(name));
        CertificateAuthority authority = CertificateAuthority.openAuthority(files, "cluster");
        for (String node : List.of("log0", "log1", "log2", "gateway")) {
            authority.issueCertificate(node, List.of("127.0.0.1"), Duration.ofDays(1));
        }
        return new Settings(Map.of("security.directory", files.root().toString()));
    }

    private static ManagedChannel createChannel(int port, NodeCertificate trusted, NodeCertificate presented)
            throws IOException {
        SslContextBuilder tls = GrpcSslContexts.forClient().trustManager(trusted.authorities());
        if (presented != null) {
            tls.keyManager(presented.privateKey(), presented.certificate());
        }
        return NettyChannelBuilder.forAddress("127.0.0.1", port)
                .sslContext(tls.build())
                .build();
    }

    /** Sends a request in the name of log1, and closes {@code channel}. */
    private static Status requestVote(ManagedChannel channel) {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder().setRequestorId(ByteString.copyFromUtf8("log1_0")))
                .build();
        try {
            var _ = RaftServerProtocolServiceGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(30, TimeUnit.SECONDS)
                    .requestVote(request);
            return Status.OK;
        } catch (StatusRuntimeException e) {
            return e.getStatus();
        } finally {
            channel.shutdownNow();
        }
    }
}
