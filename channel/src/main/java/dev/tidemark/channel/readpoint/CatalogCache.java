package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegionProtocol.CatalogRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Fetches catalogs from the region's relays, and keeps the most recent ones. Thread-safe. */
public final class CatalogCache {
    private static final int MAX_CATALOG_COUNT = 8;
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);

    private final RoleContext context;
    private final ConcurrentNavigableMap<Long, CompletableFuture<Catalog>> catalogs = new ConcurrentSkipListMap<>();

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
        if (catalogs.size() > MAX_CATALOG_COUNT) {
            // A stalled point needs the oldest catalog for as long as it stalls; the newest ones serve otherwise.
            catalogs.remove(catalogs.higherKey(catalogs.firstKey()));
        }
        List<String> relays =
                context.getTopology().listVotingRelays(context.node().region());
        AtomicInteger outstandingCallCount = new AtomicInteger(relays.size());
        for (String relay : relays) {
            context.endpoint()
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
                    });
        }
        return result;
    }
}
