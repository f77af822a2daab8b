package dev.tidemark.gateway.tasks;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The slowest recent searches of one gateway. Each interval keeps its own, because they outlive the slower ones before it. Thread-safe. */
final class SlowestSearches {
    private static final long RETENTION_MILLIS = Duration.ofMinutes(15).toMillis();
    private static final long INTERVAL_MILLIS = Duration.ofSeconds(10).toMillis();

    private final NavigableMap<Long, List<SearchInfo>> searchesByInterval = new TreeMap<>();

    synchronized void addSearch(SearchInfo search, long nowMillis) {
        searchesByInterval
                .headMap((nowMillis - RETENTION_MILLIS) / INTERVAL_MILLIS)
                .clear();
        List<SearchInfo> searches =
                searchesByInterval.computeIfAbsent(search.startMillis() / INTERVAL_MILLIS, _ -> new ArrayList<>());
        searches.add(search);
        searches.sort(SlowSearches.SLOWEST_FIRST);
        if (searches.size() > SlowSearches.MAX_SLOWEST_COUNT) {
            searches.removeLast();
        }
    }

    synchronized List<SearchInfo> listSearches(long nowMillis) {
        return searchesByInterval.values().stream()
                .flatMap(List::stream)
                .filter(search -> search.startMillis() >= nowMillis - RETENTION_MILLIS)
                .sorted(SlowSearches.SLOWEST_FIRST)
                .limit(SlowSearches.MAX_SLOWEST_COUNT)
                .toList();
    }
}
