package dev.tidemark.rig.audit;

import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.rig.audit.History.Refresh;
import dev.tidemark.rig.audit.Read.Label;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Checks positions and labels against real time, against each other, and against the demands of each read. */
record OrderChecker(History history, Positions positions, Findings findings) {
    void checkHistory() {
        checkWriteOrder();
        List<Read> reads = history.listLabelledReads();
        reads.forEach(this::checkLabel);
        checkLayouts(reads);
        reads.stream().collect(groupingBy(read -> read.call().region())).forEach((region, regionReads) -> {
            checkMonotonic(Promise.WATERMARK_ORDER, regionReads, Read::getWatermark);
            checkMonotonic(
                    Promise.GENERATION_ORDER,
                    regionReads,
                    read -> read.requireLabel().generation());
            checkRefreshes(region, regionReads);
        });
    }

    private void checkWriteOrder() {
        Map<Long, Write> writesBySeqNo = new HashMap<>();
        for (Write write : history.writes()) {
            if (write.isSaved()) {
                Write duplicate = writesBySeqNo.put(write.seqNo(), write);
                long lowerBound = positions.getLowerBound(write.call());
                findings.check(
                        Promise.WRITE_ORDER,
                        duplicate == null && write.seqNo() > lowerBound,
                        () -> write
                                + (duplicate != null
                                        ? " has the position of " + duplicate
                                        : " was sent after position " + lowerBound + " had been returned"));
            }
        }
    }

    private void checkMonotonic(Promise promise, List<Read> reads, ToLongFunction<Read> valueFunction) {
        RunningMaximum<Read> maximum =
                new RunningMaximum<>(reads, read -> read.call().receivedNanos(), valueFunction);
        for (Read read : reads) {
            long sentNanos = read.call().sentNanos();
            findings.check(
                    promise,
                    valueFunction.applyAsLong(read) >= maximum.getValueBefore(sentNanos, 0),
                    () -> read + "\n    follows " + maximum.findItemBefore(sentNanos));
        }
    }

    private void checkRefreshes(String region, List<Read> reads) {
        RunningMaximum<Refresh> refreshed = new RunningMaximum<>(
                history.refreshes().stream()
                        .filter(refresh -> refresh.call().region().equals(region))
                        .toList(),
                refresh -> refresh.call().receivedNanos(),
                refresh -> refresh.seqNo() > 0
                        ? refresh.seqNo()
                        : positions.getAcknowledgedSeqNo(refresh.call().sentNanos()));
        for (Read read : reads) {
            long sentNanos = read.call().sentNanos();
            long seqNo = refreshed.getValueBefore(sentNanos, 0);
            if (seqNo > 0) {
                findings.check(
                        Promise.REFRESH,
                        read.getWatermark() >= seqNo,
                        () -> read + " lacks seq_no " + seqNo + " after " + refreshed.findItemBefore(sentNanos));
            }
        }
    }

    private void checkLabel(Read read) {
        Label label = read.requireLabel();
        boolean lagKnown = label.lagMillis() != Read.NONE;
        if (lagKnown) {
            // The label was computed after the read was sent, so this bound holds for any time of computation.
            long seqNo = positions.getAcknowledgedSeqNo(
                    read.call().sentNanos() - TimeUnit.MILLISECONDS.toNanos(label.lagMillis()));
            findings.check(
                    Promise.LAG_BOUND,
                    label.watermark() >= seqNo,
                    () -> read + " lacks seq_no " + seqNo + ", which was acknowledged more than lag_ms before it");
        }
        long staleAfterMillis = history.limits().staleAfterMillis();
        findings.check(
                Promise.STALE_LABEL,
                label.stale() == (!lagKnown || label.lagMillis() > staleAfterMillis),
                () -> read + " with a stale_after of " + staleAfterMillis + " ms");
        Read.Query query = read.query();
        if (query.hasDemand() || !read.isAnswered()) {
            boolean met = label.watermark() >= query.minWatermark()
                    && (query.maxLagMillis() == Read.NONE || (lagKnown && label.lagMillis() <= query.maxLagMillis()));
            findings.check(Promise.FRESHNESS_DEMAND, met == read.isAnswered(), read::toString);
        }
    }

    /** A generation whose creation was not acknowledged takes the layout of the first search that shows one. */
    private void checkLayouts(List<Read> reads) {
        Map<Long, Integer> layouts = new HashMap<>(history.layoutsByGeneration());
        for (Read read : reads) {
            int mask = read.content().layoutMask();
            if (mask != 0) {
                int layout = layouts.computeIfAbsent(
                        read.requireLabel().generation(), _ -> Integer.numberOfTrailingZeros(mask));
                findings.check(
                        Promise.ONE_GENERATION,
                        mask == 1 << layout,
                        () -> read + " has hits of the layouts " + Integer.toBinaryString(mask)
                                + " (a bit mask), expected only layout " + layout);
            }
        }
    }
}
