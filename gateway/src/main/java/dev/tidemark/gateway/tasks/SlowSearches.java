package dev.tidemark.gateway.tasks;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.mapping.SlowLogThresholds;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Records the durations of a gateway's searches: in metrics, in the slow log, and in a list of the slowest. Thread-safe. */
final class SlowSearches {
    static final int MAX_SLOWEST_COUNT = 20;
    static final Comparator<SearchInfo> SLOWEST_FIRST =
            Comparator.comparingLong(SearchInfo::durationNanos).reversed();

    private static final Logger SLOW_LOG = LoggerFactory.getLogger("index.search.slowlog.query");
    private static final String TIMER_NAME = "tidemark.search.requests";
    private static final int MAX_QUEUED_LINE_COUNT = 256;
    private static final Duration MIN_SLOWEST_DURATION = Duration.ofMillis(100);

    private record IndexState(String name, SlowLogThresholds thresholds, Map<String, Timer> timersByKeyName) {}

    private record CatalogState(long seqNo, Map<String, IndexState> indexesByNameOrAlias) {}

    private final RoleContext context;
    private final Executor logExecutor;
    private final Semaphore linePermits = new Semaphore(MAX_QUEUED_LINE_COUNT);
    private final Counter droppedLineCounter;
    private volatile CatalogState state = new CatalogState(-1, Map.of());
    private final SlowestSearches slowest = new SlowestSearches();

    SlowSearches(RoleContext context, Executor logExecutor) {
        this.context = context;
        this.logExecutor = logExecutor;
        droppedLineCounter = context.metrics().counter("tidemark.search.slowlog.dropped");
    }

    /** Calls {@code describer} with the name of the index, only for a slow search. */
    void recordSearch(
            Catalog catalog,
            String indexName,
            int status,
            String keyName,
            long durationNanos,
            Function<String, SearchInfo> describer) {
        IndexState index = findIndex(catalog, indexName);
        if (index == null) {
            return;
        }
        index.timersByKeyName()
                .computeIfAbsent(
                        keyName, _ -> context.metrics().timer(TIMER_NAME, "index", index.name(), "key", keyName))
                .record(durationNanos, TimeUnit.NANOSECONDS);
        if (durationNanos
                >= Math.min(index.thresholds().warnNanos(), index.thresholds().infoNanos())) {
            logSearch(
                    durationNanos >= index.thresholds().warnNanos() ? Level.WARN : Level.INFO,
                    describer.apply(index.name()),
                    status);
        }
        if (durationNanos >= MIN_SLOWEST_DURATION.toNanos()) {
            slowest.addSearch(describer.apply(index.name()), System.currentTimeMillis());
        }
    }

    private @Nullable IndexState findIndex(Catalog catalog, String name) {
        CatalogState current = state;
        if (current.seqNo() != catalog.seqNo()) {
            current = new CatalogState(catalog.seqNo(), new ConcurrentHashMap<>());
            state = current;
            context.metrics()
                    .find(TIMER_NAME)
                    .tag("index", indexName -> catalog.findIndex(indexName).isEmpty())
                    .meters()
                    .forEach(context.metrics()::remove);
        }
        return current.indexesByNameOrAlias()
                .computeIfAbsent(
                        name,
                        _ -> catalog.findIndex(name)
                                .map(index -> new IndexState(
                                        index.name(),
                                        SlowLogThresholds.readThresholds(index.getActiveGeneration(
                                                        context.node().region())
                                                .layout()),
                                        new ConcurrentHashMap<>()))
                                .orElse(null));
    }

    /** Searches end on the transport's threads, which must not wait for the log. JSON keeps the client's text on one line. */
    private void logSearch(Level level, SearchInfo search, int status) {
        if (!linePermits.tryAcquire()) {
            droppedLineCounter.increment();
            return;
        }
        logExecutor.execute(() -> {
            linePermits.release();
            SLOW_LOG.atLevel(level).log("slowlog {}", search.renderEntry().put("status", status));
        });
    }

    List<SearchInfo> listSlowest() {
        return slowest.listSearches(System.currentTimeMillis());
    }
}
