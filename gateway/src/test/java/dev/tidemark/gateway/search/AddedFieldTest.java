package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.RawConnection;
import dev.tidemark.protocol.access.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads in a region that serves generation 1, while generation 2 adds fields. */
class AddedFieldTest {
    private static final String SERVED_DEFINITION = """
            {'mappings': {'dynamic': 'DYNAMIC', 'properties': {
              'title': {'type': 'text'}, 'all': {'type': 'text'}, 'seller.name': {'type': 'keyword'}}}}""";
    private static final String NEWER_DEFINITION = """
            {'mappings': {'dynamic': 'DYNAMIC', 'properties': {
              'title': {'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}, 'all': {'type': 'text'},
              'seller.name': {'type': 'keyword'}, 'seller.city': {'type': 'keyword'}, 'extra': {'dynamic': true},
              'status': {'type': 'keyword', 'copy_to': 'all'}, 'pickup': {'type': 'geo_point'}}}}""";
    private static final String STATUS_QUERY = "{'term': {'status': 'renewed'}}";
    private static final List<String> NAMING_QUERIES = List.of(
            STATUS_QUERY,
            "{'exists': {'field': 'seller.city'}}",
            "{'exists': {'field': 'extra'}}",
            "{'match': {'extra.color': 'red'}}",
            "{'simple_query_string': {'query': 'renewed', 'fields': ['status'], 'lenient': true}}",
            "{'geo_distance': {'distance': '1km', 'pickup': '1,1', 'ignore_unmapped': true}}");
    private static final List<String> INDIRECT_QUERIES = List.of(
            "{'multi_match': {'query': 'renewed'}}",
            "{'exists': {'field': 'seller'}}",
            "{'match': {'all': 'renewed'}}",
            "{'term': {'title.raw': 'lamp'}}");

    @TempDir
    private Path directory;

    private SmallIndex index;
    private SearchServer server;

    private void startRegion(String dynamic, int otherRegionGeneration, boolean retainsPrevious) throws IOException {
        index = new SmallIndex(
                SERVED_DEFINITION.replace("DYNAMIC", dynamic),
                List.of(
                        "{'title': 'lamp', 'status': 'renewed', 'seller': {'city': 'rome'}, 'extra': {'color': 'red'}, 'pickup': '1,1'}"));
        index.fixture.beginRebuild(
                NEWER_DEFINITION.replace("DYNAMIC", dynamic), otherRegionGeneration, retainsPrevious);
        server = new SearchServer(index.fixture, directory);
    }

    @AfterEach
    void closeServer() {
        server.close();
        index.close();
    }

    private void assertStatus(String endpoint, String body, int expectedStatus) throws IOException {
        RawConnection.Response response = server.sendPost(Access.WRITE, "/items/" + endpoint, body);
        assertThat(response.status()).as("%s: %s", body, response.getText()).isEqualTo(expectedStatus);
    }

    private static String negateQuery(String query) {
        return "{'query': {'bool': {'must_not': " + query + "}}}";
    }

    @ParameterizedTest
    @ValueSource(strings = {"strict", "false"})
    void refusesADeletionThatMissesAddedValues(String dynamic) throws IOException {
        startRegion(dynamic, 2, false);
        for (List<String> queries : List.of(NAMING_QUERIES, INDIRECT_QUERIES)) {
            for (String query : queries) {
                assertStatus("_delete_by_query", negateQuery(query), 412);
            }
        }
        assertStatus(
                "_delete_by_query",
                "{'query': {'multi_match': {'query': 'lamp', 'fields': ['title', 'other', 'seller.n*']}}}",
                412);
        assertThat(index.searchIds("{'match_all': {}}")).containsExactly(1);
    }

