package dev.tidemark.home.catalog;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.protocol.home.RebuildOptions;
import dev.tidemark.protocol.home.UpdateAliasesRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogEditorTest {
    private static final Layout SINGLE_COPY = new Layout(1, 0, false, "{}", "{}");

    @Property
    void placesCopiesEvenlyOnDistinctNodes(
            @ForAll @IntRange(min = 1, max = 20) int shardCount, @ForAll @IntRange(max = 4) int replicaCount) {
        Catalog catalog = new CatalogEditor(Catalog.createEmpty(TOPOLOGY), 1, Map.of("us", 0))
                .createIndex("items", new Layout(shardCount, replicaCount, false, "{}", "{}"));

        Map<String, List<List<String>>> placement =
                catalog.getIndex("items").getTargetGeneration().placement();
        int copyCount = Math.min(replicaCount + 1, 3);
        assertThat(placement.get("us")).hasSize(shardCount).allMatch(nodes -> nodes.size() == 1);
        assertThat(placement.get("eu"))
                .hasSize(shardCount)
                .allSatisfy(nodes -> assertThat(nodes).hasSize(copyCount).doesNotHaveDuplicates());
        List<String> copies = placement.get("eu").stream().flatMap(List::stream).toList();
        for (String node : List.of("eu-1", "eu-2", "eu-3")) {
            assertThat(Collections.frequency(copies, node))
                    .isBetween(copies.size() / 3, Math.ceilDiv(copies.size(), 3));
        }
    }

    @Test
    void spreadsSmallIndexesOverTheNodes() {
        Catalog catalog = Catalog.createEmpty(TOPOLOGY);
        for (String name : List.of("a", "b", "c")) {
            catalog = createEditor(catalog).createIndex(name, SINGLE_COPY);
        }
        assertThat(catalog.indexes())
                .flatMap(index -> index.getTargetGeneration().listReplicaNodes("eu", 0))
                .containsExactlyInAnyOrder("eu-1", "eu-2", "eu-3");
    }

    @Test
    void identifiesRecreatedIndexByNewId() {
        Catalog created = createEditor(Catalog.createEmpty(TOPOLOGY)).createIndex("items", SINGLE_COPY);
        assertThatThrownBy(() -> createEditor(created).createIndex("items", SINGLE_COPY))
                .hasMessageContaining("already exists");

        Catalog recreated =
                createEditor(createEditor(created).dropIndex("items")).createIndex("items", SINGLE_COPY);
        assertThat(recreated.getIndex("items").id())
                .isEqualTo(recreated.seqNo())
                .isGreaterThan(created.seqNo());
    }

    @Test
    void movesAnAliasAtomicallyAndKeepsItThroughOtherChanges() {
        Catalog first = createEditor(Catalog.createEmpty(TOPOLOGY)).createIndex("a", SINGLE_COPY);
        Catalog aliased = AliasEditor.applyActions(
                createEditor(first).createIndex("b", SINGLE_COPY),
                100,
                List.of(new UpdateAliasesRequest.Action(true, "a", "live")));
        UpdateAliasesRequest.Action addition = new UpdateAliasesRequest.Action(true, "b", "live");

        assertThatThrownBy(() -> AliasEditor.applyActions(aliased, 200, List.of(addition)))
                .hasMessageContaining("already names an index");
        assertThatThrownBy(() -> createEditor(aliased).createIndex("live", SINGLE_COPY))
                .hasMessageContaining("already exists");
        assertThatThrownBy(() -> createEditor(aliased).dropIndex("live")).hasMessageContaining("is an alias");
        assertThat(AliasEditor.applyActions(
                                aliased, 200, List.of(addition, new UpdateAliasesRequest.Action(false, "*", "live")))
                        .getIndex("live")
                        .name())
                .isEqualTo("b");
        assertThat(List.of(
                        createEditor(aliased).replaceGenerations(1),
                        createEditor(aliased)
                                .beginRebuild(
                                        "live",
                                        SINGLE_COPY,
                                        new RebuildOptions(Generation.Source.HOME, false),
                                        _ -> true),
                        new MembershipEditor(createEditor(aliased))
                                .updateIndexSettings("live", "{\"allow_recreate\":true}")))
                .allMatch(catalog -> catalog.getIndex("live").name().equals("a"));
        assertThat(createEditor(aliased).dropIndex("a").findIndex("live")).isEmpty();
    }

    @Test
    void changesSettingsOnlyIfTheyDiffer() {
        Catalog changed =
                createEditor(Catalog.createEmpty(TOPOLOGY)).updateSettings(Map.of("a", "1", "b", "2"), List.of());

        assertThat(createEditor(changed).updateSettings(Map.of("a", "1"), List.of("c")))
                .isSameAs(changed);
        assertThat(createEditor(changed)
                        .updateSettings(Map.of(), List.of("a"))
                        .settings()
                        .values())
                .isEqualTo(Map.of("b", "2"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "Items", "_items", "-a", "+a", ".", "..", "a b", "a/b", "a,b", "a*", "a#", "a:b", "a\n"})
    void rejectsInvalidName(String name) {
        assertThatThrownBy(() -> createEditor(Catalog.createEmpty(TOPOLOGY)).createIndex(name, SINGLE_COPY))
                .hasMessageStartingWith("Invalid index name");
    }

    @Test
    void keepsACanaryAndItsRollbackWhenItReplacesGenerations() {
        Catalog replaced = createEditor(createCanary()).replaceGenerations(0);
        IndexMetadata index = replaced.getIndex("items");
        assertThat(index.generations()).allMatch(generation -> generation.number() > 100);
        assertThat(index.getActiveGeneration("eu").layout()).isEqualTo(SINGLE_COPY);
        assertThat(index.getActiveGeneration("us").layout().shardCount()).isEqualTo(2);
        assertThat(createEditor(replaced).cutOverRegion(index, "eu")).isSameAs(replaced);

        Catalog rolledBack = createEditor(replaced).rollBackRebuild("items");
        assertThat(createEditor(rolledBack)
                        .replaceGenerations(0)
                        .getIndex("items")
                        .generations())
                .map(Generation::layout)
                .containsExactly(SINGLE_COPY);
    }

    @Test
    void rollsBackACanaryWhoseCatalogRecordsNoFallback() {
        Catalog canary = createCanary();
        IndexMetadata index = canary.getIndex("items");
        IndexMetadata stored = index.withGenerations(
                index.generations(),
                index.activeGenerations(),
                CatalogEditor.getRebuild(index).withFallback(null));
        Catalog rolledBack = createEditor(
                        Catalog.create(canary.seqNo(), canary.history(), TOPOLOGY, List.of(stored), canary.settings()))
                .rollBackRebuild("items");
        assertThat(rolledBack.getIndex("items").getTargetGeneration().layout()).isEqualTo(SINGLE_COPY);
        assertThatThrownBy(() -> createEditor(rolledBack).rollBackRebuild("items"))
                .hasMessageContaining("has no generation before");
    }

    /** Returns a catalog in which only the region {@code us} has switched to a layout of two shards. */
    private static Catalog createCanary() {
        Catalog created = createEditor(Catalog.createEmpty(TOPOLOGY)).createIndex("items", SINGLE_COPY);
        Catalog begun = createEditor(created)
                .beginRebuild(
                        "items",
                        new Layout(2, 0, false, "{}", "{}"),
                        new RebuildOptions(Generation.Source.HOME, true),
                        _ -> true);
        Catalog allowed = createEditor(begun).allowCutover("items", "us");
        return createEditor(allowed).cutOverRegion(allowed.getIndex("items"), "us");
    }

    private static CatalogEditor createEditor(Catalog catalog) {
        return new CatalogEditor(catalog, catalog.seqNo() + 2, Map.of());
    }
}
