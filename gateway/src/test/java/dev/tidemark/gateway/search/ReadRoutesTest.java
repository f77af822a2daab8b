package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.RawConnection;
import dev.tidemark.protocol.access.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadRoutesTest {
    private static final String WHOLE_SOURCE = "'_source': {'ignore_mapping': true}";

    private static SmallIndex index;
    private static SearchServer server;

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException {
        index = new SmallIndex("""
                {'mappings': {'_source': {'excludes': ['email']}, 'properties': {
                  'brand': {'type': 'keyword'}, 'email': {'type': 'text', 'copy_to': 'all'}, 'all': {'type': 'text'}}}}""", Collections.nCopies(3, "{'brand': 'acme', 'email': 'secret'}"));
        server = new SearchServer(index.fixture, directory);
    }

    @AfterAll
    static void closeServer() {
        server.close();
        index.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            _search           | {%s}
            _search?scroll=1m | {%s}
            _search           | {'aggs': {'first': {'top_hits': {%s}}}}
            _search           | {'collapse': {'field': 'brand', 'inner_hits': {'name': 'first', %s}}}
            _msearch          | {}%n{%s}%n
            _mget             | {'docs': [{'_id': '1', %s}]}
            """)
    void returnsExcludedFieldsOnlyToAnAdmin(String endpoint, String template) throws IOException {
        String body = template.formatted(WHOLE_SOURCE);
        assertThat(server.sendPost(Access.ADMIN, "/items/" + endpoint, body).getText())
                .contains("secret");
        for (Access role : List.of(Access.READ, Access.WRITE)) {
            assertThat(server.sendPost(role, "/items/" + endpoint, body).getText())
                    .contains("\"status\":403")
                    .doesNotContain("secret");
        }
    }

    @Test
    void checksTheRoleOnEveryPageOfAScroll() throws IOException {
        String nextPage = openScroll("{'size': 1, " + WHOLE_SOURCE + "}");
        assertThat(server.sendPost(Access.READ, "/_search/scroll", nextPage).status())
                .isEqualTo(403);
        assertThat(server.sendPost(Access.ADMIN, "/_search/scroll", nextPage).getText())
                .contains("secret");
    }

    @Test
    void highlightsNoExcludedField() throws IOException {
        String highlight = "'highlight': {'no_match_size': 100, 'fields': {'*': {}}}";
        assertThat(server.sendPost(Access.READ, "/items/_search", "{" + highlight + "}")
                        .parseJson()
                        .at("/hits/hits/0/highlight")
                        .propertyNames())
                .containsExactly("brand");
    }

    @Test
    void refusesAScrollPageThatIsOlderThanTheDemand() throws IOException {
        String nextPage = openScroll("{'size': 1}");
        String metDemand = "X-Tidemark-Min-Watermark: " + index.fixture.getWatermark();
        String lagDemand = "X-Tidemark-Max-Lag: 1s";
        assertThat(server.sendPost(Access.READ, "/_search/scroll", nextPage, lagDemand)
                        .status())
                .isEqualTo(200);
        index.fixture.advanceWatermark(List.of());
        String unmetDemand = "X-Tidemark-Min-Watermark: " + index.fixture.getWatermark();
        assertThat(server.sendPost(Access.READ, "/_search/scroll", nextPage, metDemand)
                        .status())
                .isEqualTo(200);
        for (String[] headers : new String[][] {{unmetDemand}, {lagDemand}, {metDemand, unmetDemand}}) {
            RawConnection.Response response = server.sendPost(Access.READ, "/_search/scroll", nextPage, headers);
            assertThat(response.status()).as("%s", List.of(headers)).isEqualTo(412);
        }
    }

    /** Returns the body of the request for the second page. */
    private static String openScroll(String body) throws IOException {
        return "{'scroll_id': %s}"
                .formatted(server.sendPost(Access.ADMIN, "/items/_search?scroll=10m", body)
                        .parseJson()
                        .required("_scroll_id"));
    }
}