    @Test
    void refusesOnlyTheSearchesThatNameAFieldWhichStrictForbade() throws IOException {
        startRegion("strict", 2, false);
        for (String query : NAMING_QUERIES) {
            for (String endpoint : List.of("_search", "_count", "_explain/1")) {
                assertStatus(endpoint, negateQuery(query), 412);
            }
        }
        for (String body : List.of(
                "{'post_filter': %s}",
                "{'aggs': {'a': {'terms': {'field': 'status'}}}}",
                "{'aggs': {'a': {'global': {}, 'aggs': {'b': {'filter': %s}}}}}",
                "{'aggs': {'a': {'filters': {'filters': {'b': %s}}}}}",
                "{'docvalue_fields': ['status']}")) {
            assertStatus("_search", body.replace("%s", STATUS_QUERY), 412);
        }
        for (String query : INDIRECT_QUERIES) {
            assertStatus("_search", negateQuery(query), 200);
        }
        assertStatus("_search", negateQuery("{'term': {'other': 'status'}}"), 200);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'offer': {'enabled': false, 'properties': {'status': {'type': 'keyword', 'null_value': 'a'}}}",
                "'offer.status': {'type': 'keyword', 'null_value': 'a', 'index': false, 'doc_values': false}",
                "'offer.status': {'type': 'keyword', 'null_value': 'a', 'ignore_above': 0}",
                "'offer.status': {'type': 'keyword'}"
            })
    void refusesADeletionThatMissesNewValuesOfAnExistingField(String servedProperties) throws IOException {
        index = new SmallIndex("", servedProperties, "{'offer': {'status': null}}");
        index.fixture.beginRebuild(
                "{'mappings': {'properties': {'offer.status': {'type': 'keyword', 'null_value': 'a'}}}}", 2, true);
        server = new SearchServer(index.fixture, directory);

        assertStatus("_delete_by_query", negateQuery("{'exists': {'field': 'offer.status'}}"), 412);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'type': 'integer', 'ignore_malformed': true | long | 5000000000
            'type': 'long', 'ignore_malformed': true | keyword | 'A-17'
            'type': 'keyword', 'ignore_above': 8 | text | 'reserved for a buyer'
            """)
    void refusesADeletionThatMissesTheValuesOfAWiderType(String servedMapping, String widerType, String value)
            throws IOException {
        index = new SmallIndex("", "'code': {" + servedMapping + "}", "{'code': " + value + "}");
        index.fixture.beginRebuild(
                "{'mappings': {'properties': {'code': {'type': '%s'}}}}".formatted(widerType), 2, true);
        server = new SearchServer(index.fixture, directory);

        assertStatus("_delete_by_query", negateQuery("{'exists': {'field': 'code'}}"), 412);
    }

    @Test
    void refusesADeletionBeforeTheCutoverRecordReachesTheRegion() throws IOException {
        startRegion("false", 2, false);
        server.homeCatalog = index.fixture.getCatalog();
        index.fixture.beginRebuild(NEWER_DEFINITION.replace("DYNAMIC", "false"), 1, false);

        assertStatus("_delete_by_query", negateQuery(STATUS_QUERY), 412);
    }

    @Test
    void stillRefusesASearchOnceALaterMappingHidesAField() throws IOException {
        startRegion("strict", 1, false);
        index.fixture.beginRebuild(
                NEWER_DEFINITION.replace("'DYNAMIC'", "'strict', '_source': {'excludes': ['pickup']}"), 2, false);

        assertStatus("_search", negateQuery(STATUS_QUERY), 412);
    }

    @Test
    void answersBeforeAnyRegionHasSwitched() throws IOException {
        startRegion("strict", 1, false);
        assertStatus("_search", negateQuery(STATUS_QUERY), 200);
        assertStatus("_delete_by_query", negateQuery(STATUS_QUERY), 200);
    }

    @Test
    void searchesWhileHomeEnforcesStrictForARollback() throws IOException {
        startRegion("strict", 2, true);
        assertStatus("_search", negateQuery(STATUS_QUERY), 200);
    }
}
