package dev.tidemark.home.leader;

import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.protocol.home.RebuildStatus;
import dev.tidemark.protocol.home.ReplicationStatus.RegionReplication;
import dev.tidemark.protocol.home.ReplicationStatus.State;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Publishes the leader's view of the regions, the rebuilds and the write hold as gauges, and logs its changes. The
 * gauges of regions and rebuilds exist only on the leader. Confined to the leader's event loop.
 */
final class ClusterReporter {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterReporter.class);

    /** The regions by name; and by index name, the id of each index and the latest rebuild of those that had one. */
    record Snapshot(
            Map<String, RegionReplication> regions,
            Map<String, Long> indexIds,
            Map<String, RebuildStatus> rebuilds,
            boolean holdsWrites) {
        static Snapshot createEmpty(boolean holdsWrites) {
            return new Snapshot(new LinkedHashMap<>(), new LinkedHashMap<>(), new LinkedHashMap<>(), holdsWrites);
        }
    }

    private record Series(String name, Tags tags) {}

    private final MeterRegistry registry;
    private final Map<String, MultiGauge> gaugesByName = new TreeMap<>();

    /** The gauges read this map on the thread of a scrape, so they stay registered while their values change. */
    private final Map<Series, Double> values = new ConcurrentHashMap<>();

    private Map<String, String> loggedStates = Map.of();
    private volatile boolean holdsWrites;

    ClusterReporter(MeterRegistry registry) {
        this.registry = registry;
        Gauge.builder("tidemark.home.write.hold", () -> holdsWrites ? 1 : 0).register(registry);
    }

    void publishSnapshot(Snapshot snapshot) {
        Map<Series, Double> samples = new LinkedHashMap<>();
        Map<String, String> states = new LinkedHashMap<>();
        snapshot.regions().forEach((name, region) -> {
            Tags tags = Tags.of("peer_region", name);
            Long lagMs = region.lagMs();
            samples.put(
                    new Series("tidemark.replication.lag.seconds", tags),
                    lagMs == null ? Double.POSITIVE_INFINITY : lagMs / 1_000.0);
            addStateSamples(samples, "tidemark.replication.state", tags, region.state());
            String parent = region.parentRegion() == null ? "" : ", fed by [" + region.parentRegion() + "]";
            Level level = region.state() == State.UNREACHABLE ? Level.WARN : Level.INFO;
            logChange(states, level, "Region [" + name + "]", formatState(region.state()) + parent);
        });
        snapshot.indexIds()
                .forEach(
                        (index, id) -> logChange(states, Level.INFO, "Index [" + index + "]", "stored under id " + id));
        snapshot.rebuilds()
                .forEach((index, rebuild) -> rebuild.regions().forEach((region, progress) -> {
                    Tags tags = Tags.of("index", index, "peer_region", region);
                    samples.put(new Series("tidemark.rebuild.documents.done", tags), (double) progress.documentsDone());
                    samples.put(new Series("tidemark.rebuild.documents.expected", tags), (double)
                            progress.documentsTotal());
                    addStateSamples(samples, "tidemark.rebuild.state", tags, progress.state());
                    boolean failed = progress.state() == RebuildStatus.State.FAILED;
                    logChange(
                            states,
                            failed ? Level.WARN : Level.INFO,
                            "Generation " + rebuild.generation() + " of index [" + index + "] in [" + region + "]",
                            formatState(progress.state()) + (failed ? ": " + rebuild.error() : ""));
                }));
        holdsWrites = snapshot.holdsWrites();
        if (holdsWrites) {
            logChange(states, Level.WARN, "The write hold", "active: " + WriteHold.DESCRIPTION);
        }
        loggedStates = states;
        updateGauges(samples);
    }

    private void logChange(Map<String, String> states, Level level, String subject, String state) {
        states.put(subject, state);
        if (!state.equals(loggedStates.get(subject))) {
            LOG.atLevel(level).log("{} is {}", subject, state);
        }
    }

    private static void addStateSamples(Map<Series, Double> samples, String name, Tags tags, Enum<?> current) {
        for (Enum<?> state : current.getDeclaringClass().getEnumConstants()) {
            samples.put(new Series(name, tags.and("state", formatState(state))), state.equals(current) ? 1.0 : 0.0);
        }
    }

    private static String formatState(Enum<?> state) {
        return state.name().toLowerCase(Locale.ROOT);
    }

    private void updateGauges(Map<Series, Double> samples) {
        values.putAll(samples);
        Map<String, List<MultiGauge.Row<?>>> rowsByName = new TreeMap<>();
        for (Series series : samples.keySet()) {
            gaugesByName.computeIfAbsent(
                    series.name(), name -> MultiGauge.builder(name).register(registry));
            rowsByName
                    .computeIfAbsent(series.name(), _ -> new ArrayList<>())
                    .add(MultiGauge.Row.of(series.tags(), () -> values.getOrDefault(series, Double.NaN)));
        }
        gaugesByName.forEach((name, gauge) -> gauge.register(rowsByName.getOrDefault(name, List.of())));
        values.keySet().retainAll(samples.keySet());
    }
}
