package dev.tidemark.index.segment;

import dev.tidemark.core.catalog.ShardId;
import java.io.Closeable;
import java.io.IOException;

/** A structure that follows one segment's changes and only makes searches faster. One thread at a time calls it. */
public interface DerivedIndex<V> extends Closeable {
    /** Names a derived index's versions in {@link SegmentState#findVersion}. It equals only itself. */
    final class Key<V> {
        private final Class<V> versionClass;

        public Key(Class<V> versionClass) {
            this.versionClass = versionClass;
        }

        Class<V> getVersionClass() {
            return versionClass;
        }
    }

    interface Factory<V> {
        Key<V> getKey();

        /** {@link #applyChanges} with {@link TickChanges#EMPTY} returns the result's version for {@code state}. */
        DerivedIndex<V> buildIndex(ShardId shard, SegmentState state) throws IOException;
    }

    /** Returns the version for {@code state}, which differs from the previous call's by {@code changes}. */
    V applyChanges(SegmentState state, TickChanges changes) throws IOException;
}
