package dev.tidemark.home.consensus.ratis;

import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberAckMarker;
import dev.tidemark.home.consensus.VoteLowerBounds;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Filters one member's Raft traffic: none passes before recovery, and afterwards only what the {@link VoteLowerBounds} allow.
 * Thread-safe.
 */
final class MemberGuard {
    /** A leader's commit index, and when it arrived. */
    record LeaderCommit(long index, long receivedNanos) {}

    private final RaftPeerId peerId;
    private final RaftGroupId groupId;
    private final MemberAckMarker ackMarker;
    private final Function<LogPosition, CompletableFuture<Boolean>> syncWaiter;
    private final Supplier<LogPosition> appliedPosition;
    private final PreVoteTracker preVotes;
    private volatile @Nullable VoteLowerBounds floors;
    private volatile boolean blocked;
    private volatile @Nullable String historyConflict;
    private volatile long contactNanos = System.nanoTime();
    private volatile @Nullable LeaderCommit leaderCommit;
    private volatile CompletableFuture<?> previousAppends = CompletableFuture.completedFuture(null);

    /** For {@code syncWaiter}, see {@link LogSync#awaitSynced}. */
    MemberGuard(
            RaftPeerId peerId,
            RaftGroupId groupId,
            MemberAckMarker ackMarker,
            Function<LogPosition, CompletableFuture<Boolean>> syncWaiter,
            Supplier<LogPosition> appliedPosition,
            PreVoteTracker preVotes) {
        this.preVotes = preVotes;
        this.appliedPosition = appliedPosition;
        this.syncWaiter = syncWaiter;
        this.ackMarker = ackMarker;
        this.peerId = peerId;
        this.groupId = groupId;
    }

    /** A further call may lower the log floor, but not the term floor. */
    synchronized void admitMember(VoteLowerBounds newBounds) {
        VoteLowerBounds current = floors;
        floors = current == null ? newBounds : newBounds.raiseTo(current.term(), LogPosition.NONE);
    }

    /** Passes no further traffic. Ratis closes its log before its port. */
    void blockTraffic() {
        blocked = true;
    }

    /** Passes no further traffic, because this member holds another history than its leader. */
    void excludeFromGroup(String conflict) {
        historyConflict = conflict;
        blockTraffic();
    }

    Optional<String> findHistoryConflict() {
        return Optional.ofNullable(historyConflict);
    }

    @Nullable
    VoteLowerBounds getVoteLowerBounds() {
        return blocked ? null : floors;
    }

    /** Returns when this member last received from a leader or granted a vote. */
    long getContactNanos() {
        return contactNanos;
    }

    @Nullable
    LeaderCommit getLeaderCommit() {
        return leaderCommit;
    }

    /** Returns whether a leader has sent to this member, but nothing for {@code timeout}. */
    boolean isLeaderSilent(Duration timeout) {
        LeaderCommit lastCommit = leaderCommit;
        return lastCommit != null && System.nanoTime() - lastCommit.receivedNanos() >= timeout.toNanos();
    }

    /** Checks a vote request that this member receives or sends. */
    void checkCandidate(RequestVoteRequestProto request) throws IOException {
        VoteLowerBounds current = requireVoteLowerBounds();
        LogPosition log = new LogPosition(
                request.getCandidateLastEntry().getTerm(),
                request.getCandidateLastEntry().getIndex());
        if (request.getPreVote() ? !current.allowsPreVote(log) : !current.allowsVote(request.getCandidateTerm(), log)) {
            throw new ServerNotReadyException(peerId + " may have promised " + current + " before its restart; the"
                    + " candidate has term " + request.getCandidateTerm() + " and log " + log);
        }
        if (!request.getPreVote()) {
            ackMarker.recordAcknowledgement(request.getCandidateTerm(), LogPosition.NONE);
            preVotes.recordElection();
        }
    }

    /** Ratis ignores the recipient, so a leader would count a new member's replies for the id that it replaces. */
    VoteLowerBounds checkRecipient(RaftRpcRequestProto request) throws IOException {
        if (!request.getReplyId().equals(peerId.toByteString())
                || !request.getRaftGroupId().getId().equals(groupId.toByteString())) {
            throw new ServerNotReadyException(
                    peerId + " received a request for " + request.getReplyId().toStringUtf8());
        }
        return requireVoteLowerBounds();
    }

    void checkInstallSnapshot(InstallSnapshotRequestProto request) throws IOException {
        if (!checkRecipient(request.getServerRequest()).allowsLeader(request.getLeaderTerm())) {
            throw new ServerNotReadyException(peerId + " knows a term after " + request.getLeaderTerm());
        }
    }

    /**
     * Shares a monitor with {@link #appendEntries}: Ratis checks a leader's term and appends its entries in two steps,
     * and a vote between them would not account for entries that are then acknowledged.
     */
    synchronized RequestVoteReplyProto requestVote(RaftServer server, RequestVoteRequestProto request)
            throws IOException {
        VoteLowerBounds current = checkRecipient(request.getServerRequest());
        checkCandidate(request);
        RaftServer.Division division = server.getDivision(groupId);
        LeaderCommit lastCommit = leaderCommit;
        boolean hasLeader = lastCommit != null
                && System.nanoTime() - lastCommit.receivedNanos()
                        < division.properties().minRpcTimeout().toLong(TimeUnit.NANOSECONDS);
        RequestVoteReplyProto reply = hasLeader
                ? null
                : UnknownCandidateVote.tryGrantVote(division, request).orElse(null);
        if (reply == null) {
            reply = server.requestVote(request);
        } else if (!request.getPreVote()) {
            floors = current.raiseTo(request.getCandidateTerm(), LogPosition.NONE);
        }
        if (reply.getServerReply().getSuccess()) {
            contactNanos = System.nanoTime();
            if (request.getPreVote()) {
                preVotes.recordGrant(isPreferredCandidate(division, request), contactNanos);
            }
        }
        // A candidate ignores a voter that reports an empty log, as it may have lost entries. The log floor covers
        // those.
        return current.log().equals(LogPosition.NONE)
                ? reply
                : reply.toBuilder().clearLastEntry().build();
    }

