package dev.tidemark.rig.simulation;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.protocol.home.WriteResult;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Checks I10: a write is saved at most once, never if it was refused, and never after a write that was sent once its
 * timeout had ended. Each write that it tracks has a distinct source.
 */
final class WriteChecker {
    private final SimulatedCluster cluster;
    private final Map<String, Long> sendNanosBySource = new HashMap<>();
    private final Set<String> settledSources = new HashSet<>();
    private long checkedSeqNo;
    private long latestSavedSendNanos = Long.MIN_VALUE;

    WriteChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns the source for a write that is sent now. */
    String createSource() {
        String source = "{\"price\":" + sendNanosBySource.size() + "}";
        sendNanosBySource.put(source, cluster.getSimulation().getNanoTime());
        return source;
    }

    void checkResult(String source, WriteResult result) {
        if (result.error() != null && result.getHttpStatus() < 500 && !settledSources.add(source)) {
            reportViolation(source + " is saved, but its result is " + result);
        }
    }

    void checkNewRecords() {
        for (LogRecord record : cluster.getHistory().listRecords(checkedSeqNo + 1, Long.MAX_VALUE)) {
            checkedSeqNo = record.seqNo();
            if (record instanceof DocumentRecord.Put put) {
                String source = new String(put.source(), StandardCharsets.UTF_8);
                long sendNanos = Objects.requireNonNull(sendNanosBySource.get(source));
                if (!settledSources.add(source)) {
                    reportViolation(source + " at seqNo " + put.seqNo() + " was refused or saved before");
                }
                if (sendNanos + GatewayNode.WRITE_TIMEOUT.toNanos() < latestSavedSendNanos) {
                    reportViolation(
                            source + " at seqNo " + put.seqNo() + " follows a write that was sent after its timeout");
                }
                latestSavedSendNanos = Math.max(latestSavedSendNanos, sendNanos);
            }
        }
    }

    private void reportViolation(String description) {
        cluster.getSimulation().reportFailure(new AssertionError("I10: " + description));
    }
}
