package dev.tidemark.rig.audit;

import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.rig.audit.History.Episode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Measures the time from each acknowledgement until a region's responses include the write. A violation needs a read
 * that was sent after the limit, so neither a stalled auditor nor its distance from a region can cause one.
 */
final class LagChecker {
    /** The time that a read which was sent after the limit may take before its region counts as not answering. */
    private static final long RESPONSE_ALLOWANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final History history;
    private final List<Write> savedWrites;
    private final Map<String, RegionReads> readsByRegion = new TreeMap<>();

    /**
     * @param firstCovering by negated watermark, the negated time of the first answer with at least that watermark
     * @param lastLacking by watermark, the last time at which a read that returned less was sent
     */
    private record RegionReads(
            RunningMaximum<Read> firstCovering,
            RunningMaximum<Read> lastLacking,
            NavigableSet<Long> sentTimes,
            NavigableSet<Long> answerTimes) {
        long getVisibleNanos(Write write) {
            return -firstCovering.getValueBefore(1 - write.seqNo(), -sentTimes.last());
        }

        boolean hasUnansweredRead(long sentAfterNanos, long answerNanos) {
            Long sentNanos = sentTimes.higher(sentAfterNanos);
            return sentNanos != null && sentNanos + RESPONSE_ALLOWANCE_NANOS < answerNanos;
        }
    }

    LagChecker(History history) {
        this.history = history;
        savedWrites = history.writes().stream()
                .filter(Write::isSaved)
                .sorted(Comparator.comparingLong(write -> write.call().receivedNanos()))
                .toList();
        history.reads().stream()
                .collect(groupingBy(read -> read.call().region()))
                .forEach((region, reads) -> readsByRegion.put(region, indexReads(reads)));
    }

    private static RegionReads indexReads(List<Read> reads) {
        // A get needs one shard only, so its answer does not show that the region can search.
        List<Read> answered = reads.stream()
                .filter(read -> read.isAnswered() && read.query().kind() != Read.Kind.GET)
                .toList();
        return new RegionReads(
                new RunningMaximum<>(
                        answered,
                        read -> -read.getWatermark(),
                        read -> -read.call().receivedNanos()),
                new RunningMaximum<>(
                        answered, Read::getWatermark, read -> read.call().sentNanos()),
                new TreeSet<>(
                        reads.stream().map(read -> read.call().sentNanos()).toList()),
                new TreeSet<>(answered.stream()
                        .map(read -> read.call().receivedNanos())
                        .toList()));
    }

    void checkHistory(Findings findings) {
        if (history.limits().maxLagNanos() > 0) {
            readsByRegion.forEach((region, reads) -> {
                checkLag(region, reads, findings);
                checkAvailability(region, reads, findings);
            });
        }
    }

    private void checkLag(String region, RegionReads reads, Findings findings) {
        for (Write write : savedWrites) {
            if (isConnected(region, write)) {
                long deadlineNanos =
                        write.call().receivedNanos() + history.limits().maxLagNanos();
                long visibleNanos = reads.getVisibleNanos(write);
                boolean late = reads.lastLacking.getValueBefore(write.seqNo(), 0) > deadlineNanos
                        || reads.hasUnansweredRead(deadlineNanos, visibleNanos);
                findings.check(
                        Promise.LAG_LIMIT,
                        !late,
                        () -> write + " was first returned in " + region + " at " + Call.formatTime(visibleNanos));
            }
        }
    }

    private void checkAvailability(String region, RegionReads reads, Findings findings) {
        NavigableSet<Long> times = new TreeSet<>(reads.answerTimes);
        times.add(reads.sentTimes.last());
        long previousNanos = reads.sentTimes.first();
        for (long toNanos : times) {
            long fromNanos = previousNanos;
            if (history.episodes().stream()
                    .noneMatch(episode -> episode.overlapsInterval(fromNanos, toNanos)
                            && episode.unavailableRegions().contains(region))) {
                findings.check(
                        Promise.AVAILABLE,
                        !reads.hasUnansweredRead(fromNanos + history.limits().maxLagNanos(), toNanos),
                        () -> region + " answered no read from " + Call.formatTime(fromNanos) + " to "
                                + Call.formatTime(toNanos));
            }
            previousNanos = toNanos;
        }
    }

    /** Returns whether no fault disconnected or disabled the region while it had time to apply {@code write}. */
    private boolean isConnected(String region, Write write) {
        long savedNanos = write.call().receivedNanos();
        long deadlineNanos = savedNanos + history.limits().maxLagNanos() + RESPONSE_ALLOWANCE_NANOS;
        for (Episode episode : history.episodes()) {
            if (episode.overlapsInterval(savedNanos, deadlineNanos)
                    && (episode.disconnectedRegions().contains(region)
                            || episode.unavailableRegions().contains(region))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the highest lag of a write that was acknowledged in the interval, by region. */
    Map<String, Long> measureMaxLags(long fromNanos, long toNanos, boolean connectedOnly) {
        Map<String, Long> lags = new TreeMap<>();
        for (Write write : savedWrites) {
            long savedNanos = write.call().receivedNanos();
            if (savedNanos >= fromNanos && savedNanos < toNanos) {
                readsByRegion.forEach((region, reads) -> {
                    if (!connectedOnly || isConnected(region, write)) {
                        lags.merge(region, reads.getVisibleNanos(write) - savedNanos, Math::max);
                    }
                });
            }
        }
        return lags;
    }

    /** Returns the longest time between two acknowledgements that ends in the interval. */
    long measureWriteOutage(long fromNanos, long toNanos) {
        long longestNanos = 0;
        for (int i = 1; i < savedWrites.size(); i++) {
            long savedNanos = savedWrites.get(i).call().receivedNanos();
            if (savedNanos >= fromNanos && savedNanos < toNanos) {
                long previousNanos = savedWrites.get(i - 1).call().receivedNanos();
                longestNanos = Math.max(longestNanos, savedNanos - previousNanos);
            }
        }
        return longestNanos;
    }
}
