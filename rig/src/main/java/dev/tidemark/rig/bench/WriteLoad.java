package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.Checks.Check;
import dev.tidemark.rig.workload.OpenLoop;
import dev.tidemark.rig.workload.Partition;
import dev.tidemark.rig.workload.Prefetcher;
import dev.tidemark.rig.workload.Write;
import dev.tidemark.rig.workload.WriteBatch;
import dev.tidemark.rig.workload.WriteEncoder;
import dev.tidemark.rig.workload.WriteGenerator;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.WriteResult;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One partition's writes: sends them open loop and enters each, with its outcome, in the history. */
final class WriteLoad {
    private final Partition partition;
    private final double writesPerSecond;
    private final WriteGenerator generator;
    private final WriteHistory history;
    private final @Nullable IncrementLoad increments;
    private final SplittableRandom arrivalRandom;
    private final PendingRequests pendingRequests = new PendingRequests();

    WriteLoad(WriteEncoder encoder, PartitionState state, BenchOptions options, SplittableRandom random) {
        partition = state.partition();
        writesPerSecond = (double) options.writeRate / partition.count();
        arrivalRandom = random.split();
        generator = new WriteGenerator(encoder, state.createRanking(), state.nextRevision(), writesPerSecond, random);
        history = new WriteHistory(
                state, writesPerSecond, options.warmUp.plus(options.duration), !options.openSearch, options.hasViews());
        increments = options.getIncrementRate() == 0
                ? null
                : new IncrementLoad(
                        partition,
                        generator.createIncrementGenerator(random.split()),
                        history,
                        (double) options.getIncrementRate() / partition.count(),
                        random.split(),
                        new PendingRequests());
    }

    Optional<IncrementLoad> findIncrements() {
        return Optional.ofNullable(increments);
    }

    Partition getPartition() {
        return partition;
    }

    WriteHistory getHistory() {
        return history;
    }

    double getWritesPerSecond() {
        return writesPerSecond;
    }

    /** Blocks until the end of the run, and until every write has an outcome. */
    synchronized void run(LoadClient home, Recorder recorder) throws IOException, InterruptedException {
        RunClock clock = recorder.clock();
        OpenLoop.createPoisson(
                        clock.startNanos(),
                        generator.getRequestsPerSecond(),
                        clock.warmUp().dividedBy(2),
                        arrivalRandom)
                .run(
                        clock.getTotalDuration(),
                        new Prefetcher<>(generator::createBatch),
                        (batch, scheduledNanos) -> sendBatch(batch, scheduledNanos, home, recorder));
        pendingRequests.awaitAll();
    }

    /**
     * Waits until the thread in {@link #run}, which has been interrupted, has left it and every write has an outcome.
     */
    synchronized void awaitOutcomes() throws IOException, InterruptedException {
        pendingRequests.awaitAll();
        if (increments != null) {
            increments.awaitOutcomes();
        }
    }

    private void sendBatch(WriteBatch batch, long scheduledNanos, LoadClient home, Recorder recorder) {
        List<Write> writes = batch.writes();
        writes.forEach(write -> history.addWrite(write, recorder.clock().toRunTime(scheduledNanos)));
        if (increments != null) {
            increments.generator().addCreatedListings(batch);
        }
        pendingRequests.trackRequest(home.sendRequest(batch.request(), scheduledNanos)
                .handle((response, failure) -> {
                    if (failure != null) {
                        completeWrites(
                                writes,
                                WriteResult.createFailures(failure, writes.size()),
                                scheduledNanos,
                                System.nanoTime(),
                                recorder);
                    } else {
                        handleResponse(batch, response, scheduledNanos, recorder);
                    }
                    return true;
                }));
    }

    private void handleResponse(WriteBatch batch, RestResponse response, long scheduledNanos, Recorder recorder) {
        List<WriteResult> results =
                WriteResult.parseResponse(response, batch.bulk(), batch.writes().size());
        completeWrites(batch.writes(), results, scheduledNanos, response.receivedNanos(), recorder);
        recorder.recordDelay("write", scheduledNanos, response);
        long savedCount = results.stream().filter(WriteResult::isSaved).count();
        if (savedCount > 0) {
            recorder.recordLatency(Series.WRITE, scheduledNanos, response, savedCount);
        }
    }

    private void completeWrites(
            List<Write> writes, List<WriteResult> results, long scheduledNanos, long receivedNanos, Recorder recorder) {
        long scheduledTime = recorder.clock().toRunTime(scheduledNanos);
        for (int index = 0; index < writes.size(); index++) {
            Write write = writes.get(index);
            WriteResult result = results.get(index);
            history.completeWrite(write, result, recorder.clock().toRunTime(receivedNanos));
            if (result.isSaved()) {
                continue;
            }
            boolean rejected = result.status() == 404 || result.status() == 409 || result.status() == 410;
            if (!rejected && result.status() != 200) {
                recorder.recordFailure("write", scheduledNanos, result.status(), result::error);
                continue;
            }
            recorder.measurements().addCount(Series.UNCHANGED_WRITE, scheduledTime, 1);
            boolean explained = rejected
                    ? history.isRejectionExplained(write) || history.isUpdateConflictExpected(result)
                    : write.kind() == Write.Kind.PRICE_CHANGE;
            recorder.checks()
                    .recordCheck(
                            Check.WRITE_RESULT,
                            explained,
                            () -> recorder.formatTime(scheduledTime) + " " + write.kind() + " of live listing "
                                    + partition.toId(write.slot()) + " changed nothing, with status " + result.status()
                                    + " " + result.error());
        }
    }
}
