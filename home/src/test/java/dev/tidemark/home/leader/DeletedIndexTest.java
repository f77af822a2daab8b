package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.catalog.DeletedIndexEditor;
import dev.tidemark.home.catalog.MembershipEditor;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.DeleteIndexRequest;
import dev.tidemark.protocol.home.PurgeIndexRequest;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import dev.tidemark.protocol.home.RestoreIndexRequest;
import dev.tidemark.protocol.home.UpdateIndexSettingsRequest;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeletedIndexTest {
    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    @Test
    void restoresDocumentsVersionsAndTombstonesUnderANewName() {
        home.createIndex("items", "{'aliases':{'shop':{}}}");
        writeDocument(WriteOperation.Type.INDEX, "items", "live");
        writeDocument(WriteOperation.Type.DELETE, "items", "sold");
        String uuid = deleteIndex("items");
        assertThat(writeDocument(WriteOperation.Type.INDEX, "items", "live")
                        .error()
                        .status())
                .isEqualTo(404);
        home.createIndex("items", "{'aliases':{'shop':{}}}");
        home.changeLeader();

        assertStatus(() -> home.call(new RestoreIndexRequest(uuid, null)), 409);
        assertStatus(() -> home.call(new RestoreIndexRequest(uuid, "shop")), 409);
        assertStatus(() -> home.call(new RestoreIndexRequest(uuid, "old*")), 400);
        Catalog catalog = home.call(new RestoreIndexRequest(uuid, "old")).catalog();

        assertThat(catalog.deletedIndexes()).isEmpty();
        assertThat(catalog.getIndex("old").aliases()).isEmpty();
        assertThat(catalog.getIndex("old").getTargetGeneration().publicNumber()).isEqualTo(2);
        assertThat(writeDocument(WriteOperation.Type.INDEX, "old", "live").version())
                .isEqualTo(2);
        assertThat(writeDocument(WriteOperation.Type.INDEX, "old", "sold")
                        .error()
                        .status())
                .isEqualTo(410);
        assertThat(writeDocument(WriteOperation.Type.INDEX, "items", "live").version())
                .isEqualTo(1);
    }

    @Test
    void restoresTheAliasesWhoseNamesAreFree() {
        home.createIndex(
                "items", "{'aliases':{'shop':{},'archive':{'is_write_index':false},'moved':{},'index':{},'old':{}}}");
        String uuid = deleteIndex("items");
        assertThat(writeDocument(WriteOperation.Type.INDEX, "shop", "a").getHttpStatus())
                .isEqualTo(404);
        home.createIndex("index", "{'aliases':{'moved':{}}}");
        home.changeLeader();

        Catalog catalog = home.call(new RestoreIndexRequest(uuid, "old")).catalog();

        assertThat(catalog.getIndex("old").aliases()).containsExactlyInAnyOrder("shop", "archive");
        assertThat(catalog.getIndex("moved").name()).isEqualTo("index");
        assertThat(writeDocument(WriteOperation.Type.INDEX, "shop", "a").getHttpStatus())
                .isEqualTo(201);
        assertThat(writeDocument(WriteOperation.Type.INDEX, "archive", "a").getHttpStatus())
                .isEqualTo(400);
    }

    @Test
    void aDelayedPurgeDoesNotApplyToALaterDeletion() {
        home.createIndex("items", "{}");
        String firstUuid = deleteIndex("items");
        home.call(new RestoreIndexRequest(firstUuid, null));
        String secondUuid = deleteIndex("items");

        assertStatus(() -> home.call(new PurgeIndexRequest(firstUuid)), 404);
        assertThat(home.call(new PurgeIndexRequest(secondUuid)).catalog().collectStoredIndexIds())
                .isEmpty();
        assertStatus(() -> home.call(new RestoreIndexRequest(secondUuid, null)), 404);
    }

    @Test
    void expiresNeitherEarlyNorNeverThroughClockJumpsAndLeaderChanges() {
        home.createIndex("items", "{}");
        home.call(new UpdateIndexSettingsRequest("items", "{\"deleted_retention\":\"1h\"}"));
        deleteIndex("items");
        for (int termCount = 0; termCount < 5; termCount++) {
            home.simulation.runFor(Duration.ofSeconds(719));
            home.unusedSeqNo += Duration.ofDays(2).toNanos() / 1_000;
            home.changeLeader();
        }
        home.simulation.runFor(Duration.ofSeconds(4));
        assertThat(listDeletedIndexes()).hasSize(1);

        home.simulation.runFor(Duration.ofMinutes(10));
        assertThat(listDeletedIndexes()).isEmpty();
    }

    @Test
    void expiresNothingWhileARestoredHomeHoldsWrites() {
        home.createIndex("items", "{'settings':{'deleted_retention':'1m'}}");
        deleteIndex("items");
        AppliedState saved = home.getApplied();
        Catalog held = saved.catalog().withWriteHold(WriteHold.createForBackup(saved.catalog(), saved.seqNo()));
        home.restoreState(new AppliedState(saved.position(), saved.seqNo(), saved.tick(), held));
        home.simulation.runFor(Duration.ofMinutes(2));
        assertThat(listDeletedIndexes()).hasSize(1);

        home.call(new ReleaseWriteHoldRequest());
        home.simulation.runFor(Duration.ofSeconds(2));
        assertThat(listDeletedIndexes()).isEmpty();
    }

    @Test
    void retainsForADayByDefaultAndNotAtAllWithZero() {
        home.createIndex("default", "{}");
        home.createIndex("zero", "{'settings':{'index.deleted_retention':0}}");
        deleteIndex("default");
        deleteIndex("zero");

        assertThat(listDeletedIndexes())
                .map(DeletedIndex::retentionMillis)
                .containsExactly(Duration.ofDays(1).toMillis());
        assertStatus(() -> home.createIndex("negative", "{'settings':{'deleted_retention':'-1'}}"), 400);
    }

    @Test
    void refusesOnlyCreationsBeyondTheLimitOfDeletedDefinitions() {
        String definition = "{'mappings':{'_meta':{'padding':'" + "x".repeat(900_000) + "'}}}";
        home.createIndex("other", "{}");
        for (int deletionCount = 0; deletionCount < 5; deletionCount++) {
            home.createIndex("items", definition);
            deleteIndex("items");
        }

        assertThatThrownBy(() -> home.createIndex("items", "{}")).hasMessageContaining("DELETE /_deleted_indices");
        home.call(new BeginRebuildRequest("other", new byte[0]));
        home.call(new RestoreIndexRequest(deleteIndex("other"), null));
        assertThat(listDeletedIndexes()).hasSize(5);
        home.call(new PurgeIndexRequest(listDeletedIndexes().getFirst().getUuid()));
        home.createIndex("items", definition);
    }

    @ParameterizedTest
    @CsvSource({"building, 1, 1", "switched, 2, 1", "rolledBack, 1, 1", "released, 2, 2"})
    void restoresEachRegionToTheLayoutForWhichItWasReleased(
            String phase, int expectedUsShardCount, int expectedEuShardCount) {
        home.createIndex("items", "{'settings':{'number_of_shards':1}}");
        Catalog catalog = home.call(new BeginRebuildRequest(
                        "items", SimulatedHome.encodeJson("{'settings':{'number_of_shards':2},'cutover':'manual'}")))
                .catalog();
        if (!phase.equals("building")) {
            catalog = createEditor(catalog).allowCutover("items", "us");
            catalog = createEditor(catalog).cutOverRegion(catalog.getIndex("items"), "us");
        }
        catalog = switch (phase) {
            case "rolledBack" -> createEditor(catalog).rollBackRebuild("items");
            case "released" -> createEditor(catalog).allowCutover("items", null);
            default -> catalog;
        };
        int highestNumber = catalog.getIndex("items").getTargetGeneration().publicNumber();

        IndexMetadata restored = deleteAndRestoreIndex(catalog, CatalogEditor::catalog);

        assertThat(restored.generations()).map(Generation::number).allMatch(number -> number > highestNumber);
        assertThat(restored.getActiveGeneration("us").layout().shardCount()).isEqualTo(expectedUsShardCount);
        assertThat(restored.getActiveGeneration("eu").layout().shardCount()).isEqualTo(expectedEuShardCount);
        assertThat(restored.getActiveGeneration("eu").listReplicaNodes("eu", 0)).isNotEmpty();
    }

    @Test
    void restoresAboveTheGenerationsOfALostHistoryAndOnlyInCurrentRegions() {
        Catalog catalog = home.createIndex("items", "{}").catalog();

        assertThat(deleteAndRestoreIndex(catalog, editor -> editor.replaceGenerations(7))
                        .getTargetGeneration()
                        .number())
                .isGreaterThan(7);
        assertThat(deleteAndRestoreIndex(catalog, editor -> new MembershipEditor(editor).removeRegion("eu"))
                        .activeGenerations())
                .containsKey("us")
                .doesNotContainKey("eu");
    }

    private static IndexMetadata deleteAndRestoreIndex(
            Catalog catalog, Function<CatalogEditor, Catalog> intermediateChange) {
        Catalog deleted = new DeletedIndexEditor(createEditor(catalog)).deleteIndex("items", 0);
        Catalog changed = intermediateChange.apply(createEditor(deleted));
        return new DeletedIndexEditor(createEditor(changed))
                .restoreIndex(catalog.getIndex("items").getUuid(), null)
                .getIndex("items");
    }

    private static CatalogEditor createEditor(Catalog catalog) {
        return new CatalogEditor(catalog, catalog.seqNo() + 2, Map.of());
    }

    private String deleteIndex(String name) {
        String uuid = home.getApplied().catalog().getIndex(name).getUuid();
        home.call(new DeleteIndexRequest(name));
        return uuid;
    }

    private List<DeletedIndex> listDeletedIndexes() {
        return home.getApplied().catalog().deletedIndexes();
    }

    private WriteResult writeDocument(WriteOperation.Type type, String indexName, String id) {
        byte[] body = SimulatedHome.encodeJson(type == WriteOperation.Type.DELETE ? "" : "{}");
        return home.write(new WriteOperation(type, indexName, id, body, null)).getFirst();
    }

    private static void assertStatus(Runnable call, int expectedStatus) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getStatus()).isEqualTo(expectedStatus));
    }
}
