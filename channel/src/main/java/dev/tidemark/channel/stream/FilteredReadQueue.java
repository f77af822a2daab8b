package dev.tidemark.channel.stream;

import dev.tidemark.channel.DiskThreads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Admits the log reads of shards that are behind. Each decodes the records of all shards, so together they could occupy
 * every disk thread, and delay the log's own syncs and the other relays, on which the read point depends. The shard
 * nearest to the head reads first, because it stops reading soonest. Shards at the same position share one read. It
 * holds at most one callback per subscription. Confined to the event loop.
 */
final class FilteredReadQueue<T> {
    /** Leaves one thread to the log's writes, and one to the relays. */
    private static final int MAX_RUNNING_COUNT = DiskThreads.THREAD_COUNT - 2;

    private final BiConsumer<Long, Consumer<T>> reader;
    private final NavigableMap<Long, List<Consumer<T>>> waiting = new TreeMap<>();
    private final NavigableMap<Long, List<Consumer<T>>> waitingInBackground = new TreeMap<>();
    private final Map<Long, List<Consumer<T>>> running = new HashMap<>();
    private int runningCount;

    /** {@code reader} starts a read after a position, and passes the result to its callback in a later task. */
    FilteredReadQueue(BiConsumer<Long, Consumer<T>> reader) {
        this.reader = reader;
    }

    /**
     * A {@code background} read is for a generation that does not serve. Such shards yield their CPU, and so stay
     * slightly behind, where they would always precede a serving shard that is far behind.
     */
    void submitRead(long afterSeqNo, boolean background, Consumer<T> callback) {
        (running.containsKey(afterSeqNo) ? running : background ? waitingInBackground : waiting)
                .computeIfAbsent(afterSeqNo, _ -> new ArrayList<>())
                .add(callback);
        startReads();
    }

    private void startReads() {
        while (runningCount < MAX_RUNNING_COUNT && !(waiting.isEmpty() && waitingInBackground.isEmpty())) {
            long afterSeqNo = (waiting.isEmpty() ? waitingInBackground : waiting).lastKey();
            List<Consumer<T>> callbacks = new ArrayList<>();
            for (Map<Long, List<Consumer<T>>> queue : List.of(waiting, waitingInBackground)) {
                callbacks.addAll(Objects.requireNonNullElse(queue.remove(afterSeqNo), List.of()));
            }
            runningCount++;
            running.put(afterSeqNo, callbacks);
            reader.accept(afterSeqNo, result -> {
                running.remove(afterSeqNo);
                // A shard's next read joins the queue before this one leaves it, and so keeps its priority.
                callbacks.forEach(callback -> callback.accept(result));
                runningCount--;
                startReads();
            });
        }
    }
}
