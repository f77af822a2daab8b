package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.Checks.Check;
import dev.tidemark.rig.workload.IncrementGenerator;
import dev.tidemark.rig.workload.OpenLoop;
import dev.tidemark.rig.workload.Partition;
import dev.tidemark.tools.client.WriteResult;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** One partition's increments of {@code views}: sends them open loop and enters their outcomes in the history. */
record IncrementLoad(
        Partition partition,
        IncrementGenerator generator,
        WriteHistory history,
        double incrementsPerSecond,
        SplittableRandom arrivalRandom,
        PendingRequests pendingRequests) {

    /** Blocks until the end of the run, and until every increment has an outcome. */
    synchronized void runIncrements(LoadClient home, Recorder recorder) throws IOException, InterruptedException {
        RunClock clock = recorder.clock();
        OpenLoop.createPoisson(
                        clock.startNanos(),
                        incrementsPerSecond / IncrementGenerator.BULK_SIZE,
                        clock.warmUp().dividedBy(2),
                        arrivalRandom)
                .run(
                        clock.getTotalDuration(),
                        generator::createBulk,
                        (bulk, scheduledNanos) -> sendBulk(bulk, scheduledNanos, home, recorder));
        pendingRequests.awaitAll();
    }

    /** Waits until the thread in {@link #runIncrements}, which has been interrupted, has left it and every increment has an outcome. */
    synchronized void awaitOutcomes() throws IOException, InterruptedException {
        pendingRequests.awaitAll();
    }

    private void sendBulk(IncrementGenerator.Bulk bulk, long scheduledNanos, LoadClient home, Recorder recorder) {
        int[] slots = bulk.slots();
        int bulkIndex = history.getIncrements().addBulk();
        pendingRequests.trackRequest(home.sendRequest(bulk.request(), scheduledNanos)
                .handle((response, failure) -> {
                    List<WriteResult> results = failure == null
                            ? WriteResult.parseResponse(response, true, slots.length)
                            : WriteResult.createFailures(failure, slots.length);
                    history.getIncrements().completeBulk(bulkIndex, slots, results);
                    int savedCount = 0;
                    for (int index = 0; index < slots.length; index++) {
                        if (results.get(index).isSaved()) {
                            savedCount++;
                        } else {
                            checkUnsavedIncrement(slots[index], results.get(index), scheduledNanos, recorder);
                        }
                    }
                    if (savedCount > 0) {
                        recorder.recordDelay("increment", scheduledNanos, response);
                        recorder.recordLatency(Series.INCREMENT, scheduledNanos, response, savedCount);
                    }
                    return true;
                }));
    }

    private void checkUnsavedIncrement(int slot, WriteResult result, long scheduledNanos, Recorder recorder) {
        if (result.status() != 404 && result.status() != 409 && result.status() != 200) {
            recorder.recordFailure("increment", scheduledNanos, result.status(), result::error);
            return;
        }
        long scheduledTime = recorder.clock().toRunTime(scheduledNanos);
        recorder.measurements().addCount(Series.UNCHANGED_WRITE, scheduledTime, 1);
        recorder.checks()
                .recordCheck(
                        Check.WRITE_RESULT,
                        result.status() == 404
                                ? history.mayBeAbsent(slot, scheduledTime)
                                : history.isUpdateConflictExpected(result),
                        () -> recorder.formatTime(scheduledTime) + " increment of live listing " + partition.toId(slot)
                                + " changed nothing, with status " + result.status() + " " + result.error());
    }
}
