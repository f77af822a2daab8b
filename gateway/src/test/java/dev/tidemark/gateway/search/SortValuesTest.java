package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.gateway.read.FreshnessDemand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class SortValuesTest {
    private static SearchFixture createFixture(String type, String... values) throws IOException {
        List<Put> puts = IntStream.range(0, values.length)
                .mapToObj(i -> new Put(i + 1, 1, "id" + i, 1, ("{\"n\": " + values[i] + "}").getBytes(UTF_8)))
                .toList();
        return new SearchFixture(
                "{'mappings': {'properties': {'n': {'type': '%s'}}}}".formatted(type), puts, 1, Map.of());
    }

    @Test
    void sortsByDistanceWithIgnoreUnmapped() throws IOException {
        try (SearchFixture fixture = createFixture("geo_point", "[3, 49]", "[2.4, 48.4]")) {
            JsonNode response =
                    fixture.executeSearch("{'sort': [{'_geo_distance': {'n': [2.5, 48.5], 'ignore_unmapped': true}}]}");
            assertThat(response.at("/hits/hits").findValuesAsString("_id"))
                    .as(response.toString())
                    .containsExactly("id1", "id0");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "long, asc, 9223372036854776000",
        "long, desc, -9223372036854776000",
        "date, asc, 9.223372036854776e18",
        "date, desc, -9223372036854776000",
        "date, asc, \"9223372036854775807\"",
        "long, desc, \"-9223372036854776000\""
    })
    void continuesAfterAMissingValueThatTheClientParsedAsADouble(String type, String order, String value)
            throws IOException {
        try (SearchFixture fixture = createFixture(type, "5", "null", "null")) {
            JsonNode response = fixture.executeSearch(
                    "{'sort': [{'n': '%s'}, '_id'], 'search_after': [%s, 'id1']}".formatted(order, value));
            assertThat(response.at("/hits/hits").findValuesAsString("_id"))
                    .as(response.toString())
                    .containsExactly("id2");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "sum; [9007199254740993, 2]; 9007199254740995",
                "sum; [9223372036854775807, 2]; 9223372036854775807",
                "avg; [9007199254740993, 9007199254740997]; 9007199254740995",
                "avg; [-1, -2]; -1",
                "avg; [1, 2]; 2",
                "median; [1, 9007199254740993, 9007199254740999]; 9007199254740993",
                "median; [9223372036854775805, 9223372036854775806]; 9223372036854775806"
            })
    void reducesLongsExactly(String mode, String values, long expected) throws IOException {
        try (SearchFixture fixture = createFixture("long", values)) {
            JsonNode response = fixture.executeSearch("{'sort': [{'n': {'mode': '%s'}}]}".formatted(mode));
            assertThat(response.at("/hits/hits/0/sort/0").asLong()).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "long, null",
        "date, null",
        "long, 9223372036854775807",
        "long, -9223372036854775808",
        "double, null",
        "float, 7.038531e-26",
        "float, -7.038531e-26"
    })
    void pagesThroughEveryDocumentOfARunOfEqualValues(String type, String value) throws IOException {
        String[] values = IntStream.range(0, 200)
                .mapToObj(i -> i % 10 == 0 ? Integer.toString(i) : value)
                .toArray(String[]::new);
        try (SearchFixture fixture = createFixture(type, values)) {
            for (String order : List.of("asc", "desc")) {
                String sort = "'sort': [{'n': '%s'}, '_doc']".formatted(order);
                List<String> ids = new ArrayList<>();
                JsonNode hits = fixture.executeSearch("{" + sort + "}").at("/hits/hits");
                while (!hits.isEmpty() && ids.size() <= values.length) {
                    ids.addAll(hits.findValuesAsString("_id"));
                    hits = fixture.executeSearch("{%s, 'search_after': %s}"
                                    .formatted(sort, hits.get(hits.size() - 1).get("sort")))
                            .at("/hits/hits");
                }
                assertThat(ids)
                        .hasSize(values.length)
                        .isEqualTo(fixture.executeSearch("{'size': 200, " + sort + "}")
                                .findValuesAsString("_id"));
                assertThat(listIdsByScroll(fixture, "{'sort': {'n': '%s'}}".formatted(order), values.length))
                        .containsExactlyInAnyOrderElementsOf(ids);
            }
        }
    }

    /** Ends at the first empty page, or once there are more than {@code maxHitCount} hits. */
    private static List<String> listIdsByScroll(SearchFixture fixture, String body, int maxHitCount) {
        byte[] request = Json.MAPPER.writeValueAsBytes(SearchFixture.parseJson(body));
        JsonNode page = Json.MAPPER.readTree(fixture.operations
                .search("items", Map.of("scroll", "10m"), request, FreshnessDemand.NONE, _ -> {})
                .join()
                .body());
        List<String> ids = new ArrayList<>();
        while (!page.at("/hits/hits").isEmpty() && ids.size() <= maxHitCount) {
            ids.addAll(page.findValuesAsString("_id"));
            page = Json.MAPPER.readTree(fixture.operations
                    .continueScroll(
                            Json.MAPPER.createObjectNode().set("scroll_id", page.get("_scroll_id")),
                            FreshnessDemand.NONE,
                            _ -> {})
                    .join()
                    .body());
        }
        return ids;
    }

    @Test
    void readsAQuotedMissingDateAsMilliseconds() throws IOException {
        try (SmallIndex dates = new SmallIndex("", "'created': {'type': 'date', 'format': 'epoch_second'}", "{}")) {
            assertThat(dates.executeSearch("{'sort': {'created': {'missing': '1700000000000'}}}")
                            .at("/hits/hits/0/sort/0")
                            .asLong())
                    .isEqualTo(1_700_000_000_000L);
        }
    }
}
