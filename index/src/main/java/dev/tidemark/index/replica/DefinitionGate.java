package dev.tidemark.index.replica;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.Checkpoint;
import dev.tidemark.core.record.Batch;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds a shard's stream at a change of its index's definition until the node has that catalog, of which the stream has only the
 * position. The subscription's credit bounds what it holds. Confined to the event loop.
 */
final class DefinitionGate implements ChannelClient.Listener {
    private record Event(long definitionSeqNo, Runnable delivery) {}

    private final ShardLayouts layouts;
    private final long indexId;
    private final ChannelClient.Listener listener;
    private final Deque<Event> events = new ArrayDeque<>();

    DefinitionGate(ShardLayouts layouts, long indexId, ChannelClient.Listener listener) {
        this.layouts = layouts;
        this.indexId = indexId;
        this.listener = listener;
    }

    @Override
    public void onBatch(Batch batch) {
        addEvent(
                batch.findCatalog()
                        .map(catalog -> catalog.getDefinitionSeqNo(indexId))
                        .orElse(0L),
                () -> listener.onBatch(batch));
    }

    @Override
    public void onGap(Checkpoint checkpoint) {
        addEvent(0, () -> listener.onGap(checkpoint));
    }

    private void addEvent(long definitionSeqNo, Runnable delivery) {
        events.addLast(new Event(definitionSeqNo, delivery));
        if (events.size() == 1) {
            deliverEvents();
        }
    }

    private void deliverEvents() {
        while (!events.isEmpty() && layouts.hasReached(events.getFirst().definitionSeqNo())) {
            events.removeFirst().delivery().run();
        }
        if (!events.isEmpty()) {
            layouts.awaitNextLayout(this::deliverEvents);
        }
    }
}
