package dev.tidemark.home.consensus.ratis;

import dev.tidemark.home.consensus.MemberId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member connected to the other members. Ratis connects only to campaign, and the first connection of a process
 * takes so long that a second follower campaigns meanwhile. The replies also show which connections work. Confined to the
 * loop.
 */
final class VoteConnections {
    /** The term of a vote request that only opens the connection. {@link GuardedRpcType} answers it. */
    static final long PROBE_TERM = -1;

    private static final Logger LOG = LoggerFactory.getLogger(VoteConnections.class);
    private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    private final RaftServer.Division division;
    private final Set<RaftPeerId> probedMembers = ConcurrentHashMap.newKeySet();
    private final Consumer<RaftPeerId> replyListener;
    private long nextProbeNanos = System.nanoTime();

    VoteConnections(RaftServer.Division division, Consumer<RaftPeerId> replyListener) {
        this.replyListener = replyListener;
        this.division = division;
    }

    /** Sends {@code request} to its addressee. Blocks. */
    static RequestVoteReplyProto requestVote(GrpcServices services, RequestVoteRequestProto request)
            throws IOException {
        try {
            return services.requestVote(request);
        } catch (StatusRuntimeException e) {
            // gRPC would otherwise delay its next connection attempt by up to two minutes.
            RaftPeerId voter = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
            services.handleException(voter, e, e.getStatus().getCode() == Status.Code.UNAVAILABLE);
            throw e;
        }
    }

    /** Probes each member for whose node name {@code isResponsive} holds, if a probe is due. */
    void maybeProbeMembers(Predicate<String> isResponsive) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextProbeNanos < 0) {
            return;
        }
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        List<RaftPeerId> members = division.getRaftConf().getAllPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(division.getId())
                        && isResponsive.test(MemberId.parseId(id.toString()).node()))
                .toList();
        for (RaftPeerId member : members) {
            if (probedMembers.add(member)) {
                Thread.startVirtualThread(() -> {
                    probeMember(member);
                    probedMembers.remove(member);
                });
            }
        }
    }

    private void probeMember(RaftPeerId member) {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(division.getId().toByteString())
                        .setReplyId(member.toByteString()))
                .setCandidateTerm(PROBE_TERM)
                .setPreVote(true)
                .build();
        try {
            var _ = requestVote(GuardedRpcType.getServices(division.getRaftServer()), request);
            replyListener.accept(member);
        } catch (IOException | RuntimeException e) {
            // Either server may be closing.
            LOG.debug("cannot connect to member {}: {}", member, e.toString());
        }
    }
}
