package dev.tidemark.gateway.search;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the watermark of a slow search with several rounds open on the index nodes, which release a tick two seconds after
 * the read point has passed it. A fast search sends no further message.
 */
final class SlowSearchPin {
    private static final Duration DELAY = Duration.ofMillis(500);

    private SlowSearchPin() {}

    /** Returns {@code search}. If a point cannot be opened, a later round may fail, and the read is then repeated. */
    static <T> CompletableFuture<T> pinUntilComplete(
            CompletableFuture<T> search,
            List<SearchOperation.Search> items,
            RoleContext context,
            ReadSession session,
            Duration timeout) {
        Set<String> indexNames = new HashSet<>();
        for (SearchOperation.Search item : items) {
            if (ComposedSearch.isComposed(item) && indexNames.add(item.indexName())) {
                // An index that cannot be resolved has already failed its item.
                EventLoop.Timer timer = context.loop()
                        .schedule(
                                DELAY,
                                () -> CompletableFuture.completedFuture(item.indexName())
                                        .thenApply(name -> PointInTime.createPoint(name, session)
                                                .scopeToRequest())
                                        .thenAccept(point -> holdPoint(point, search, context, session, timeout)));
                search.whenComplete((_, _) -> timer.cancel());
            }
        }
        return search;
    }

    private static void holdPoint(
            PointInTime point,
            CompletableFuture<?> search,
            RoleContext context,
            ReadSession session,
            Duration timeout) {
        CompletableFuture.allOf(point.openSession(context, session, true, timeout.toMillis()), search)
                .whenComplete((_, _) -> point.closePoint(context));
    }
}
