package dev.tidemark.home.sequencer;

import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.consensus.ReplicatedLog;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.Executor;

/**
 * The environment of one term in which this node leads.
 *
 * @param epochId the random id of the epoch that the term opens
 * @param loop the serial step; it owns all mutable state of the term
 * @param workers run {@code workerCount} CPU-bound or blocking tasks in parallel
 */
public record LeaderTerm(
        ReplicatedLog log,
        long term,
        long epochId,
        Settings settings,
        EventLoop loop,
        Executor workers,
        int workerCount,
        ProposedRecords proposedRecords,
        CommittedReceipts receipts,
        MeterRegistry metrics) {
    Timer createStageTimer(String stage) {
        return metrics.timer("tidemark.home.write.latency", "stage", stage);
    }
}
