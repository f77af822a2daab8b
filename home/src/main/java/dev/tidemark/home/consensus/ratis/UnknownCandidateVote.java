package dev.tidemark.home.consensus.ratis;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;

/**
 * Votes for a candidate that is not in this member's configuration. Raft needs that vote from a member that has missed a
 * membership change, but Ratis refuses it.
 */
final class UnknownCandidateVote {
    private UnknownCandidateVote() {}

    /**
     * Returns the granted vote, or empty if Ratis must decide. Ratis adopts the candidate's term without recording the vote,
     * so the caller must exclude appends during the call, and further votes in that term afterwards.
     */
    static Optional<RequestVoteReplyProto> tryGrantVote(RaftServer.Division division, RequestVoteRequestProto request)
            throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        synchronized (division) {
            if (division.getRaftConf().getPeer(RaftPeerId.valueOf(header.getRequestorId())) != null
                    || !division.getInfo().getLifeCycleState().isRunning()
                    || division.getInfo().isLeader()
                    || !isBehind(division, TermIndex.valueOf(request.getCandidateLastEntry()))) {
                return Optional.empty();
            }
            if (!request.getPreVote()) {
                if (request.getCandidateTerm() <= division.getInfo().getCurrentTerm()) {
                    return Optional.empty();
                }
                adoptTerm(division, request.getCandidateTerm(), "vote for an unknown candidate");
            }
            return Optional.of(RequestVoteReplyProto.newBuilder()
                    .setServerReply(RaftRpcReplyProto.newBuilder()
                            .setRequestorId(header.getRequestorId())
                            .setReplyId(header.getReplyId())
                            .setRaftGroupId(header.getRaftGroupId())
                            .setSuccess(true))
                    .setTerm(division.getInfo().getCurrentTerm())
                    .build());
        }
    }

    /** Returns whether {@code candidateLog} is longer than this member's. Only then can it hold a configuration that this member lacks. */
    static boolean isBehind(RaftServer.Division division, TermIndex candidateLog) {
        return Optional.ofNullable(division.getRaftLog().getLastEntryTermIndex())
                .or(() -> Optional.ofNullable(division.getStateMachine().getLatestSnapshot())
                        .map(SnapshotInfo::getTermIndex))
                .map(ownLog -> ownLog.compareTo(candidateLog) < 0)
                .orElse(true);
    }

    /** The caller must hold the monitor of {@code division}. */
    static void adoptTerm(RaftServer.Division division, long term, String reason) throws IOException {
        try {
            Method method = division.getClass()
                    .getDeclaredMethod("changeToFollowerAndPersistMetadata", long.class, boolean.class, Object.class);
            method.setAccessible(true);
            method.invoke(division, term, false, reason);
        } catch (InvocationTargetException e) {
            throw new IOException("cannot adopt term " + term + ": " + e.getCause(), e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(
                    "cannot call RaftServerImpl.changeToFollowerAndPersistMetadata in this version of Ratis", e);
        }
    }
}
