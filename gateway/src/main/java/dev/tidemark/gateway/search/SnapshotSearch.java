package dev.tidemark.gateway.search;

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
        }
        task.setNowMillis(nowMillis);
        return Objects.requireNonNull(point).openSession(context, current, !pinned, keepAliveMillis);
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
