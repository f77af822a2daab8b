package dev.tidemark.index.apply;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The received batches of one subscription, bounded by its credit, and the choice of ticks to open. */
final class BatchQueue {
    /** The read point waits for a whole step, so one past it has at most this many ticks, or this fraction of the queue. */
    private static final int MAX_STEP_TICK_COUNT = 8;

    private static final double MAX_STEP_RATIO = 1.0 / 8;

    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private long receivedSeqNo;

    BatchQueue(long afterSeqNo) {
        receivedSeqNo = afterSeqNo;
    }

    /** Adds the batch that covers the next position. Any other would break the gapless prefix (I3). */
    void addBatch(Batch batch) {
        if (batch.firstSeqNo() > receivedSeqNo + 1 || batch.lastSeqNo() <= receivedSeqNo) {
            throw new IllegalStateException("batch [" + batch.firstSeqNo() + ", " + batch.lastSeqNo()
                    + "] does not continue position " + receivedSeqNo);
        }
        receivedSeqNo = batch.lastSeqNo();
        batches.add(batch);
    }

    /**
     * Removes the batches up to the next tick to open, or all of them if no tick is queued. That tick has the highest
     * level within a step, so replicas that are behind by different amounts still open common ticks, and the last tick
     * received is never skipped. The published point is never skipped either.
     */
    List<Batch> takeStep(long pointSeqNo) {
        long tickCount = batches.stream().filter(batch -> batch.tick() != null).count();
        long stepTickCount = Long.highestOneBit(Math.max(MAX_STEP_TICK_COUNT, (long) (tickCount * MAX_STEP_RATIO)));
        int stepSize = batches.size();
        int highestLevel = -1;
        int batchCount = 0;
        for (Batch batch : batches) {
            batchCount++;
            Tick tick = batch.tick();
            if (tick != null && tick.getLevel() > highestLevel) {
                highestLevel = tick.getLevel();
                stepSize = batchCount;
                if (tick.seqNo() > pointSeqNo && tick.number() % stepTickCount == 0) {
                    break;
                }
            }
        }
        List<Batch> step = new ArrayList<>(stepSize);
        while (step.size() < stepSize && (step.isEmpty() || step.getLast().lastSeqNo() != pointSeqNo)) {
            step.add(batches.remove());
        }
        return step;
    }
}
