package dev.tidemark.index.apply;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The received batches of one subscription, bounded by its credit, and the choice of ticks to open. */
final class BatchQueue {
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
     * Removes the batches up to the next tick to open, or all of them if no tick is queued. That tick is the queued
     * one of the highest level, so replicas that are behind by different amounts still open common ticks, and the last
     * tick received is never skipped. The published point is never skipped either.
     */
    List<Batch> takeStep(long pointSeqNo) {
        int stepSize = batches.size();
        int highestLevel = -1;
        int batchCount = 0;
        for (Batch batch : batches) {
            batchCount++;
            Tick tick = batch.tick();
            if (tick != null && tick.getLevel() > highestLevel) {
                highestLevel = tick.getLevel();
                stepSize = batchCount;
            }
        }
        List<Batch> step = new ArrayList<>(stepSize);
        while (step.size() < stepSize && (step.isEmpty() || step.getLast().lastSeqNo() != pointSeqNo)) {
            step.add(batches.remove());
        }
        return step;
    }
}
