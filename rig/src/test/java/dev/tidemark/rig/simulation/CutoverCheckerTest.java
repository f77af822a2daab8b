package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The point of region {@code eu} passes a cutover to a shard that has held no tick. */
class CutoverCheckerTest {
    private static final String VIOLATION = "has held no tick since its cutover";
    private static final IndexMetadata OTHER_INDEX = new IndexMetadata(
            2,
            "shops",
            List.of(new Generation(1, 2, new Layout(1, 1, false, "{}", "{}"), Generation.Source.HOME, Map.of())),
            Map.of("eu", 1),
            null);

    private final Simulation simulation = new Simulation(1);
    private final Topology topology = Scenario.createFromSeed(1).topology();
    private final CommittedHistory history = new CommittedHistory(topology);
    private final CutoverChecker checker =
            new CutoverChecker(new Checker.Reference(simulation, topology, history, new PublishedPoints()));

    @Test
    void acceptsAGenerationThatTheRegisterReachedBeforeTheRollback() {
        checker.recordCandidate("eu-1", commitActiveGeneration(1, 1));
        Tick point = commitActiveGeneration(1, 3);

        assertThatNoException().isThrownBy(() -> checkFirstPoint(point));
    }

    @Test
    void reportsAGenerationThatOnlyAnotherRegionReachedBeforeTheRollback() {
        checker.recordCandidate("home-1", commitActiveGeneration(1, 1));
        Tick point = commitActiveGeneration(1, 3);

        assertThatThrownBy(() -> checkFirstPoint(point)).hasMessageContaining(VIOLATION);
    }

    @Test
    void reportsAGenerationThatTheRegisterReachedOnlyAfterTheRollback() {
        commitActiveGeneration(1, 1);
        checker.recordCandidate("eu-1", commitActiveGeneration(1, 3));
        Tick point = commitActiveGeneration(1, 3);

        assertThatThrownBy(() -> checkFirstPoint(point)).hasMessageContaining(VIOLATION);
    }

    @Test
    void reportsAGenerationThatTheRegionHasLeftSinceTheCandidate() {
        checker.recordCandidate("eu-1", commitActiveGeneration(1, 1));
        commitActiveGeneration(2, 2);
        Tick point = commitActiveGeneration(1, 3);

        assertThatThrownBy(() -> checkFirstPoint(point)).hasMessageContaining(VIOLATION);
    }

    @Test
    void acceptsACutoverThatPrecedesTheDeletionOfAServedIndex() {
        Tick previous = commitTickOfServedIndex();
        commitActiveGeneration(2, 2, OTHER_INDEX);
        Tick deletionTick = commitActiveGeneration(2, 2);
        Tick tickOfLaterCatalog = commitActiveGeneration(2, 2);
        Tick restoreTick = commitActiveGeneration(2, 2, OTHER_INDEX);

        for (Tick point : List.of(deletionTick, tickOfLaterCatalog, restoreTick)) {
            assertThatNoException().isThrownBy(() -> checkPoint(previous, point));
        }
    }

    @Test
    void reportsACutoverAtAPointBeforeTheDeletion() {
        Tick previous = commitTickOfServedIndex();
        Tick cutoverTick = commitActiveGeneration(2, 2, OTHER_INDEX);
        commitActiveGeneration(2, 2);

        assertThatThrownBy(() -> checkPoint(previous, cutoverTick)).hasMessageContaining(VIOLATION);
    }

    /** Bug 332. */
    @Test
    void reportsACutoverThatFollowsTheDeletion() {
        Tick previous = commitTickOfServedIndex();
        commitActiveGeneration(1, 1);
        Tick cutoverTick = commitActiveGeneration(2, 2);

        assertThatThrownBy(() -> checkPoint(previous, cutoverTick)).hasMessageContaining(VIOLATION);
    }

    /** Bug 681. */
    @Test
    void reportsACutoverInTheCatalogOfTheDeletion() {
        Tick previous = commitTickOfServedIndex();
        Tick cutoverTick = commitActiveGeneration(2, 2);

        assertThatThrownBy(() -> checkPoint(previous, cutoverTick)).hasMessageContaining(VIOLATION);
    }

    @Test
    void reportsASecondCutoverToTheSameGenerationAfterTheDeletion() {
        Tick previous = commitTickOfServedIndex();
        commitActiveGeneration(2, 2, OTHER_INDEX);
        commitActiveGeneration(1, 3);
        Tick secondCutoverTick = commitActiveGeneration(2, 4);

        assertThatThrownBy(() -> checkPoint(previous, secondCutoverTick)).hasMessageContaining(VIOLATION);
    }

    @Test
    void reportsACutoverBeforeTheDeletionOfAnIndexThatHasHeldNoTick() {
        Tick previous = commitActiveGeneration(1, 1, OTHER_INDEX);
        commitActiveGeneration(2, 2, OTHER_INDEX);
        Tick deletionTick = commitActiveGeneration(2, 2);

        assertThatThrownBy(() -> checkPoint(previous, deletionTick)).hasMessageContaining(VIOLATION);
    }

    /** Commits a tick with generation 1, which a shard of {@link #OTHER_INDEX} holds. */
    private Tick commitTickOfServedIndex() {
        Tick tick = commitActiveGeneration(1, 1, OTHER_INDEX);
        checker.recordHeldTick("eu", new ShardId(OTHER_INDEX.id(), 1, 0), tick);
        return tick;
    }

    private void checkFirstPoint(Tick point) {
        checkPoint(Tick.ZERO, point);
    }

    private void checkPoint(Tick previous, Tick point) {
        simulation.schedule(0, () -> checker.checkPoint("eu", previous, point));
        simulation.runFor(Duration.ofMillis(1));
    }

    /** Commits a catalog, and returns the tick that follows it. */
    private Tick commitActiveGeneration(int number, int publicNumber, IndexMetadata... otherIndexes) {
        long seqNo = history.getState().tick().seqNo() + 1;
        Generation generation = new Generation(
                        number, 1, new Layout(1, 1, false, "{}", "{}"), Generation.Source.HOME, Map.of())
                .withPublicNumber(publicNumber);
        IndexMetadata index = new IndexMetadata(1, "listings", List.of(generation), Map.of("eu", number), null);
        List<IndexMetadata> indexes =
                Stream.concat(Stream.of(index), Stream.of(otherIndexes)).toList();
        Catalog catalog = Catalog.create(seqNo, History.EMPTY, topology, indexes, Settings.DEFAULTS);
        Tick tick = new Tick(seqNo + 1, history.getEntryCount() + 1, seqNo);
        Batch batch = Batch.encodeRecords(List.of(new CatalogRecord(catalog), tick));
        history.addEntry(new LogEntry(1, 0, batch, Map.of(), List.of()), 0);
        return tick;
    }
}
