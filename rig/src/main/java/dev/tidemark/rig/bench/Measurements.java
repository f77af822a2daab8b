package dev.tidemark.rig.bench;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/**
 * Named time series, each with one histogram of microseconds per second of run time. A counter is a series of zeros.
 * Series of several processes merge exactly, and any window of whole seconds can be summarized. Thread-safe.
 */
final class Measurements {
    private static final int SIGNIFICANT_DIGITS = 2;

    record EncodedHistogram(String name, int second, byte[] bytes) {}

    /** The seconds from {@code fromSecond} to {@code toSecond - 1}. */
    record Window(int fromSecond, int toSecond) {
        int getSecondCount() {
            return toSecond - fromSecond;
        }
    }

    private final Map<String, Map<Integer, Histogram>> seriesByName = new ConcurrentHashMap<>();

    static int toSecond(long runTime) {
        return (int) TimeUnit.NANOSECONDS.toSeconds(runTime);
    }

    void recordNanos(String name, long runTime, long valueNanos, long count) {
        Histogram histogram = getOrCreateHistogram(name, toSecond(runTime));
        synchronized (histogram) {
            histogram.recordValueWithCount(Math.ceilDiv(Math.max(0, valueNanos), 1000), count);
        }
    }

    void addCount(String name, long runTime, long count) {
        recordNanos(name, runTime, 0, count);
    }

    private Histogram getOrCreateHistogram(String name, int second) {
        return seriesByName
                .computeIfAbsent(name, _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(second, _ -> new PackedHistogram(SIGNIFICANT_DIGITS));
    }

    /** Returns the rest of each name that starts with {@code prefix}. */
    SortedSet<String> getSuffixes(String prefix) {
        SortedSet<String> suffixes = new TreeSet<>();
        seriesByName.keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .forEach(name -> suffixes.add(name.substring(prefix.length())));
        return suffixes;
    }

    Histogram sumSeries(String name, Window window) {
        return sumSeries(name::equals, window);
    }

    Histogram sumPrefix(String prefix, Window window) {
        return sumSeries(name -> name.startsWith(prefix), window);
    }

    Histogram sumPrefix(String prefix, List<Window> windows) {
        return sumSeries(name -> name.startsWith(prefix), windows);
    }

    Histogram sumSeries(Predicate<String> nameFilter, List<Window> windows) {
        Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
        windows.forEach(window -> sum.add(sumSeries(nameFilter, window)));
        return sum;
    }

    Histogram sumSeries(Predicate<String> nameFilter, Window window) {
        Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
        seriesByName.forEach((name, series) -> {
            if (nameFilter.test(name)) {
                for (int second = window.fromSecond(); second < window.toSecond(); second++) {
                    Histogram histogram = series.get(second);
                    if (histogram != null) {
                        synchronized (histogram) {
                            sum.add(histogram);
                        }
                    }
                }
            }
        });
        return sum;
    }

    List<EncodedHistogram> encodeAll() {
        List<EncodedHistogram> encoded = new ArrayList<>();
        seriesByName.forEach((name, series) -> series.keySet().forEach(second -> {
            Histogram copy = sumSeries(name, new Window(second, second + 1));
            ByteBuffer buffer = ByteBuffer.allocate(copy.getNeededByteBufferCapacity());
            byte[] bytes = Arrays.copyOf(buffer.array(), copy.encodeIntoCompressedByteBuffer(buffer));
            encoded.add(new EncodedHistogram(name, second, bytes));
        }));
        return encoded;
    }

    void mergeAll(List<EncodedHistogram> histograms) {
        for (EncodedHistogram encoded : histograms) {
            Histogram histogram = getOrCreateHistogram(encoded.name(), encoded.second());
            try {
                synchronized (histogram) {
                    histogram.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.bytes()), 0));
                }
            } catch (DataFormatException e) {
                throw new IllegalArgumentException("histogram [" + encoded.name() + "] is corrupt", e);
            }
        }
    }
}
