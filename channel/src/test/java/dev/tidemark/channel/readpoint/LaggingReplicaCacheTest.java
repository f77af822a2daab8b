package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.mapping.Layouts;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LaggingReplicaCacheTest {
    @Test
    void namesServingReplicasUntilTheyReportTheTick() {
        Tick point = new Tick(20, 2, 1);
        ShardId serving = new ShardId(1, 1, 0);
        Generation generation = new Generation(
                1,
                1,
                Layouts.parseLayout(Json.MAPPER.createObjectNode(), null, Settings.DEFAULTS),
                Generation.Source.HOME,
                Map.of());
        IndexMetadata index = new IndexMetadata(1, "items", List.of(generation), Map.of("eu", 1), null);
        Catalog catalog =
                Catalog.create(1, History.EMPTY, new Topology("eu", List.of()), List.of(index), Settings.DEFAULTS);
        Map<String, List<ReplicaStatus>> replicas = new TreeMap<>(Map.of(
                "holder", List.of(createStatus(serving, point), createStatus(new ShardId(1, 2, 0))),
                "late", List.of(createStatus(serving, new Tick(10, 1, 1))),
                "skipping", List.of(createStatus(serving, new Tick(10, 1, 1), new Tick(30, 3, 1)))));
        LaggingReplicaCache cache = new LaggingReplicaCache("eu", () -> replicas);
        assertThat(cache.listReplicas(point, catalog))
                .containsExactly(new LaggingReplica("late", serving), new LaggingReplica("skipping", serving));

        replicas.put("late", List.of(createStatus(serving, point)));
        cache.observeReport("late");
        assertThat(cache.listReplicas(point, catalog)).containsExactly(new LaggingReplica("skipping", serving));
    }

    private static ReplicaStatus createStatus(ShardId shard, Tick... ticks) {
        return new ReplicaStatus(shard, ReplicaStatus.Phase.STREAMING, List.of(ticks), 0, 0, 0, 0, 0, null);
    }
}
