package dev.tidemark.home.catalog;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.mapping.StrictWaiver;
import dev.tidemark.protocol.home.RebuildOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rebuilds that begin while the region {@code eu} is unreachable, and has not completed the previous switch. */
class InterruptedRebuildTest {
    private static final List<String> REGIONS = List.of("us", "eu");
    private static final Layout LAYOUT = new Layout(1, 0, false, "{}", "{\"dynamic\":\"strict\"}");

    private Catalog catalog;

    @BeforeEach
    void createIndex() {
        catalog = Catalog.createEmpty(TOPOLOGY);
        catalog = createEditor().createIndex("items", LAYOUT);
    }

    @ParameterizedTest
    @CsvSource({"true,1", "true,3", "false,1", "false,3"})
    void completesAMissedRollbackFirst(boolean manualCutover, int rebuildCount) {
        createCanary("eu");
        catalog = createEditor().rollBackRebuild("items");
        for (int i = 0; i < rebuildCount; i++) {
            beginRebuild(manualCutover);
            catalog = createEditor().allowCutover("items", "us");
            switchRegion("us");
            catalog = createEditor().releaseRetainedGeneration("items");
            assertThat(getIndex().listHeldGenerations("eu"))
                    .map(Generation::number)
                    .containsExactly(2, 1);
        }

        switchRegion("eu");

        assertThat(getIndex().listHeldGenerations("eu"))
                .isEqualTo(getIndex().generations())
                .map(Generation::publicNumber)
                .containsExactly(3, 3 + rebuildCount);
    }

    @Test
    void rollsBackACanaryAfterLaterRebuildsHaveFailedOrWereAborted() {
        createCanary("us");
        beginRebuild(true);
        assertThat(StrictWaiver.isStrictWaived(getIndex(), getIndex().getActiveGeneration("eu")))
                .isFalse();
        catalog = createEditor().failRebuild(getIndex(), "document [a] does not fit");
        beginRebuild(false);
        catalog = createEditor().abortRebuild("items");

        catalog = createEditor().rollBackRebuild("items");
        switchRegion("us");

        assertThat(getIndex().generations()).map(Generation::number).containsExactly(1);
        assertThat(getIndex().getTargetGeneration().publicNumber()).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void enforcesStrictForTheRollbackOfAnInterruptedCanaryUntilItsRelease(boolean released) {
        Layout extended = new Layout(
                1, 0, false, "{}", "{\"dynamic\":\"strict\",\"properties\":{\"brand\":{\"type\":\"keyword\"}}}");
        RebuildOptions options = new RebuildOptions(Generation.Source.HOME, true);
        catalog = createEditor().beginRebuild("items", extended, options, "us"::equals);
        catalog = createEditor().allowCutover("items", "us");
        switchRegion("us");
        Generation original = getIndex().getActiveGeneration("eu");
        for (int i = 0; i < 2; i++) {
            catalog = createEditor().beginRebuild("items", extended, options, "us"::equals);
            assertThat(StrictWaiver.mayViolateStrict(getIndex(), original)).isFalse();
            catalog = createEditor().abortRebuild("items");
            assertThat(StrictWaiver.mayViolateStrict(getIndex(), original)).isFalse();
        }

        if (released) {
            catalog = createEditor().releaseRetainedGeneration("items");
            assertThatThrownBy(() -> createEditor().rollBackRebuild("items")).hasMessageContaining("[dynamic: strict]");
        } else {
            catalog = createEditor().rollBackRebuild("items");
            assertThat(getIndex().getTargetGeneration().number()).isEqualTo(original.number());
        }
    }

    @Test
    void neverRollsBackToAWithdrawnGeneration() {
        createCanary("eu");
        catalog = createEditor().rollBackRebuild("items");
        beginRebuild(true);
        catalog = createEditor().abortRebuild("items");

        assertThatThrownBy(() -> createEditor().rollBackRebuild("items")).hasMessageContaining("no running rebuild");
    }

    @Test
    void replacesACanaryThatHasNoRollbackWithoutReleasingIt() {
        createCanary("us");
        beginRebuild(true);
        catalog = createEditor().rollBackRebuild("items");

        catalog = createEditor()
                .beginRebuild("items", LAYOUT, new RebuildOptions(Generation.Source.HOME, false), _ -> true);

        assertThat(getIndex().listHeldGenerations("eu")).map(Generation::number).containsExactly(1, 5);
        assertThat(getIndex().listUnreleasedRegions()).containsExactly("eu");
    }

    @Test
    void keepsNumbersAscendingAndEveryRollbackPendingThroughRandomChanges() {
        Random random = new Random(1);
        for (int run = 0; run < 1_000; run++) {
            createIndex();
            Set<Integer> withdrawnNumbers = new HashSet<>();
            for (int step = 0; step < 60; step++) {
                IndexMetadata previous = getIndex();
                try {
                    applyRandomChange(random, withdrawnNumbers);
                } catch (ApiException e) {
                    assertThat(e.getStatus()).isIn(404, 409);
                }
                for (String region : REGIONS) {
                    assertThat(getIndex().getActiveGeneration(region).publicNumber())
                            .isGreaterThanOrEqualTo(
                                    previous.getActiveGeneration(region).publicNumber());
                    IndexMetadata switched =
                            createEditor().cutOverRegion(getIndex(), region).getIndex("items");
                    assertThat(withdrawnNumbers)
                            .as(() -> previous + " became " + getIndex())
                            .doesNotContain(switched.getActiveGeneration(region).number());
                }
            }
        }
    }

    private void applyRandomChange(Random random, Set<Integer> withdrawnNumbers) {
        String region = REGIONS.get(random.nextInt(3) / 2);
        switch (random.nextInt(12)) {
            case 0, 1 -> beginRebuild(random.nextBoolean());
            case 2, 3 -> catalog = createEditor().allowCutover("items", region);
            case 4 -> catalog = createEditor().abortRebuild("items");
            case 5 -> catalog = createEditor().releaseRetainedGeneration("items");
            case 6 -> catalog = createEditor().rollBackRegion("items", region);
            case 7 -> {
                int targetNumber = getIndex().getTargetGeneration().number();
                catalog = createEditor().rollBackRebuild("items");
                withdrawnNumbers.add(targetNumber);
            }
            default -> switchRegion(region);
        }
    }

    private void createCanary(String region) {
        beginRebuild(true);
        catalog = createEditor().allowCutover("items", region);
        switchRegion(region);
    }

    private void beginRebuild(boolean manualCutover) {
        catalog = createEditor()
                .beginRebuild("items", LAYOUT, new RebuildOptions(Generation.Source.HOME, manualCutover), "us"::equals);
    }

    private void switchRegion(String region) {
        catalog = createEditor().cutOverRegion(getIndex(), region);
    }

    private IndexMetadata getIndex() {
        return catalog.getIndex("items");
    }

    private CatalogEditor createEditor() {
        return new CatalogEditor(catalog, catalog.seqNo() + 2, Map.of());
    }
}
