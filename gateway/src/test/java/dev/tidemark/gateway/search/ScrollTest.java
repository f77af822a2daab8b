package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.gateway.read.FreshnessDemand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ScrollTest {
    private static final int PAGE_COUNT = 10;
    private static final int PAGE_SIZE = 10;

    /** Without a seed, {@code random_score} is seeded with the value of {@code now}. */
    @Test
    void evaluatesEveryPageAtTheTimeOfTheFirst() throws IOException, InterruptedException {
        try (SmallIndex index = new SmallIndex("{}", Collections.nCopies(PAGE_COUNT * PAGE_SIZE, "{}"))) {
            ReadOperations operations = index.fixture.operations;
            byte[] body = "{\"query\": {\"function_score\": {\"random_score\": {}}}}".getBytes(UTF_8);
            CompletableFuture<ReadResponse> response = operations.search(
                    "items", Map.of("scroll", "10m", "size", "" + PAGE_SIZE), body, FreshnessDemand.NONE, _ -> {});
            List<String> ids = new ArrayList<>();
            for (int pageIndex = 0; pageIndex < PAGE_COUNT; pageIndex++) {
                JsonNode page = Json.MAPPER.readTree(response.join().body());
                assertThat(page.has("error")).as("%s", page).isFalse();
                page.at("/hits/hits").forEach(hit -> ids.add(hit.get("_id").asString()));
                Thread.sleep(2);
                response = operations.continueScroll(
                        Json.MAPPER.createObjectNode().set("scroll_id", page.get("_scroll_id")),
                        FreshnessDemand.NONE,
                        _ -> {});
            }
            JsonNode lastPage = Json.MAPPER.readTree(response.join().body());

            assertThat(ids).doesNotHaveDuplicates().hasSize(PAGE_COUNT * PAGE_SIZE);
            assertThat(lastPage.at("/hits/hits")).hasToString("[]");
        }
    }

    @Test
    void opensAndContinuesOnTheSourceOfAMove() throws IOException {
        try (SmallIndex index = new SmallIndex("{}", List.of("{}", "{}"))) {
            index.fixture.clearPlacement();
            ReadOperations operations = index.fixture.operations;

            JsonNode first = Json.MAPPER.readTree(operations
                    .search(
                            "items",
                            Map.of("scroll", "10m", "size", "1"),
                            "{}".getBytes(UTF_8),
                            FreshnessDemand.NONE,
                            _ -> {})
                    .join()
                    .body());
            assertThat(first.at("/hits/hits")).as("%s", first).hasSize(1);
            JsonNode second = Json.MAPPER.readTree(operations
                    .continueScroll(
                            Json.MAPPER.createObjectNode().set("scroll_id", first.get("_scroll_id")),
                            FreshnessDemand.NONE,
                            _ -> {})
                    .join()
                    .body());
            assertThat(second.at("/hits/hits")).as("%s", second).hasSize(1);
        }
    }

    @Test
    void returnsTopHitsAndSuggestionsWithTheFirstPageAndNoUnrequestedSortValues() throws IOException {
        try (SmallIndex index =
                new SmallIndex("", "'title': {'type': 'text'}", "{'title': 'wool'}", "{'title': 'silk'}")) {
            ReadOperations operations = index.fixture.operations;
            byte[] body = Json.MAPPER.writeValueAsBytes(SearchFixture.parseJson("""
                    {'size': 1, 'query': {'match_all': {}}, 'aggs': {'first': {'top_hits': {'size': 1}}},
                     'suggest': {'words': {'text': 'wooll', 'term': {'field': 'title'}}}}"""));
            JsonNode first = Json.MAPPER.readTree(operations
                    .search("items", Map.of("scroll", "10m"), body, FreshnessDemand.NONE, _ -> {})
                    .join()
                    .body());
            assertThat(first.at("/aggregations/first/hits/hits"))
                    .as("%s", first)
                    .hasSize(1);
            assertThat(first.at("/suggest/words/0/options/0/text").asString()).isEqualTo("wool");
            JsonNode second = Json.MAPPER.readTree(operations
                    .continueScroll(
                            Json.MAPPER.createObjectNode().set("scroll_id", first.get("_scroll_id")),
                            FreshnessDemand.NONE,
                            _ -> {})
                    .join()
                    .body());
            assertThat(second.findValuesAsString("_id")).containsExactly("2");
            assertThat(second.has("suggest")).isFalse();
            assertThat(List.of(first, second))
                    .allMatch(page -> page.findValues("sort").isEmpty());
        }
    }

    @Test
    void keepsTheIdOfALargeSearchShortAndClosesAListOfIds() throws IOException {
        try (SmallIndex index = new SmallIndex("{}", Collections.nCopies(4, "{}"))) {
            ReadOperations operations = index.fixture.operations;
            byte[] body = "{\"size\": 1, \"query\": {\"ids\": {\"values\": %s}}}"
                    .formatted(IntStream.range(0, 3000)
                            .filter(id -> id != 2)
                            .boxed()
                            .toList())
                    .getBytes(UTF_8);
            List<String> scrollIds = new ArrayList<>();
            while (scrollIds.size() < 2) {
                JsonNode page = Json.MAPPER.readTree(operations
                        .search("items", Map.of("scroll", "10m"), body, FreshnessDemand.NONE, _ -> {})
                        .join()
                        .body());
                for (String expectedId : List.of("1", "3", "4", "", "")) {
                    assertThat(String.join("", page.findValuesAsString("_id"))).isEqualTo(expectedId);
                    assertThat(page.required("_scroll_id").asString().length()).isLessThan(1000);
                    page = Json.MAPPER.readTree(operations
                            .continueScroll(
                                    Json.MAPPER.createObjectNode().set("scroll_id", page.get("_scroll_id")),
                                    FreshnessDemand.NONE,
                                    _ -> {})
                            .join()
                            .body());
                }
                scrollIds.add(page.required("_scroll_id").asString());
            }
            assertThat(operations
                            .closeScrolls(Json.MAPPER.createObjectNode().put("scroll_id", String.join(",", scrollIds)))
                            .join()
                            .get("num_freed")
                            .asInt())
                    .isEqualTo(2);
        }
    }
}
