package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.gateway.RawConnection;
import dev.tidemark.protocol.access.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads in a region that serves generation 1, which hides {@code cost}, while generation 2 hides {@code contact} instead. */
class PendingSourceFilterTest {
    private static final String DEFINITION = """
            {'mappings': {'_source': {'excludes': ['HIDDEN']}, 'properties': {
              'title': {'type': 'text'}, 'cost': {'type': 'long'}, 'contact.name': {'type': 'text'}}}}""";

    private SmallIndex index;
    private SearchServer server;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        index = new SmallIndex(
                DEFINITION.replace("HIDDEN", "cost"),
                List.of("{'title': 'lamp', 'cost': 1, 'contact': {'name': 'seller secret', 'secret': 1}}"));
        server = new SearchServer(index.fixture, directory);
    }

    @AfterEach
    void closeServer() {
        server.close();
        index.close();
    }

    private void beginRebuild(int otherRegionGeneration) {
        index.fixture.beginRebuild(DEFINITION.replace("HIDDEN", "contact"), otherRegionGeneration, false);
    }

    private RawConnection.Response sendRead(String path, String body) throws IOException {
        return server.sendPost(Access.READ, path, body);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            _mget   | {'ids': ['1']}
            _search | {}
            _search | {'_source': false, 'query': {'match': {'contact.name': 'seller'}}, 'highlight': {'fields': {'contact.name': {}}}}
            _search | {'size': 0, 'aggs': {'a': {'top_hits': {}}}}
            """)
    void hidesAFieldOnceAnotherRegionDoes(String endpoint, String body) throws IOException {
        beginRebuild(1);
        assertThat(sendRead("/items/" + endpoint, body).getText()).contains("secret");

        beginRebuild(2);

        RawConnection.Response response = sendRead("/items/" + endpoint, body);
        assertThat(response.status()).isEqualTo(200);
        assertThat(response.getText()).doesNotContain("secret", "cost");
    }

    @Test
    void hidesAFieldInAnEarlierPointInTime() throws IOException {
        String body = "{'pit': {'id': %s}}"
                .formatted(sendRead("/items/_search/point_in_time?keep_alive=1m", "")
                        .parseJson()
                        .required("pit_id"));

        beginRebuild(2);

        assertThat(sendRead("/_search", body).getText()).contains("lamp").doesNotContain("secret");
        assertThat(sendRead("/_search?generation=2", body).status()).isEqualTo(400);
        index.fixture.closeLastPoint();
    }

    @ParameterizedTest
    @CsvSource({"_search", "_explain/1"})
    void quotesNoKeyOfAHiddenObject(String endpoint, @TempDir Path directory) throws IOException {
        closeServer();
        index = new SmallIndex(
                "{'mappings': {'properties': {'contact': {'type': 'object'}}}}", List.of("{'contact.secret': 1}"));
        server = new SearchServer(index.fixture, directory);
        String body = "{'query': {'exists': {'field': 'contact.*'}}}";
        assertThat(sendRead("/items/" + endpoint, body).getText()).contains("secret");

        beginRebuild(2);

        assertThat(sendRead("/items/" + endpoint, body).getText())
                .contains("not in the mapping")
                .doesNotContain("secret");
    }

    @Test
    void returnsTheFieldOnlyToAnAdmin() throws IOException {
        beginRebuild(2);

        assertThat(sendRead("/items/_search?generation=1", "{}").status()).isEqualTo(403);
        assertThat(server.sendPost(Access.ADMIN, "/items/_search", "{'_source': {'ignore_mapping': true}}")
                        .getText())
                .contains("secret", "cost");
    }

    @Test
    void ignoresACanaryUntilTheRegionIsReleased() throws IOException {
        beginRebuild(2);
        Rebuild canary = new Rebuild(2, Rebuild.State.STARTED, true, List.of("us"), null, List.of(), null, 0, Map.of());
        index.fixture.updateIndex(
                items -> items.withGenerations(items.generations(), items.activeGenerations(), canary));

        assertThat(sendRead("/items/_search", "{}").getText()).contains("secret");

        Rebuild released = canary.allowCutover(List.of("us", "eu"), _ -> true);
        index.fixture.updateIndex(
                items -> items.withGenerations(items.generations(), items.activeGenerations(), released));

        assertThat(sendRead("/items/_search", "{}").getText()).contains("lamp").doesNotContain("secret");
    }
}
