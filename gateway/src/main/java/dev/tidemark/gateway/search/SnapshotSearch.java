package dev.tidemark.gateway.search;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexCondition;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The point in time and the value of {@code now} that the successive searches of one request share. Its searches must not overlap. */
public final class SnapshotSearch {
    private final RoleContext context;
    private final String requestedIndexName;
    private final long keepAliveMillis;
    private @Nullable PointInTime point;
    private @Nullable IndexCondition indexCondition;
    private History history = History.EMPTY;
    private boolean pinned;
    private long nowMillis;

    SnapshotSearch(RoleContext context, String indexName, Duration keepAlive) {
        this.context = context;
        requestedIndexName = indexName;
        keepAliveMillis = Math.min(keepAlive.toMillis(), PointInTime.MAX_KEEP_ALIVE.toMillis());
    }

    /** Returns whether a search has succeeded. Until then, each attempt opens a new point in time. */
    boolean isPinned() {
        return pinned;
    }

    /** An alias is resolved once, because it may move. */
    String getIndexName() {
        return pinned ? Objects.requireNonNull(point).indexName() : requestedIndexName;
    }

    CompletableFuture<ReadSession> openSession(ReadTask task, ReadSession current) {
        if (!pinned) {
            closePoint();
            point = PointInTime.createPoint(requestedIndexName, current).scopeToRequest();
            nowMillis = task.getNowMillis();
            history = current.getCatalog().history();
            IndexMetadata index = current.getCatalog().getIndex(requestedIndexName);
            indexCondition = new IndexCondition(
                    requestedIndexName,
                    index.id(),
                    current.getActiveGeneration(index).layout().computeDefinitionDigest());
        }
        task.setNowMillis(nowMillis);
        return Objects.requireNonNull(point).openSession(context, current, !pinned, keepAliveMillis);
    }

    /** Returns the condition for writes to the matches, or null if no search has found the index. */
    public @Nullable IndexCondition findIndexCondition() {
        return indexCondition;
    }

    /** Returns the epoch of a match's {@code seqNo} in this region's history. */
    public long findEpochId(long seqNo) {
        return history.findEpochId(seqNo);
    }

    ReadResponse recordResponse(ReadResponse response) {
        pinned |= response.status() == 200;
        return response;
    }

    public void closePoint() {
        if (point != null) {
            point.closePoint(context);
        }
    }
}
