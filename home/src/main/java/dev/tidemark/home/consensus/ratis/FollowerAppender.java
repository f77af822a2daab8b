package dev.tidemark.home.consensus.ratis;

import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's sender to one follower: Ratis's, with the corrections below. */
public final class FollowerAppender extends GrpcLogAppender {
    /** Observes the appenders of one member, on their threads. */
    interface Observer {
        void onStarted(FollowerAppender appender);

        void onStopped(FollowerAppender appender);

        /** {@code appender} has ended with an exception, and nothing replaces it in this term or admission. */
        void onFailed(FollowerAppender appender);

        void onUnreadableEntry(RaftLogIOException failure);

        /** Returns whether the leader must send nothing more in its term. */
        boolean isTermAbandoned();

        /** A request is about to reveal the commit index. */
        void onRequestCreated();
    }

    private static final Logger LOG = LoggerFactory.getLogger(FollowerAppender.class);

    /** Ratis loses a signal that arrives just before the wait, which would delay an entry to the next heartbeat. */
    private static final long MAX_WAIT_MILLIS = 10;

    /** Under load the next entry carries the commit index sooner than this, which halves the number of requests. */
    private static final long COMMIT_NOTIFICATION_DELAY_NANOS =
            Duration.ofMillis(10).toNanos();

    /**
     * Ratis fills a request up to the size of the largest entry, and sends no heartbeat while one waits for the link. A
     * follower with a backlog would then seem dead to its leader, and its leader to it (journal/log-catch-up.md).
     */
    private static final int MAX_REQUEST_BYTES = 512 << 10;

    private final AppendWindow window;
    private final Observer observer;
    private long sentCommitIndex = -1;
    private long sentEntriesNanos = System.nanoTime();

    FollowerAppender(
            RaftServer.Division server,
            LeaderState state,
            FollowerInfo follower,
            AppendWindow window,
            Observer observer) {
        super(server, state, follower);
        this.window = window;
        this.observer = observer;
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return GuardedRpcType.getServices(getServer().getRaftServer());
    }

    /**
     * Throws no exception, because Ratis's restart of an appender is broken. It admits a joining follower at once, without
     * an appender. A member gets a new one, whose acknowledgements count toward no commit.
     */
    @Override
    public void run() {
        observer.onStarted(this);
        try {
            super.run();
        } catch (IOException | RuntimeException e) {
            if (isRunning()) {
                observer.onFailed(this);
                LOG.warn("cannot send the log to member {}", getFollowerId(), e);
            }
        } finally {
            observer.onStopped(this);
        }
    }

    /**
     * Makes the leader abort the admission of this follower if it has timed out. Ratis checks that only after an append to
     * the follower, or while the log is idle, so a dead one would block every later membership change.
     */
    void checkAdmissionTimeout() {
        if (isFollowerJoining()) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    boolean isFollowerJoining() {
        return getLeaderState().isFollowerBootstrapping(getFollower());
    }

    /** See {@link AppendWindow#pollAnswered}. */
    boolean pollAnswered() {
        return window.pollAnswered();
    }

    @Override
    public long getWaitTimeMs() {
        return observer.isTermAbandoned() || window.isFull(System.nanoTime())
                ? MAX_WAIT_MILLIS
                : Math.min(super.getWaitTimeMs(), MAX_WAIT_MILLIS);
    }

    /**
     * Ratis signals after every reply and commit too. Whatever else is due is found within {@link #MAX_WAIT_MILLIS}.
     */
    @Override
    public void notifyLogAppender() {
        if (!isRunning() || shouldSendAppendEntries()) {
            super.notifyLogAppender();
        }
    }

    /** Ratis never lowers a match index, so it would not repair a follower that returned with a shorter log. */
    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        window.startProbing();
        if (replyNextIndex <= getFollower().getMatchIndex()) {
            // This is the only setter that lowers the match index. It also disables Ratis's check of the next request.
            getFollower().setSnapshotIndex(replyNextIndex - 1);
        }
        return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }

    /**
     * Asks for a snapshot that includes the first entry of the log. One that ends just before it would be reported as
     * installed forever, while the leader lacks the term of that previous entry.
     */
    @Override
    public @Nullable TermIndex shouldNotifyToInstallSnapshot() {
        TermIndex first = super.shouldNotifyToInstallSnapshot();
        return first == null || first.getIndex() == 0
                ? first
                : TermIndex.valueOf(first.getTerm(), first.getIndex() + 1);
    }

    /** Also sends a new commit index when no entry has carried it, so that followers do not wait for a heartbeat. */
    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        boolean windowFull = window.isFull(System.nanoTime());
        if (observer.isTermAbandoned() || (windowFull && getHeartbeatWaitTimeMs() > 0)) {
            return null;
        }
        AppendEntriesRequestProto request;
        try {
            request = super.newAppendEntriesRequest(callId, heartbeat || windowFull);
        } catch (RaftLogIOException e) {
            // The read also fails when it races with a purge or with the appender's shutdown.
            if (isRunning() && getFollower().getNextIndex() >= getRaftLog().getStartIndex()) {
                observer.onUnreadableEntry(e);
            }
            throw e;
        }
        if (request != null && request.getEntriesCount() > 0) {
            sentEntriesNanos = System.nanoTime();
        } else if (request == null
                && System.nanoTime() - sentEntriesNanos >= COMMIT_NOTIFICATION_DELAY_NANOS
                && !hasPendingDataRequests()
                && !hasAppendEntries()
                && getRaftLog().getLastCommittedIndex() > sentCommitIndex) {
            sentCommitIndex = getRaftLog().getLastCommittedIndex();
            request = super.newAppendEntriesRequest(callId, true);
        }
        if (request == null || !isConsecutive(request, getFollower().getNextIndex())) {
            return null;
        }
        if (request.getEntriesCount() > 0) {
            window.recordRequest(callId, sentEntriesNanos);
        }
        observer.onRequestCreated();
        return limitSize(request, window.isProbing() ? 0 : MAX_REQUEST_BYTES);
    }

    /** Keeps the first entry, and the following ones that fit in {@code maxBytes}. */
    static AppendEntriesRequestProto limitSize(AppendEntriesRequestProto request, int maxBytes) {
        long byteCount = 0;
        for (int count = 0; count < request.getEntriesCount(); count++) {
            byteCount += request.getEntries(count).getSerializedSize();
            if (count > 0 && byteCount > maxBytes) {
                // The follower must not commit an entry of its own that this request does not compare.
                return request.toBuilder()
                        .clearEntries()
                        .addAllEntries(request.getEntriesList().subList(0, count))
                        .setLeaderCommit(Math.min(
                                request.getLeaderCommit(),
                                request.getEntries(count - 1).getIndex()))
                        .build();
            }
        }
        return request;
    }

    /**
     * Returns whether the entries of {@code request} start after its previous entry, and at {@code nextIndex}. A reply can
     * change the next index while Ratis builds a request. The follower or this appender would fail on such a request, so
     * the next round builds another.
     */
    static boolean isConsecutive(AppendEntriesRequestProto request, long nextIndex) {
        long previousIndex = request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1;
        return request.getEntriesCount() == 0
                || (request.getEntries(0).getIndex() == nextIndex && previousIndex + 1 == nextIndex);
    }
}
