package dev.tidemark.index.paths;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Sums the credits and the changes of one index, or of one expired state, with exponential decay. Thread-safe. */
final class AccessProfile {
    private static final double HALF_LIFE_NANOS =
            (double) Duration.ofMinutes(10).toNanos();

    /** A smaller sum is forgotten. */
    private static final double MIN_SUM = 0.5;

    // Since the last call of updateCredits.
    private final Map<PathKey, Double> newSavedNanos = new ConcurrentHashMap<>();
    private final Map<String, Double> newUpdateCounts = new ConcurrentHashMap<>();
    private final AtomicLong newChangeCount = new AtomicLong();

    private volatile Credits credits = Credits.NONE;
    private volatile boolean searched;

    void addCredit(PathKey path, double savedNanos) {
        newSavedNanos.merge(path, savedNanos, Double::sum);
    }

    void recordChanges(ValueChanges changes) {
        newChangeCount.addAndGet(changes.changeCount());
        changes.writesByField()
                .forEach((fieldName, writes) -> newUpdateCounts.merge(
                        fieldName, (double) writes.docIds().size(), Double::sum));
    }

    void recordSearch() {
        searched = true;
    }

    /** Returns whether this process has searched the index. */
    boolean isSearched() {
        return searched;
    }

    /** Returns the result of the last {@link #updateCredits}. */
    Credits getCredits() {
        return credits;
    }

    /** {@code elapsedNanos} is the time since the previous call. One thread at a time calls it. */
    void updateCredits(long elapsedNanos, long rowCount) {
        double decay = Math.pow(0.5, (double) elapsedNanos / HALF_LIFE_NANOS);
        Credits previous = credits;
        credits = new Credits(
                drainSums(previous.getSavedNanos(), decay, newSavedNanos),
                drainSums(previous.getUpdateCounts(), decay, newUpdateCounts),
                previous.getChangeCount() * decay + (double) newChangeCount.getAndSet(0),
                rowCount);
    }

    private static <K> Map<K, Double> drainSums(Map<K, Double> previousSums, double decay, Map<K, Double> addends) {
        Map<K, Double> sums = new HashMap<>();
        previousSums.forEach((key, sum) -> sums.put(key, sum * decay));
        addends.keySet()
                .forEach(key -> sums.merge(key, Objects.requireNonNullElse(addends.remove(key), 0.0), Double::sum));
        sums.values().removeIf(sum -> sum < MIN_SUM);
        return sums;
    }
}
