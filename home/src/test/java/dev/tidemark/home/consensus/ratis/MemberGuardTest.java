package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.config.Settings;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberAckMarker;
import dev.tidemark.home.consensus.VoteLowerBounds;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberGuardTest {
    private static final RaftGroupId GROUP_ID = RaftGroupId.randomId();
    private static final VoteLowerBounds FLOORS = new VoteLowerBounds(5, new LogPosition(4, 100));

    private CompletableFuture<Boolean> syncResult = CompletableFuture.completedFuture(true);
    private final PreVoteTracker preVotes = new PreVoteTracker(() -> Duration.ofHours(1));
    private final MemberGuard guard = new MemberGuard(
            RaftPeerId.valueOf("log0_new"),
            GROUP_ID,
            new MemberAckMarker(Settings.DEFAULTS),
            _ -> syncResult,
            () -> LogPosition.NONE,
            preVotes);
    private final List<AppendEntriesRequestProto> forwardedRequests = new ArrayList<>();
    private final List<CompletableFuture<AppendEntriesReplyProto>> serverReplies = new ArrayList<>();
    private final RaftServer server = (RaftServer) Proxy.newProxyInstance(
            RaftServer.class.getClassLoader(), new Class<?>[] {RaftServer.class}, (_, _, arguments) -> {
                forwardedRequests.add((AppendEntriesRequestProto) arguments[0]);
                serverReplies.add(new CompletableFuture<>());
                return serverReplies.getLast();
            });

    @Test
    void passesNothingBeforeRecovery() {
        assertThatThrownBy(() -> guard.checkCandidate(createVote(9, 9, 999))).hasMessageContaining("is recovering");
        assertThatThrownBy(() -> guard.appendEntries(server, createAppend("log0_new", 9)))
                .hasMessageContaining("is recovering");
    }

    @Test
    void votesOnlyAboveBothFloors() throws IOException {
        guard.admitMember(FLOORS);
        assertThatThrownBy(() -> guard.checkCandidate(createVote(5, 4, 100))).hasMessageContaining("may have promised");
        assertThatThrownBy(() -> guard.checkCandidate(createVote(6, 4, 99))).hasMessageContaining("may have promised");
        assertThatThrownBy(() -> guard.checkCandidate(createVote(6, 3, 999))).hasMessageContaining("may have promised");
        guard.checkCandidate(createVote(6, 4, 100));
    }

    @Test
    void tellsALeaderBelowTheTermFloorToStepDown() throws IOException {
        guard.admitMember(FLOORS);
        AppendEntriesReplyProto reply =
                guard.appendEntries(server, createAppend("log0_new", 4)).join();

        assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.NOT_LEADER);
        assertThat(reply.getTerm()).isEqualTo(5);
        assertThat(forwardedRequests).isEmpty();
    }

    @Test
    void neverAnswersForThePreviousMemberId() {
        guard.admitMember(VoteLowerBounds.NONE);
        assertThatThrownBy(() -> guard.appendEntries(server, createAppend("log0_old", 9)))
                .hasMessageContaining("request for log0_old");
    }

    @Test
    void acknowledgesAResentEntryOnlyAfterTheFirstCopyIsSynced() throws IOException {
        guard.admitMember(FLOORS);
        var _ = guard.appendEntries(server, createAppend("log0_new", 5));
        CompletableFuture<AppendEntriesReplyProto> resent = guard.appendEntries(server, createAppend("log0_new", 5));

        serverReplies.get(1).complete(AppendEntriesReplyProto.getDefaultInstance());
        assertThat(resent).isNotDone();
        serverReplies.get(0).complete(AppendEntriesReplyProto.getDefaultInstance());
        assertThat(resent).isCompleted();
    }

    @ParameterizedTest
    @CsvSource({"true, SUCCESS", "false, NOT_LEADER"})
    void awaitsTheSyncOfAnAppendThatRatisHasCompleted(
            boolean synced, AppendEntriesReplyProto.AppendResult expectedResult) throws IOException {
        guard.admitMember(FLOORS);
        syncResult = new CompletableFuture<>();
        CompletableFuture<AppendEntriesReplyProto> reply = guard.appendEntries(server, createAppend("log0_new", 5));
        serverReplies.getFirst().complete(AppendEntriesReplyProto.getDefaultInstance());
        assertThat(reply).isNotDone();
        syncResult.complete(synced);
        assertThat(reply.join().getResult()).isEqualTo(expectedResult);
    }

    @Test
    void commitsNothingOnARequestWithoutAPreviousEntry() throws IOException {
        guard.admitMember(FLOORS);
        var _ = guard.appendEntries(server, createAppend("log0_new", 5));
        assertThat(forwardedRequests.getFirst().getLeaderCommit()).isEqualTo(-1);
    }

    @Test
    void discardsThePreVoteRepliesOnlyWhileAPreferredCandidateCampaigns() throws IOException {
        guard.admitMember(FLOORS);
        RequestVoteRequestProto preVote =
                createVote(6, 4, 100).toBuilder().setPreVote(true).build();
        preVotes.recordGrant(false, System.nanoTime());
        guard.checkVoteReply(preVote);

        preVotes.recordGrant(true, System.nanoTime());
        assertThatThrownBy(() -> guard.checkVoteReply(preVote)).hasMessageContaining("yields");
        guard.checkVoteReply(createVote(6, 4, 100));

        var _ = guard.appendEntries(server, createAppend("log0_new", 5));
        guard.checkVoteReply(preVote);
    }

    @Test
    void stopsYieldingToACandidateThatNeverWinsUntilTheNextElection() throws IOException {
        guard.admitMember(FLOORS);
        RequestVoteRequestProto preVote =
                createVote(6, 4, 100).toBuilder().setPreVote(true).build();
        preVotes.recordGrant(true, System.nanoTime() - Duration.ofHours(4).toNanos());
        preVotes.recordGrant(true, System.nanoTime());
        guard.checkVoteReply(preVote);

        guard.checkCandidate(createVote(6, 4, 100));
        preVotes.recordGrant(true, System.nanoTime());
        assertThatThrownBy(() -> guard.checkVoteReply(preVote)).hasMessageContaining("yields");
    }

    @Test
    void yieldsToTheRetryOfAPreferredCandidate() {
        preVotes.recordGrant(true, System.nanoTime() - Duration.ofHours(2).toNanos());
        preVotes.recordGrant(true, System.nanoTime());

        assertThat(preVotes.isYielding(System.nanoTime())).isTrue();
    }

    private static RequestVoteRequestProto createVote(long term, long lastTerm, long lastIndex) {
        return RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.valueOf(lastTerm, lastIndex).toProto())
                .build();
    }

    private static AppendEntriesRequestProto createAppend(String recipient, long term) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setReplyId(RaftPeerId.valueOf(recipient).toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID)))
                .setLeaderTerm(term)
                .setLeaderCommit(50)
                .addEntries(LogEntryProto.newBuilder().setTerm(term))
                .build();
    }
}
