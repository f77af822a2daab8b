package dev.tidemark.home.consensus.ratis;

import java.lang.reflect.Field;
import java.time.Duration;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/**
 * Lengthens and spreads a candidate's election timeout while elections take about as long as it. The candidate and then each
 * voter sync the term, so on slow disks every election would time out or split the vote. Thread-safe.
 */
final class ElectionBackoff {
    private static final int MAX_FACTOR = 8;

    private final RaftServer.Division division;
    private final TimeDuration minTimeout;
    private final TimeDuration maxTimeout;
    private int factor = 1;
    private long preVoteNanos = System.nanoTime();

    ElectionBackoff(RaftServer.Division division) {
        this.division = division;
        minTimeout = division.properties().minRpcTimeout();
        maxTimeout = division.properties().maxRpcTimeout();
    }

    /** Records the start of a request, and returns the action for its reply or failure. */
    synchronized Runnable startRequest(boolean isPreVote) {
        if (isPreVote) {
            preVoteNanos = System.nanoTime();
            return () -> {};
        }
        long electionStartNanos = preVoteNanos;
        return () -> recordVoteEnd(electionStartNanos);
    }

    private synchronized void recordVoteEnd(long electionStartNanos) {
        long durationMillis =
                Duration.ofNanos(System.nanoTime() - electionStartNanos).toMillis();
        if (factor < MAX_FACTOR && 2 * durationMillis > division.properties().minRpcTimeoutMs()) {
            scaleTimeouts(2 * factor);
        }
    }

    /** Call it while a leader is known. */
    synchronized void resetTimeouts() {
        if (factor > 1) {
            scaleTimeouts(1);
        }
    }

    /** Ratis reads its configuration until it has first had a leader, and a copy without setters afterwards. */
    private void scaleTimeouts(int newFactor) {
        factor = newFactor;
        TimeDuration scaledMaximum = maxTimeout.multiply(newFactor == 1 ? 1 : 1.5 * newFactor);
        RaftProperties properties = division.getRaftServer().getProperties();
        Runnable setMinimum = () -> {
            RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, minTimeout.multiply(newFactor));
            writeProperty("rpcTimeoutMin", minTimeout.multiply(newFactor));
        };
        // A concurrent reader needs the minimum below the maximum.
        if (newFactor == 1) {
            setMinimum.run();
        }
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, scaledMaximum);
        writeProperty("rpcTimeoutMax", scaledMaximum);
        setMinimum.run();
    }

    private void writeProperty(String name, TimeDuration value) {
        try {
            Field field = division.properties().getClass().getDeclaredField(name);
            field.setAccessible(true);
            field.set(division.properties(), value);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot set DivisionPropertiesImpl." + name + " in this version of Ratis", e);
        }
    }
}
