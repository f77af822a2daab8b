package dev.tidemark.home.sequencer;

import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.MemberVersions;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.consensus.ReplicatedLog;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The environment of one term in which this node leads.
 *
 * @param epochId the random id of the epoch that the term opens
 * @param loop the serial step; it owns all mutable state of the term
 * @param workers run {@code workerCount} CPU-bound or blocking tasks in parallel
 * @param deferredCheckWorkers run the checks of documents and definitions that can take seconds
 * @param clockSeqNo supplies the wall clock as a position, which is above those of any history that home may have lost
 * @param mayHaveLostHistory false if an earlier term has already written since this node started, and since the last skip of terms
 * @param configuredRegions those of this node's configuration file, which may be newer than a restored catalog
 */
public record LeaderTerm(
        ReplicatedLog log,
        long term,
        long epochId,
        EpochCause epochCause,
        Settings settings,
        EventLoop loop,
        Executor workers,
        int workerCount,
        ProposedRecords proposedRecords,
        CommittedReceipts receipts,
        MeterRegistry metrics,
        Executor deferredCheckWorkers,
        LongSupplier clockSeqNo,
        boolean mayHaveLostHistory,
        MemberVersions memberVersions,
        List<String> configuredRegions) {
    /** For a term whose {@code workers} also run the deferred checks. */
    public LeaderTerm(
            ReplicatedLog log,
            long term,
            long epochId,
            EpochCause epochCause,
            Settings settings,
            EventLoop loop,
            Executor workers,
            int workerCount,
            ProposedRecords proposedRecords,
            CommittedReceipts receipts,
            MeterRegistry metrics) {
        this(
                log,
                term,
                epochId,
                epochCause,
                settings,
                loop,
                workers,
                workerCount,
                proposedRecords,
                receipts,
                metrics,
                workers,
                () -> 0,
                false,
                new MemberVersions(),
                List.of());
    }

    Timer createStageTimer(String stage) {
        return metrics.timer("tidemark.home.write.latency", "stage", stage);
    }
}
