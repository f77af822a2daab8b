package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Tick;
import java.util.concurrent.CompletableFuture;

/** Connects a relay's log to the read point. Each implementation is called on one event loop. */
public interface RelayObserver {
    /** Receives the relay's catalog at start-up, then each newer one, before any tick that refers to it. */
    void onCatalog(Catalog catalog);

    /** Receives the newest tick through which the relay's log is synced: at start-up, then whenever it advances. */
    void onSyncedTick(Tick tick);

    /** Returns the position after which the relay must keep its log, whatever the retention limit. */
    long getMinRetainedSeqNo();

    /** Returns the read point from an exchange that begins after this call, or fails without a majority. Thread-safe. */
    CompletableFuture<Tick> fetchReadPoint();
}
