package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.RawConnection;
import dev.tidemark.protocol.access.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes in a region whose catalog differs from home's. */
class DeleteByQueryConditionTest {
    private static final int DOCUMENT_COUNT = 1500;
    private static final String MATCH_ALL = "{'match_all': {}}";
    private static final String OTHER_ANALYSIS = "{'settings': {'analysis.analyzer.default.type': 'whitespace'}}";

    private SmallIndex index;
    private SearchServer server;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        index = new SmallIndex(
                "{'mappings': {'properties': {'title': {'type': 'text'}}}}",
                Collections.nCopies(DOCUMENT_COUNT, "{'title': 'Lamp'}"));
        index.fixture.updateIndex(items -> items.withAliases(List.of("staging"), Map.of(), 2));
        server = new SearchServer(index.fixture, directory);
    }

    @AfterEach
    void closeServer() {
        server.close();
        index.close();
    }

    private String assertDeletion(String query, int expectedStatus, int expectedDeletedCount) throws IOException {
        RawConnection.Response response =
                server.sendPost(Access.WRITE, "/staging/_delete_by_query", "{'query': " + query + "}");
        assertThat(response.status()).as(response.getText()).isEqualTo(expectedStatus);
        assertThat(index.executeSearch("{}").at("/hits/total/value").asInt())
                .isEqualTo(DOCUMENT_COUNT - expectedDeletedCount);
        return response.getText();
    }

    private void moveAliasAtHome() {
        Catalog catalog = server.homeCatalog;
        IndexMetadata items = catalog.getIndex("items");
        IndexMetadata drafts = new IndexMetadata(3, "drafts", items.generations(), items.activeGenerations(), null);
        server.homeCatalog = catalog.withIndexes(
                List.of(items.withAliases(List.of(), Map.of(), 4), drafts.withAliases(items.aliases(), Map.of(), 4)));
    }

    private void switchOtherRegion(String definition) {
        index.fixture.beginRebuild(definition, 2, false);
        server.homeCatalog = index.fixture.getCatalog();
    }

    @ParameterizedTest
    @ValueSource(strings = {MATCH_ALL, "{'match_none': {}}", "{'term': {'unmapped': 1}}"})
    void refusesAnAliasThatHasMoved(String query) throws IOException {
        moveAliasAtHome();

        assertThat(assertDeletion(query, 412, 0)).contains("stale_region_exception", "[staging]", "[drafts]");
    }

    @Test
    void refusesMatchesOfAnEarlierAnalysis() throws IOException {
        switchOtherRegion(OTHER_ANALYSIS);

        assertThat(assertDeletion("{'match': {'title': 'lamp'}}", 412, 0)).contains("generation 2");
    }

    @Test
    void deletesDuringARebuildThatKeepsTheDefinition() throws IOException {
        switchOtherRegion("{'settings': {'number_of_shards': 7, 'codec': 'best_compression'}}");

        assertThat(assertDeletion(MATCH_ALL, 200, DOCUMENT_COUNT)).contains("\"batches\":2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAtAChangeBetweenPages(boolean movesAlias) throws IOException {
        server.deleteHook = movesAlias ? this::moveAliasAtHome : () -> switchOtherRegion(OTHER_ANALYSIS);

        assertThat(assertDeletion(MATCH_ALL, 409, 1000))
                .contains("partial_write_exception", "1000 documents were deleted", "stale_region_exception")
                .doesNotContain("repeat");
    }
}
