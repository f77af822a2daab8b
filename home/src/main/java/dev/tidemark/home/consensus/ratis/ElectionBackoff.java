package dev.tidemark.home.consensus.ratis;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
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
    private long timeoutMillis;
    private int factor = 1;
    private long preVoteNanos = System.nanoTime();

    ElectionBackoff(RaftServer.Division division) {
        this.division = division;
        timeoutMillis = division.properties().minRpcTimeoutMs();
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

    /** Call it periodically, with the timeout that applies without a backoff. A known leader ends the backoff. */
    synchronized void updateTimeouts(Duration timeout, boolean hasLeader) {
        if (timeout.toMillis() != timeoutMillis || (hasLeader && factor > 1)) {
            timeoutMillis = timeout.toMillis();
            scaleTimeouts(hasLeader ? 1 : factor);
        }
    }

    /** Ratis reads its configuration until it has first had a leader, and a copy without setters afterwards. */
    private void scaleTimeouts(int newFactor) {
        factor = newFactor;
        TimeDuration minTimeout = TimeDuration.valueOf(timeoutMillis, TimeUnit.MILLISECONDS);
        TimeDuration scaledMaximum =
                RatisConfiguration.computeMaxTimeout(timeoutMillis).multiply(newFactor == 1 ? 1 : 1.5 * newFactor);
        RaftProperties properties = division.getRaftServer().getProperties();
        Runnable setMinimum = () -> {
            RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, minTimeout.multiply(newFactor));
            writeProperty("rpcTimeoutMin", minTimeout.multiply(newFactor));
        };
        // A concurrent reader needs the minimum below the maximum.
        if (timeoutMillis * newFactor < division.properties().minRpcTimeoutMs()) {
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
