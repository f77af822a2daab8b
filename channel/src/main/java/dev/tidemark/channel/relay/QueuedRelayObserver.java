package dev.tidemark.channel.relay;

import dev.tidemark.channel.readpoint.RelayObserver;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Passes the log's events, in order, to an observer on another event loop. Thread-safe. */
public final class QueuedRelayObserver implements RelayObserver {
    private static final Duration FLOOR_POLL_INTERVAL = Duration.ofMillis(100);

    private final RelayObserver observer;
    private final EventLoop loop;

    /** Keeps the whole log until the observer has had the first catalog. */
    private volatile long minRetainedSeqNo;

    private boolean polling;

    public QueuedRelayObserver(RelayObserver observer, EventLoop loop) {
        this.observer = observer;
        this.loop = loop;
    }

    @Override
    public void onCatalog(Catalog catalog) {
        loop.execute(() -> {
            observer.onCatalog(catalog);
            pollFloor();
            if (!polling) {
                polling = true;
                loop.schedulePeriodically(FLOOR_POLL_INTERVAL, this::pollFloor);
            }
        });
    }

    @Override
    public void onSyncedTick(Tick tick) {
        loop.execute(() -> observer.onSyncedTick(tick));
    }

    /** An outdated floor has the same effect as a replica's report that is still on its way. */
    @Override
    public long getMinRetainedSeqNo() {
        return minRetainedSeqNo;
    }

    @Override
    public CompletableFuture<Tick> fetchReadPoint() {
        return observer.fetchReadPoint();
    }

    private void pollFloor() {
        minRetainedSeqNo = observer.getMinRetainedSeqNo();
    }
}
