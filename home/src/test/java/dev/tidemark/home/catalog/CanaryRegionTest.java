package dev.tidemark.home.catalog;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.mapping.StrictWaiver;
import dev.tidemark.protocol.home.RebuildOptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of an index, and changes of the regions, while its regions serve different generations. */
class CanaryRegionTest {
    private static final List<String> REGIONS = List.of("us", "eu", "ap");
    private static final Layout HIDING_LAYOUT =
            new Layout(1, 0, false, "{}", "{\"_source\":{\"excludes\":[\"cost\"]}}");

    private Catalog catalog;

    @BeforeEach
    void createIndex() {
        catalog = Catalog.createEmpty(TOPOLOGY).withClusterVersion(ClusterVersion.V0_5);
        catalog = createEditor().createIndex("items", createStrictLayout(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsStrictWaivedThroughARestoreOrAReseed(boolean reseeds) {
        createCanary("us", createStrictLayout(1));
        catalog = createEditor().releaseRetainedGeneration("items");
        beginRebuild(createStrictLayout(2), false);
        switchRegion("us");

        catalog = reseeds ? createEditor().replaceGenerations(0) : restoreIndex(deleteIndex());

        assertThat(StrictWaiver.isStrictWaived(getIndex(), getIndex().getActiveGeneration("eu")))
                .isTrue();
        assertThatThrownBy(() -> createEditor().rollBackRebuild("items")).hasMessageContaining("no generation before");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheOnlyRegionWhoseCutoverHasEndedStrictOrHiddenAField(boolean hidesField) {
        createCanary("eu", hidesField ? HIDING_LAYOUT : createStrictLayout(1));
        if (!hidesField) {
            catalog = createEditor().releaseRetainedGeneration("items");
        }

        assertThatThrownBy(() -> removeRegion("eu")).hasMessageContaining("only region that serves generation 2");
        String uuid = deleteIndex();
        assertThatThrownBy(() -> removeRegion("eu")).hasMessageContaining("deleted index");

        catalog = restoreIndex(uuid);
        catalog = createEditor().allowCutover("items", "us");
        switchRegion("us");
        removeRegion("eu");
        assertThat(getIndex().activeGenerations()).containsOnlyKeys("us");
    }

    @Test
    void returnsARemovedCanaryRegionAtAHigherGeneration() {
        createCanary("eu", createStrictLayout(1));

        removeRegion("eu");
        addRegion("eu");

        assertThat(getIndex().getActiveGeneration("eu").publicNumber()).isGreaterThan(2);
        assertThat(getIndex().listUnreleasedRegions()).containsExactlyInAnyOrder("us", "eu");
        catalog = createEditor().abortRebuild("items");
        assertThat(getIndex().generations()).map(Generation::layout).containsExactly(createStrictLayout(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresAnAnnouncedFilterExactlyIfARegionHasSwitched(boolean hasSwitched) {
        beginRebuild(HIDING_LAYOUT, false);
        announceFilter();
        if (hasSwitched) {
            switchRegion("us");
        }
        Layout reportedLayout = getIndex().getNewestActiveGeneration().layout();

        catalog = restoreIndex(deleteIndex());

        assertThat(reportedLayout.equals(HIDING_LAYOUT)).isEqualTo(hasSwitched);
        assertThat(getIndex().generations()).map(Generation::layout).containsExactly(reportedLayout);
    }

    @Test
    void appliesAnAnnouncedFilterInARegionThatHasMissedACutover() {
        beginRebuild(createStrictLayout(1), false);
        switchRegion("us");
        beginRebuild(HIDING_LAYOUT, false);

        announceFilter();

        assertThat(getIndex().findPendingGeneration("eu")).contains(getIndex().getTargetGeneration());
    }

    @Test
    void announcesAFilterAgainToARegionThatIsReleasedLater() {
        beginRebuild(HIDING_LAYOUT, true);
        catalog = createEditor().allowCutover("items", "us");
        announceFilter();

        catalog = createEditor().allowCutover("items", "eu");

        assertThat(CatalogEditor.getRebuild(getIndex()).sourceFilterSeqNo()).isEqualTo(catalog.seqNo());
    }

    @Test
    void neverTrustsAWaivedStrictOrLowersAGenerationThroughRandomChanges() {
        Random random = new Random(1);
        for (int run = 0; run < 2_000; run++) {
            createIndex();
            addRegion("ap");
            Set<Layout> waivedLayouts = new HashSet<>();
            Map<String, Integer> publicNumbersByRegion = new HashMap<>();
            for (int step = 1; step <= 40; step++) {
                IndexMetadata previous = getIndex();
                try {
                    applyRandomChange(random, createStrictLayout(step));
                } catch (ApiException e) {
                    assertThat(e.getStatus()).isIn(404, 409);
                }
                IndexMetadata index = getIndex();
                for (Generation generation : index.generations()) {
                    if (StrictWaiver.isStrictWaived(index, generation)) {
                        waivedLayouts.add(generation.layout());
                    }
                    assertThat(StrictWaiver.mayViolateStrict(index, generation))
                            .as(() -> previous + " became " + index)
                            .isEqualTo(waivedLayouts.contains(generation.layout()));
                }
                for (String region : index.activeGenerations().keySet()) {
                    int publicNumber = index.getActiveGeneration(region).publicNumber();
                    assertThat(publicNumber)
                            .as(() -> previous + " became " + index)
                            .isGreaterThanOrEqualTo(publicNumbersByRegion.getOrDefault(region, 0));
                    publicNumbersByRegion.put(region, publicNumber);
                }
            }
        }
    }

    private void applyRandomChange(Random random, Layout nextLayout) {
        List<String> regions = catalog.topology().listRegions();
        String region = regions.get(random.nextInt(regions.size()));
        String remoteRegion = REGIONS.get(1 + random.nextInt(2));
        switch (random.nextInt(16)) {
            case 0, 1 -> beginRebuild(nextLayout, random.nextBoolean());
            case 2, 3 -> catalog = createEditor().allowCutover("items", region);
            case 4 -> catalog = createEditor().abortRebuild("items");
            case 5 -> catalog = createEditor().releaseRetainedGeneration("items");
            case 6 -> catalog = createEditor().rollBackRegion("items", region);
            case 7 -> catalog = createEditor().rollBackRebuild("items");
            case 8 -> catalog = restoreIndex(deleteIndex());
            case 9 -> removeRegion(remoteRegion);
            case 10, 11 -> addRegion(remoteRegion);
            default -> switchRegion(region);
        }
    }

    private static Layout createStrictLayout(int fieldCount) {
        String properties = IntStream.range(0, fieldCount)
                .mapToObj(number -> "\"f%02d\":{\"type\":\"keyword\"}".formatted(number))
                .collect(Collectors.joining(","));
        return new Layout(1, 0, false, "{}", "{\"dynamic\":\"strict\",\"properties\":{" + properties + "}}");
    }

    private void createCanary(String region, Layout layout) {
        beginRebuild(layout, true);
        catalog = createEditor().allowCutover("items", region);
        switchRegion(region);
    }

    /** Only the region {@code us} is reachable. */
    private void beginRebuild(Layout layout, boolean manualCutover) {
        catalog = createEditor()
                .beginRebuild("items", layout, new RebuildOptions(Generation.Source.HOME, manualCutover), "us"::equals);
    }

    private void announceFilter() {
        IndexMetadata index = getIndex();
        long seqNo = createEditor().seqNo();
        Rebuild announced = CatalogEditor.getRebuild(index).withSourceFilterSeqNo(seqNo);
        catalog = catalog.replaceIndex(
                index.withGenerations(index.generations(), index.activeGenerations(), announced), seqNo);
    }

    private void switchRegion(String region) {
        catalog = createEditor().cutOverRegion(getIndex(), region);
    }

    /** Returns the uuid of the deleted index. */
    private String deleteIndex() {
        String uuid = getIndex().getUuid();
        catalog = new DeletedIndexEditor(createEditor()).deleteIndex("items", 0);
        return uuid;
    }

    private Catalog restoreIndex(String uuid) {
        return new DeletedIndexEditor(createEditor()).restoreIndex(uuid, null);
    }

    private void removeRegion(String region) {
        catalog = new MembershipEditor(createEditor()).removeRegion(region);
    }

    private void addRegion(String region) {
        List<Role> roles = List.of(Role.RELAY, Role.INDEX, Role.GATEWAY);
        catalog = new MembershipEditor(createEditor())
                .addNodes(IntStream.rangeClosed(1, 3)
                        .mapToObj(number ->
                                new NodeSpec(region + "-" + number, region, roles, "127.0.0.1", 0, 0, 0, Map.of()))
                        .toList());
    }

    private IndexMetadata getIndex() {
        return catalog.getIndex("items");
    }

    private CatalogEditor createEditor() {
        return new CatalogEditor(catalog, catalog.seqNo() + 2, Map.of());
    }
}
