package dev.tidemark.home.leader;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.catalog.CatalogEditor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Purges the deleted indexes whose retention has passed. Only time on a leader's monotonic clock counts, so neither a wall clock nor a
 * change of leader can shorten a retention. Confined to the term's event loop.
 */
final class DeletedIndexExpiry {
    /** How often the catalog records the elapsed times. A change of leader prolongs a retention by up to this. */
    private static final long CHECKPOINT_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(10);

    /** The elapsed time that the catalog had when this term first saw the deletion. */
    private record Origin(long nanoTime, long elapsedMillis) {}

    private final EventLoop loop;
    private Map<String, Origin> originsByUuid = Map.of();

    DeletedIndexExpiry(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the catalog after the purges or the checkpoint that are due, or else the current one. */
    Catalog planCatalog(CatalogEditor editor) {
        Catalog catalog = editor.catalog();
        long nowNanos = loop.getNanoTime();
        Map<String, Origin> origins = new HashMap<>();
        List<DeletedIndex> retainedIndexes = new ArrayList<>();
        boolean due = false;
        for (DeletedIndex deleted : catalog.deletedIndexes()) {
            Origin origin = originsByUuid.getOrDefault(
                    deleted.getQualifiedUuid(), new Origin(nowNanos, deleted.elapsedMillis()));
            origins.put(deleted.getQualifiedUuid(), origin);
            long elapsedMillis = origin.elapsedMillis() + TimeUnit.NANOSECONDS.toMillis(nowNanos - origin.nanoTime());
            // While home awaits the exports of a lost history, one of them may need the index.
            boolean expired = elapsedMillis >= deleted.retentionMillis() && catalog.writeHold() == null;
            due |= expired || elapsedMillis - deleted.elapsedMillis() >= CHECKPOINT_INTERVAL_MILLIS;
            if (!expired) {
                retainedIndexes.add(deleted.withElapsedMillis(elapsedMillis));
            }
        }
        originsByUuid = origins;
        return due ? catalog.withSeqNo(editor.seqNo()).withDeletedIndexes(List.copyOf(retainedIndexes)) : catalog;
    }
}
