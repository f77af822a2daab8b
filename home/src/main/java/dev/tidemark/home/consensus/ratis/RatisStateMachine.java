package dev.tidemark.home.consensus.ratis;

import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.StateMachineDriver;
import dev.tidemark.home.consensus.TermAppends;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** Adapts Ratis's callbacks, for one run of its server, to the {@link StateMachineDriver}. */
final class RatisStateMachine extends BaseStateMachine {
    /** The events that the adapter cannot handle itself. Called on Ratis's threads, with its locks held. */
    interface Listener {
        /** The entry at {@code position} is about to be applied. */
        void onEntryCommitted(LogPosition position);

        void onConfigurationApplied(LogEntryProto entry);

        /**
         * The leader has purged its log through {@code purgedIndex}. The future fails if the copy does. On success the server
         * is restarted, so it never completes.
         */
        CompletableFuture<TermIndex> onCheckpointNeeded(String leaderNode, long purgedIndex);

        /** The log is about to sync its open segment. An exception fails that sync. */
        void onSyncStarting() throws IOException;

        void onFailure(String reason);
    }

    /** Carries an append to {@link #preAppendTransaction}. */
    record AppendMessage(TermAppends.Append append) implements Message {
        @Override
        public ByteString getContent() {
            return UnsafeByteOperations.unsafeWrap(append.payload());
        }
    }

    private static final byte[] NO_PAYLOAD = {};

    private final StateMachineDriver driver;
    private final Listener listener;
    private volatile LogPosition snapshotPosition;
    private volatile @Nullable DivisionInfo divisionInfo;

    RatisStateMachine(StateMachineDriver driver, LogPosition durablePosition, Listener listener) {
        this.driver = driver;
        this.listener = listener;
        this.snapshotPosition = durablePosition;
        setLastAppliedTermIndex(TermIndex.valueOf(durablePosition.term(), durablePosition.index()));
    }

    LogPosition getSnapshotPosition() {
        return snapshotPosition;
    }

    /** To Ratis, the durable state is a snapshot without files. */
    void setSnapshotPosition(LogPosition position) {
        snapshotPosition = position;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        divisionInfo = server.getDivision(groupId).getInfo();
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        LogPosition position = snapshotPosition;
        return position.index() < 0 ? null : new FileListSnapshotInfo(List.of(), position.term(), position.index());
    }

    /** Runs under the server's lock, so the term cannot change before the entry is in the log. */
    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) throws IOException {
        TermAppends.Append append =
                ((AppendMessage) transaction.getClientRequest().getMessage()).append();
        if (!append.owner().admitToLog(append, getInfo().getCurrentTerm())) {
            throw new StateMachineException(
                    "leadership of term " + append.owner().getTerm() + " ended", false);
        }
        return transaction;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        byte[] payload = entry.getStateMachineLogEntry().getLogData().toByteArray();
        LogPosition position = new LogPosition(entry.getTerm(), entry.getIndex());
        listener.onEntryCommitted(position);
        driver.applyEntry(position, payload, true);
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        LogPosition position = new LogPosition(term, index);
        listener.onEntryCommitted(position);
        driver.applyEntry(position, NO_PAYLOAD, false);
        updateLastAppliedTermIndex(term, index);
        DivisionInfo info = getInfo();
        if (info.isLeaderReady() && info.getCurrentTerm() == term) {
            driver.startLeadership(term);
        }
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        driver.endLeadership(driver.getLeaderTerm());
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        listener.onConfigurationApplied(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build());
    }

    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            listener.onSyncStarting();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        listener.onFailure("cannot write the log: " + cause);
    }

    @Override
    public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(RoleInfoProto role, TermIndex firstAvailable) {
        if (driver.getAppliedPosition().index() + 1 < firstAvailable.getIndex()) {
            // FollowerAppender names the second entry of its log.
            return listener.onCheckpointNeeded(
                    MemberId.parseId(getInfo().getLeaderId().toString()).node(), firstAvailable.getIndex() - 2);
        }
        // A leader notifies every new member, also if it has purged nothing, and its membership change waits until
        // this future completes with null.
        driver.requestFlush();
        return CompletableFuture.completedFuture(null);
    }

    private DivisionInfo getInfo() {
        return Objects.requireNonNull(divisionInfo);
    }
}
