package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegionProtocol.CatalogRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Fetches catalogs from the region's relays, and keeps the most recently used ones. Thread-safe. */
public final class CatalogCache {
    private static final int MAX_CATALOG_COUNT = 8;
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);

    /** Every node fetches each catalog at once, so it asks the other relays only if the first fails or takes this long. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(50);

    private final RoleContext context;

    /** In access order, so that a stalled point keeps its catalog however many newer ones arrive. */
    private final Map<Long, CompletableFuture<Catalog>> catalogs =
            Collections.synchronizedMap(new LinkedHashMap<>(16, 0.75f, true) {
                @Override
                protected boolean removeEldestEntry(Map.Entry<Long, CompletableFuture<Catalog>> eldest) {
                    return size() > MAX_CATALOG_COUNT;
                }
            });

    public CatalogCache(RoleContext context) {
        this.context = context;
    }

    /** Returns the catalog whose record is at {@code seqNo}. Fails with status 503 if no relay has it. */
    public CompletableFuture<Catalog> fetchCatalog(long seqNo) {
        if (seqNo == 0) {
            return CompletableFuture.completedFuture(Catalog.createEmpty(context.getTopology()));
        }
        CompletableFuture<Catalog> result = new CompletableFuture<>();
        CompletableFuture<Catalog> cached = catalogs.putIfAbsent(seqNo, result);
        if (cached != null) {
            return cached;
        }
        List<String> relays = new ArrayList<>(
                context.getTopology().listVotingRelays(context.node().region()));
        Collections.rotate(relays, context.node().name().hashCode());
        AtomicInteger outstandingCallCount = new AtomicInteger(relays.size());
        CompletableFuture<Void> hedge = new CompletableFuture<>();
        Consumer<String> fetcher = relay -> context.endpoint()
                .call(new Address(relay, Role.RELAY), Lane.CONTROL, new CatalogRequest(seqNo), FETCH_TIMEOUT)
                .whenComplete((catalog, failure) -> {
                    if (failure == null) {
                        context.membership().observeCatalog(catalog);
                        result.complete(catalog);
                    } else if (outstandingCallCount.decrementAndGet() == 0) {
                        catalogs.remove(seqNo, result);
                        result.completeExceptionally(
                                ApiException.unavailable("no relay has the catalog at seq_no " + seqNo));
                    }
                    hedge.complete(null);
                });
        hedge.thenRun(
                () -> relays.stream().skip(1).filter(_ -> !result.isDone()).forEach(fetcher));
        context.loop().schedule(HEDGE_DELAY, () -> hedge.complete(null));
        fetcher.accept(relays.getFirst());
        return result;
    }

    public void clearCatalogs() {
        catalogs.clear();
    }
}
