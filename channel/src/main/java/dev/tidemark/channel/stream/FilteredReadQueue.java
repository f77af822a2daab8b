package dev.tidemark.channel.stream;

import dev.tidemark.channel.DiskThreads;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Admits the log reads of shards that are behind. Each decodes the records of all shards, so together they could occupy
 * every disk thread, and delay the log's own syncs and the other relays, on which the read point depends. The shard
 * nearest to the head reads first, because it stops reading soonest. Confined to the event loop.
 */
final class FilteredReadQueue {
    /** Leaves one thread to the log's writes, and one to the relays. */
    private static final int MAX_RUNNING_COUNT = DiskThreads.THREAD_COUNT - 2;

    private record WaitingRead(long afterSeqNo, Consumer<Runnable> read) {}

    /** Holds at most one read per subscription. */
    private final PriorityQueue<WaitingRead> waiting = new PriorityQueue<>(
            Comparator.comparingLong(WaitingRead::afterSeqNo).reversed());

    private int runningCount;

    /** Starts {@code read} now or later. It must run its argument when it has ended. */
    void submitRead(long afterSeqNo, Consumer<Runnable> read) {
        waiting.add(new WaitingRead(afterSeqNo, read));
        startReads();
    }

    private void startReads() {
        while (runningCount < MAX_RUNNING_COUNT && !waiting.isEmpty()) {
            runningCount++;
            waiting.remove().read().accept(() -> {
                runningCount--;
                startReads();
            });
        }
    }
}
