package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.History.Episode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Prints what each episode of faults cost. If the faults came from outside, it prints fixed intervals instead. */
final class FaultReport {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long SLOW_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final String ROW_FORMAT = "%7s %7s %18s %18s %7s %6s %6s %6s  %s%n";

    private final History history;
    private final LagChecker lags;

    /** The fastest answer of each gateway, which approximates the round trip from the auditor. */
    private final Map<String, Long> roundTripsByGateway = new HashMap<>();

    FaultReport(History history) {
        this.history = history;
        lags = new LagChecker(history);
        for (Read read : history.listLabelledReads()) {
            Call call = read.call();
            roundTripsByGateway.merge(call.gateway(), call.receivedNanos() - call.sentNanos(), Math::min);
        }
    }

    void printTable(PrintWriter output) {
        output.printf(
                "%n" + ROW_FORMAT, "start", "end", "max lag, connected", "max lag, all", "writes", "reads", "", "", "");
        output.printf(ROW_FORMAT, "", "", "", "", "outage", "errors", "lost", "slow", "faults");
        List<Episode> episodes = history.episodes().isEmpty() ? listIntervals() : history.episodes();
        for (int i = 0; i < episodes.size(); i++) {
            long toNanos = i + 1 < episodes.size() ? episodes.get(i + 1).startNanos() : Long.MAX_VALUE;
            printRow(output, episodes.get(i), toNanos);
        }
        List<Write> writes = history.writes();
        output.printf(
                "%n%,d writes (%,d saved, %,d unknown), %,d reads, highest generation %d%n",
                writes.size(),
                writes.stream().filter(Write::isSaved).count(),
                writes.stream().filter(Write::isUnknown).count(),
                history.reads().size(),
                history.listLabelledReads().stream()
                        .mapToLong(read -> read.requireLabel().generation())
                        .max()
                        .orElse(0));
    }

    private void printRow(PrintWriter output, Episode episode, long toNanos) {
        long fromNanos = episode.startNanos();
        List<Read> reads = history.reads().stream()
                .filter(read -> !read.query().hasDemand())
                .filter(read ->
                        read.call().receivedNanos() >= fromNanos && read.call().receivedNanos() < toNanos)
                .filter(read -> !episode.stoppedGateways().contains(read.call().gateway()))
                .toList();
        List<Call> calls = reads.stream().map(Read::call).toList();
        output.printf(
                ROW_FORMAT,
                formatSeconds(fromNanos),
                formatSeconds(episode.endNanos()),
                formatMaximum(lags.measureMaxLags(fromNanos, episode.endNanos(), true)),
                formatMaximum(lags.measureMaxLags(fromNanos, episode.endNanos(), false)),
                formatSeconds(lags.measureWriteOutage(fromNanos, toNanos)),
                calls.stream().filter(call -> call.status() > 404).count(),
                calls.stream().filter(call -> call.status() <= Call.NO_RESPONSE).count(),
                calls.stream().filter(this::isSlow).count(),
                episode.description());
        reads.stream()
                .filter(read -> !read.error().isEmpty())
                .findFirst()
                .ifPresent(read -> output.println("        first error at "
                        + Call.formatTime(read.call().receivedNanos()) + ": " + read.error()));
    }

    private boolean isSlow(Call call) {
        long roundTripNanos = roundTripsByGateway.getOrDefault(call.gateway(), 0L);
        return call.status() > 0 && call.receivedNanos() - call.sentNanos() - roundTripNanos > SLOW_READ_NANOS;
    }

    private List<Episode> listIntervals() {
        long endNanos = history.writes().stream()
                .mapToLong(write -> write.call().sentNanos())
                .max()
                .orElse(0);
        List<Episode> intervals = new ArrayList<>();
        for (long startNanos = 0; startNanos < endNanos; startNanos += INTERVAL_NANOS) {
            intervals.add(new Episode("", startNanos, startNanos + INTERVAL_NANOS, List.of(), List.of(), List.of()));
        }
        return intervals;
    }

    private static String formatMaximum(Map<String, Long> lagsByRegion) {
        return lagsByRegion.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(entry -> entry.getKey() + " " + formatSeconds(entry.getValue()))
                .orElse("-");
    }

    private static String formatSeconds(long nanos) {
        return String.format(Locale.ROOT, "%.1fs", nanos / 1e9);
    }
}
