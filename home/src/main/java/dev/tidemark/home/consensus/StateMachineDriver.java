package dev.tidemark.home.consensus;

import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls the {@link ReplicatedStateMachine} as its contract promises, across restarts of the Ratis server. Thread-safe:
 * its monitor serializes the calls, so no thread that holds a Ratis lock may wait for it.
 */
public final class StateMachineDriver {
    private static final Logger LOG = LoggerFactory.getLogger(StateMachineDriver.class);

    private final ReplicatedStateMachine stateMachine;
    private final Executor callbackExecutor;
    private final Timer commitLatency;

    /** Excludes the creation of a checkpoint from the replacement of the state. Taken before the monitor. */
    private final Object checkpointLock = new Object();

    private volatile LogPosition appliedPosition;
    private volatile @Nullable TermAppends leaderTerm;
    private volatile boolean suspended;
    private volatile boolean closed;
    private volatile long lastLedTerm;

    public StateMachineDriver(ReplicatedStateMachine stateMachine, Executor callbackExecutor, Timer commitLatency) {
        this.stateMachine = stateMachine;
        this.callbackExecutor = callbackExecutor;
        this.commitLatency = commitLatency;
        this.appliedPosition = stateMachine.getDurablePosition();
    }

    public LogPosition getAppliedPosition() {
        return appliedPosition;
    }

    public LogPosition getDurablePosition() {
        return stateMachine.getDurablePosition();
    }

    public void reportRecovery() {
        stateMachine.onRecovered();
    }

    public void requestFlush() {
        stateMachine.requestFlush();
    }

    @Nullable
    public TermAppends getLeaderTerm() {
        return leaderTerm;
    }

    public long getLastLedTerm() {
        return lastLedTerm;
    }

    /** Applies a committed entry; {@code appended} is false for the entries that Ratis writes itself. */
    public synchronized void applyEntry(LogPosition position, byte[] payload, boolean appended) {
        TermAppends led = leaderTerm;
        if (led != null && position.term() != led.getTerm()) {
            led.endTerm();
        }
        deliverLeadershipLoss();
        // A restarted server replays from the durable position, which may be behind the applied one.
        if (suspended
                || position.index() <= appliedPosition.index()
                || !invokeCallback(() -> stateMachine.applyEntry(position, payload))) {
            return;
        }
        appliedPosition = position;
        led = leaderTerm;
        if (led != null && appended) {
            TermAppends.Append append = led.removeCommitted();
            commitLatency.record(System.nanoTime() - append.startNanos(), TimeUnit.NANOSECONDS);
            append.result().complete(position.index());
        }
    }

    /** Applies a committed entry that has not come from the local log, unless it does not follow the applied position. */
    public synchronized void applyEntryIfNext(LogPosition position, byte[] payload) {
        if (position.index() == appliedPosition.index() + 1) {
            applyEntry(position, payload, false);
        }
    }

    /** Starts {@code term}, whose first entry has been applied. A term is led at most once. */
    public synchronized void startLeadership(long term) {
        if (term > lastLedTerm && !suspended && !closed) {
            leaderTerm = new TermAppends(term);
            lastLedTerm = term;
            LOG.info("leading term {}", term);
            invokeCallback(() -> stateMachine.onLeadershipGained(term));
        }
    }

    /** Does not block. */
    public void endLeadership(@Nullable TermAppends led) {
        if (led != null) {
            led.endTerm();
            callbackExecutor.execute(this::deliverLeadershipLoss);
        }
    }

    public synchronized void deliverLeadershipLoss() {
        TermAppends led = leaderTerm;
        if (led != null && led.hasEnded()) {
            leaderTerm = null;
            invokeCallback(stateMachine::onLeadershipLost);
            led.failAppends();
            // Last, because the output may be a file on a hung disk.
            LOG.info("no longer leading term {}", led.getTerm());
        }
    }

    /** Stops applying entries until {@link #clearState}. Does not block. */
    public void suspendState() {
        suspended = true;
        endLeadership(leaderTerm);
    }

    public void clearState() {
        replaceState(() -> {
            stateMachine.clearState();
            suspended = false;
            lastLedTerm = 0;
        });
    }

    public Optional<String> findHistoryConflict() {
        return stateMachine.findHistoryConflict();
    }

    public Optional<Long> findOldestOperationNanos() {
        return stateMachine.findOldestOperationNanos();
    }

    public Optional<Long> findOldestReadNanos() {
        return stateMachine.findOldestReadNanos();
    }

    public Optional<String> findIoError() {
        return stateMachine.findIoError();
    }

    /** Reopens the state if it has had an I/O error. No server may be running. */
    public void maybeReopenState() {
        if (findIoError().isPresent()) {
            replaceState(stateMachine::reopenState);
        }
    }

    public long getStoredBytes() {
        return stateMachine.getStoredBytes();
    }

    public LogPosition verifyCheckpoint(Path directory) throws IOException {
        return stateMachine.verifyCheckpoint(directory);
    }

    public void installCheckpoint(Path directory) {
        replaceState(() -> stateMachine.installCheckpoint(directory));
    }

    /** Returns false if the state is unusable. */
    boolean createCheckpoint(Path directory) {
        synchronized (checkpointLock) {
            if (suspended || closed) {
                return false;
            }
            stateMachine.createCheckpoint(directory);
            return true;
        }
    }

    /** Waits for the running calls, and allows no more. */
    public void closeDriver() {
        endLeadership(leaderTerm);
        deliverLeadershipLoss();
        replaceState(() -> closed = true);
    }

    private void replaceState(Runnable replacement) {
        synchronized (checkpointLock) {
            synchronized (this) {
                replacement.run();
                appliedPosition = stateMachine.getDurablePosition();
            }
        }
    }

    /** Ratis would swallow an exception and close the server, while a bug must stop the process. */
    private boolean invokeCallback(Runnable call) {
        if (closed) {
            return false;
        }
        try {
            call.run();
            return true;
        } catch (RuntimeException | Error e) {
            suspendState();
            callbackExecutor.execute(() -> {
                throw e;
            });
            return false;
        }
    }
}
