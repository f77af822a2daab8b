package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexCondition;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.catalog.DeletedIndexEditor;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.protocol.home.RebuildOptions;
import dev.tidemark.protocol.home.UpdateAliasesRequest;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexConditionTest {
    private static final String ALIAS = "staging";
    private static final String OTHER_ANALYSIS = "{'settings':{'analysis.analyzer.default.type':'whitespace'}}";

    private final SimulatedHome home = new SimulatedHome(1, Map.of());
    private IndexCondition condition;
    private Catalog catalog;

    @BeforeEach
    void createIndexes() {
        home.createIndex("drafts", "{}");
        home.createIndex(INDEX_NAME, "{}");
        catalog = home.call(new UpdateAliasesRequest(List.of(new UpdateAliasesRequest.Action(true, INDEX_NAME, ALIAS))))
                .catalog();
        IndexMetadata index = catalog.getIndex(ALIAS);
        condition = new IndexCondition(
                ALIAS, index.id(), index.getTargetGeneration().layout().computeDefinitionDigest());
    }

    private void editCatalog(Function<CatalogEditor, Catalog> edit) {
        catalog = edit.apply(new CatalogEditor(catalog, catalog.seqNo() + 1, Map.of()));
    }

    @Test
    void refusesEveryOperationAfterTheCatalogThatMovesTheAlias() {
        List<WriteOperation> operations = IntStream.range(0, 20_000)
                .mapToObj(i -> Writes.createIndexWrite("id" + i, "{}"))
                .toList();
        assertThat(home.call(new WriteRequest(operations.subList(0, 1)).withIndexCondition(condition))
                        .results())
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(201);

        var response = home.send(new WriteRequest(operations).withIndexCondition(condition));
        long moveSeqNo = home.call(new UpdateAliasesRequest(List.of(
                        new UpdateAliasesRequest.Action(false, INDEX_NAME, ALIAS),
                        new UpdateAliasesRequest.Action(true, "drafts", ALIAS))))
                .catalog()
                .seqNo();

        List<WriteResult> results = home.awaitResponse(response).results();
        assertThat(results.getLast().getHttpStatus()).isEqualTo(412);
        assertThat(results).allMatch(result -> result.seqNo() < moveSeqNo);
    }

    @Test
    void refusesWritesThroughAnAliasOnlyWhileItsWriteFlagIsFalse() {
        WriteRequest write = new WriteRequest(
                List.of(new WriteOperation(WriteOperation.Type.DELETE, ALIAS, "1", new byte[0], null)));
        for (Boolean writeFlag : Arrays.asList(false, true, false, null)) {
            Catalog changed = home.call(new UpdateAliasesRequest(
                            List.of(new UpdateAliasesRequest.Action(true, INDEX_NAME, ALIAS, writeFlag))))
                    .catalog();

            assertThat(changed.getIndex(ALIAS).writeFlagsByAlias().get(ALIAS)).isEqualTo(writeFlag);
            assertThat(home.call(write).results().getFirst().getHttpStatus())
                    .isEqualTo(Boolean.FALSE.equals(writeFlag) ? 400 : 404);
        }
    }

    @Test
    void refusesAnIndexThatWasDeletedOrRecreated() {
        IndexCondition byName = new IndexCondition(INDEX_NAME, condition.indexId(), condition.definitionDigest());
        Layout layout = catalog.getIndex(INDEX_NAME).getTargetGeneration().layout();
        assertThat(byName.findViolation(catalog)).isEmpty();

        editCatalog(editor -> new DeletedIndexEditor(editor).deleteIndex(INDEX_NAME, 0));
        assertThat(byName.findViolation(catalog)).isPresent();
        editCatalog(editor -> editor.createIndex(INDEX_NAME, layout));
        assertThat(byName.findViolation(catalog)).isPresent();
    }

    @Test
    void changesTheDefinitionAtTheFirstCutoverAndAtTheStartOfARollback() {
        Layout layout = Layouts.parseLayout(
                Json.MAPPER.readTree(SimulatedHome.encodeJson(OTHER_ANALYSIS)), null, Settings.DEFAULTS);
        IndexCondition newer = new IndexCondition(ALIAS, condition.indexId(), layout.computeDefinitionDigest());

        editCatalog(editor ->
                editor.beginRebuild(INDEX_NAME, layout, new RebuildOptions(Generation.Source.HOME, false), _ -> true));
        assertThat(condition.findViolation(catalog)).isEmpty();

        editCatalog(editor -> editor.cutOverRegion(catalog.getIndex(INDEX_NAME), "eu"));
        assertThat(condition.findViolation(catalog)).isPresent();
        assertThat(newer.findViolation(catalog)).isEmpty();

        editCatalog(editor -> editor.rollBackRebuild(INDEX_NAME));
        assertThat(condition.findViolation(catalog)).isEmpty();
        assertThat(newer.findViolation(catalog)).isPresent();
    }
}
