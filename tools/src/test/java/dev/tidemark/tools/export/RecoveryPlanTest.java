package dev.tidemark.tools.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.MergedChanges;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.history.EncodedCatalog;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecoveryPlanTest {
    private static final Catalog BASE = createCatalog("us-1", "us-2");

    @Test
    void stagesOnlyTheDeletionsThatHomeLacks() {
        DeletedIndex repeated = createDeletion(1, 10);
        Catalog base = BASE.withDeletedIndexes(List.of(createDeletion(2, 10), createDeletion(3, 10)));
        Catalog survivor = BASE.withDeletedIndexes(
                List.of(repeated, createDeletion(2, 10), createDeletion(3, 20), createDeletion(4, 20)));

        Catalog staged =
                new RecoveryPlan(base, survivor, BASE.withDeletedIndexes(List.of(repeated)), 5).createStagedCatalog();

        assertThat(staged.indexes()).extracting(IndexMetadata::name).containsExactly("recovering-3", "recovering-4");
        assertThat(staged.deletedIndexes()).extracting(DeletedIndex::getUuid).containsExactly("1", "2");
    }

    @Test
    void addsOnlyTheCopiesThatALongerHistoryHasPurgedToTheBase() {
        List<IndexMetadata> indexes = Stream.of(6, 7, 8, 12, 30)
                .map(id -> new IndexMetadata(id, "index-" + id, List.of(createGeneration(1)), Map.of("us", 1), null))
                .toList();
        Catalog lost = BASE.withHistory(History.EMPTY.appendEpoch(7, 1));
        MergedChanges changes = MergedChanges.NONE
                .recordIndexes(lost.withSeqNo(10), List.of(6L, 7L, 9L))
                .recordIndexes(
                        lost.withHistory(lost.history().appendEpoch(8, 11)).withSeqNo(12), List.of(12L))
                .recordIndexes(lost.withSeqNo(30), List.of(30L));
        Catalog home = BASE.withIndexes(indexes)
                .withDeletedIndexes(List.of(createDeletion(9, 10)))
                .withWriteHold(WriteHold.WITHOUT_BACKUP.recordMerge(changes, List.of()));
        EncodedCatalog unchanged = EncodedCatalog.encodeCatalog(lost.withSeqNo(20));

        CatalogTransition transition =
                new UnexportedChanges(unchanged, unchanged, List.of(), List.of(6L)).createTransition(home, 5);

        assertThat(transition.base().decodeCatalog().collectStoredIndexIds()).containsExactlyInAnyOrder(7L, 9L);
        assertThat(transition.survivor().decodeCatalog().collectStoredIndexIds())
                .isEmpty();
    }

    @Test
    void namesLostChangesOfMembersAndADroppedRebuild() {
        var rebuild = new Rebuild(2, Rebuild.State.STARTED, true, List.of(), null, List.of(), null, 0, Map.of());
        var index = new IndexMetadata(
                1, "items", List.of(createGeneration(1), createGeneration(2)), Map.of("us", 1), rebuild);
        Catalog survivor = createCatalog("us-1", "us-3").withIndexes(List.of(index));

        assertThat(new RecoveryPlan(BASE, survivor, BASE, 5).listManualSteps())
                .satisfiesExactly(
                        step -> assertThat(step).contains("rebuild of index [items]"),
                        step -> assertThat(step).contains("[us-3] joined"),
                        step -> assertThat(step).contains("[us-2] left"));
        assertThat(new RecoveryPlan(BASE, BASE, createCatalog("us-1", "us-2", "us-4"), 5).listManualSteps())
                .isEmpty();
    }

    private static Catalog createCatalog(String... nodes) {
        return Catalog.createEmpty(new Topology(
                "us",
                Stream.of(nodes)
                        .map(name -> new NodeSpec(name, "us", List.of(Role.values()), "localhost", 0, 0, 0, Map.of()))
                        .toList()));
    }

    private static DeletedIndex createDeletion(long id, long deletedAtMillis) {
        var index = new IndexMetadata(id, "items", List.of(createGeneration(1)), Map.of("us", 1), null);
        return new DeletedIndex(index, 1, deletedAtMillis, 1_000, 0);
    }

    private static Generation createGeneration(int number) {
        return new Generation(number, 1, new Layout(1, 1, false, "{}", "{}"), Generation.Source.HOME, Map.of());
    }
}
