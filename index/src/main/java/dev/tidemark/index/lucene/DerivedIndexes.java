package dev.tidemark.index.lucene;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.segment.DerivedIndex;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.segment.TickChanges;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The derived indexes of one disk segment. They are closed with its files, because earlier ticks read a segment after a
 * merge has replaced it. One that throws gets no further changes: searches are then slower, and the replica keeps
 * running. Not thread-safe.
 */
final class DerivedIndexes {
    private static final Logger LOG = LoggerFactory.getLogger(DerivedIndexes.class);

    private record KeyedIndex<V>(DerivedIndex.Key<V> key, DerivedIndex<V> index) {
        void applyChanges(SegmentState state, TickChanges changes) throws IOException {
            state.putVersion(key, index.applyChanges(state, changes));
        }
    }

    private final List<KeyedIndex<?>> indexes = new ArrayList<>();

    void buildIndexes(List<DerivedIndex.Factory<?>> factories, ShardId shard, SegmentState state) throws IOException {
        for (DerivedIndex.Factory<?> factory : factories) {
            try {
                indexes.add(buildIndex(factory, shard, state));
            } catch (RuntimeException e) {
                LOG.error("Shard {} cannot build the derived index {}", shard, factory.getKey(), e);
            }
        }
        applyChanges(state, TickChanges.EMPTY);
    }

    private static <V> KeyedIndex<V> buildIndex(DerivedIndex.Factory<V> factory, ShardId shard, SegmentState state)
            throws IOException {
        DerivedIndex<V> index = factory.buildIndex(shard, state);
        state.getContent().addClosedListener(() -> IOUtils.closeWhileHandlingException(index));
        return new KeyedIndex<>(factory.getKey(), index);
    }

    void applyChanges(SegmentState state, TickChanges changes) throws IOException {
        for (KeyedIndex<?> index : List.copyOf(indexes)) {
            try {
                index.applyChanges(state, changes);
            } catch (RuntimeException e) {
                LOG.error(
                        "The derived index {} of {} has failed, and is not used at later ticks",
                        index.key(),
                        state.getReader(),
                        e);
                indexes.remove(index);
            }
        }
    }
}