    /** The candidate of a granted pre-vote has at least the log of this member. Between equal logs, the lower id is preferred. */
    private boolean isPreferredCandidate(RaftServer.Division division, RequestVoteRequestProto request) {
        return UnknownCandidateVote.isBehind(division, TermIndex.valueOf(request.getCandidateLastEntry()))
                || request.getServerRequest().getRequestorId().toStringUtf8().compareTo(peerId.toString()) < 0;
    }

    /** Checks the reply to a vote request that this member has sent. */
    void checkVoteReply(RequestVoteRequestProto request) throws IOException {
        if (request.getPreVote() && preVotes.isYielding(System.nanoTime())) {
            throw new IOException(peerId + " yields to a simultaneous candidate");
        }
    }

    synchronized CompletableFuture<AppendEntriesReplyProto> appendEntries(
            RaftServer server, AppendEntriesRequestProto request) throws IOException {
        VoteLowerBounds current = checkRecipient(request.getServerRequest());
        if (!current.allowsLeader(request.getLeaderTerm())) {
            return CompletableFuture.completedFuture(buildStaleLeaderReply(request, current.term()));
        }
        checkHistory(request);
        contactNanos = System.nanoTime();
        preVotes.recordElection();
        recordLeaderCommit(request);
        ackMarker.recordAcknowledgement(request.getLeaderTerm(), LogPosition.NONE);
        // Without a previous entry, Ratis would commit a local entry that it has not matched against the leader's.
        CompletableFuture<AppendEntriesReplyProto> reply = server.appendEntriesAsync(
                request.hasPreviousLog()
                        ? request
                        : request.toBuilder()
                                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                                .build());
        if (request.getEntriesCount() == 0) {
            return reply;
        }
        // Ratis acknowledges a resent entry at once, although the first copy may not be synced yet.
        CompletableFuture<AppendEntriesReplyProto> syncedReply = previousAppends
                .thenCompose(_ -> reply)
                .thenCompose(result -> result.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                        ? acknowledgeAfterSync(request, result)
                        : CompletableFuture.completedFuture(result));
        previousAppends = syncedReply;
        return syncedReply;
    }

    /** In one history, no entry up to a committed one has a later term; see {@link LogStorage#skipAbandonedTerms}. */
    private void checkHistory(AppendEntriesRequestProto request) throws IOException {
        LogPosition applied = appliedPosition.get();
        TermIndexProto previous = request.getPreviousLog();
        Stream<LogPosition> positions = Stream.concat(
                Stream.of(new LogPosition(previous.getTerm(), previous.getIndex())),
                request.getEntriesList().stream().map(entry -> new LogPosition(entry.getTerm(), entry.getIndex())));
        Optional<LogPosition> conflicting = positions
                .filter(position -> position.index() <= applied.index() && position.term() > applied.term())
                .findFirst();
        if (conflicting.isPresent()) {
            excludeFromGroup("it has applied " + applied + ", but the leader's log has " + conflicting.get());
            throw new ServerNotReadyException(peerId + " holds another history");
        }
    }

    private CompletableFuture<AppendEntriesReplyProto> acknowledgeAfterSync(
            AppendEntriesRequestProto request, AppendEntriesReplyProto acknowledgement) {
        LogEntryProto last = request.getEntries(request.getEntriesCount() - 1);
        LogPosition position = new LogPosition(last.getTerm(), last.getIndex());
        return syncWaiter.apply(position).thenApply(synced -> {
            if (!synced) {
                // Only the leader of a later term replaces an entry.
                return buildStaleLeaderReply(request, request.getLeaderTerm() + 1);
            }
            ackMarker.recordAcknowledgement(request.getLeaderTerm(), position);
            return acknowledgement;
        });
    }

    /** Returns whether an append has failed. Every later one fails too, so the server must be restarted. */
    boolean hasFailedAppend() {
        return previousAppends.isCompletedExceptionally();
    }

    /** The request's own commit index is capped at its last entry. A request may also have waited behind a backlog. */
    private void recordLeaderCommit(AppendEntriesRequestProto request) {
        LeaderCommit known = leaderCommit;
        long index = known == null ? RaftLog.INVALID_LOG_INDEX : known.index();
        for (CommitInfoProto member : request.getCommitInfosList()) {
            index = Math.max(index, member.getCommitIndex());
        }
        leaderCommit = new LeaderCommit(index, contactNanos);
    }

    private VoteLowerBounds requireVoteLowerBounds() throws IOException {
        VoteLowerBounds current = getVoteLowerBounds();
        if (current == null) {
            throw new ServerNotReadyException(peerId + " is recovering");
        }
        return current;
    }

    private AppendEntriesReplyProto buildStaleLeaderReply(AppendEntriesRequestProto request, long term) {
        RaftRpcRequestProto header = request.getServerRequest();
        return AppendEntriesReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(header.getRequestorId())
                        .setReplyId(header.getReplyId())
                        .setRaftGroupId(header.getRaftGroupId())
                        .setCallId(header.getCallId()))
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(term)
                .setMatchIndex(RaftLog.INVALID_LOG_INDEX)
                .setIsHearbeat(request.getEntriesCount() == 0)
                .build();
    }
}
