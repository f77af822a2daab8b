package dev.tidemark.home.flow;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The total cost that one region had applied at each of its recent advances. A slow link advances in large
 * steps, so every rate is measured from an advance. Times are in seconds. Not thread-safe.
 */
final class DrainHistory {
    /** The cost that was applied between the advances at {@code startTime} and {@code endTime}. */
    record Interval(double startTime, double endTime, double cost) {
        double getSeconds() {
            return endTime - startTime;
        }

        double getRate() {
            return cost <= 0 ? 0 : cost / getSeconds();
        }
    }

    private final NavigableMap<Double, Double> costsByTime = new TreeMap<>();

    void addAdvance(double time, double drainedCost) {
        costsByTime.put(time, drainedCost);
    }

    double getDrainedCost() {
        return costsByTime.lastEntry().getValue();
    }

    /** Keeps what {@link #computeRate} needs for a {@code startTime} of {@code time} or later. */
    void discardBefore(double time) {
        costsByTime.headMap(findAdvance(time).getKey()).clear();
    }

    /** Returns the cost per second from the last advance at or before {@code startTime} to {@code endTime}. */
    double computeRate(double startTime, double endTime) {
        Map.Entry<Double, Double> start = findAdvance(startTime);
        return (findAdvance(endTime).getValue() - start.getValue()) / (endTime - Math.min(startTime, start.getKey()));
    }

    /** Returns the shortest interval of at least {@code seconds} that ends at the last advance, or else the whole history. */
    Interval getLastInterval(double seconds) {
        Map.Entry<Double, Double> end = costsByTime.lastEntry();
        Map.Entry<Double, Double> start = findAdvance(end.getKey() - seconds);
        return new Interval(start.getKey(), end.getKey(), end.getValue() - start.getValue());
    }

    private Map.Entry<Double, Double> findAdvance(double time) {
        Map.Entry<Double, Double> advance = costsByTime.floorEntry(time);
        return advance == null ? costsByTime.firstEntry() : advance;
    }
}
