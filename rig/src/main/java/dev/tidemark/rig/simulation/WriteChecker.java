package dev.tidemark.rig.simulation;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Checks I10: a write is saved at most once, never if it was refused, and never after a write that was sent once its
 * timeout had ended. Each counter must equal the sum of its saved increments. Every write is valid, so none may get 400.
 */
final class WriteChecker {
    private final SimulatedCluster cluster;
    private final List<NumberedWrite> writes = new ArrayList<>();
    private final Set<NumberedWrite> settledWrites = new HashSet<>();
    private long checkedSeqNo;
    private long latestSavedSendNanos = Long.MIN_VALUE;

    WriteChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns a write that is sent now. */
    NumberedWrite createWrite(WriteOperation.Type type) {
        writes.add(
                new NumberedWrite(writes.size(), type, cluster.getSimulation().getNanoTime()));
        return writes.getLast();
    }

    void checkResult(NumberedWrite write, WriteResult result) {
        if (result.getHttpStatus() == 400) {
            reportViolation(write + " is valid, but its result is " + result);
        }
        if (result.error() != null && result.getHttpStatus() < 500 && !settledWrites.add(write)) {
            reportViolation(write + " is saved, but its result is " + result);
        }
    }

    void checkNewRecords() {
        for (LogRecord record : cluster.getHistory().listRecords(checkedSeqNo + 1, Long.MAX_VALUE)) {
            checkedSeqNo = record.seqNo();
            if (record instanceof DocumentRecord document && !(record instanceof DocumentRecord.Delete)) {
                checkRecord(document);
            }
        }
    }

    private void checkRecord(DocumentRecord record) {
        JsonNode source = readSource(record, record.seqNo());
        NumberedWrite write = writes.get(source.required("price").intValue());
        if (!settledWrites.add(write)) {
            reportViolation(write + " at seqNo " + record.seqNo() + " was refused or saved before");
        }
        if (write.sendNanos() + GatewayNode.WRITE_TIMEOUT.toNanos() < latestSavedSendNanos) {
            reportViolation(write + " at seqNo " + record.seqNo() + " follows a write that was sent after its timeout");
        }
        latestSavedSendNanos = Math.max(latestSavedSendNanos, write.sendNanos());
        long expectedViews = write.computeViews(
                readSource(record, record.seqNo() - 1).path("views").asLong(0));
        if (source.required("views").longValue() != expectedViews) {
            reportViolation(write + " at seqNo " + record.seqNo() + " yields " + source + ", expected " + expectedViews
                    + " views");
        }
    }

    /** Returns the source at {@code seqNo} of the document of {@code record}, or a missing node. */
    private JsonNode readSource(DocumentRecord record, long seqNo) {
        byte[] source = cluster.getHistory()
                .getDocumentState(record.indexId(), record.id(), seqNo)
                .source();
        return source == null ? Json.MAPPER.missingNode() : Json.MAPPER.readTree(source);
    }

    private void reportViolation(String description) {
        cluster.getSimulation().reportFailure(new AssertionError("I10: " + description));
    }
}
