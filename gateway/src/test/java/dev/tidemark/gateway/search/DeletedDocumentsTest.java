package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A document that is deleted, but still in its segment, must change no response. */
class DeletedDocumentsTest {
    private static final String DEFINITION = """
            {'mappings': {'properties': {'title': {'type': 'text'}, 'brand': {'type': 'text'}, 'category': {'type': 'keyword'},
              'likes': {'type': 'long'}, 'indexed': {'type': 'long', 'doc_values': false},
              'location': {'type': 'geo_point', 'doc_values': false}}}}""";

    private static SmallIndex createIndex(String firstSource, List<String> otherSources) throws IOException {
        return new SmallIndex(
                DEFINITION,
                Stream.concat(Stream.of(firstSource), otherSources.stream()).toList());
    }

    private static void deleteFirstDocument(SmallIndex index) {
        index.fixture.advanceWatermark(List.of(new DocumentRecord.Delete(SearchFixture.WATERMARK, 1, "1", 2)));
    }

    @ParameterizedTest
    @CsvSource({"must, wool, 0", "must, wool, 1", "must_not, hat, 1"})
    void subtractsTheLastDocumentOfACrossFieldsTermFromCachedAggregations(
            String occurrence, String word, int tieBreaker) throws IOException {
        String body = """
                {'query': {'bool': {'filter': {'exists': {'field': 'category'}}, '%s':
                   {'multi_match': {'query': '%s', 'type': 'cross_fields', 'fields': ['title', 'brand'], 'tie_breaker': %d}}}},
                 'aggs': {'categories': {'terms': {'field': 'category'}}}}""".formatted(occurrence, word, tieBreaker);
        try (SmallIndex index = createIndex(
                "{'title': 'hat', 'brand': 'wool', 'category': 'clothes'}",
                Collections.nCopies(3000, "{'title': 'wool coat', 'category': 'clothes'}"))) {
            for (int i = 0; i < 5; i++) {
                index.executeSearch(body);
            }
            deleteFirstDocument(index);
            JsonNode response = index.executeSearch(body);
            assertThat(response.at("/hits/total/value").asInt()).isEqualTo(3000);
            assertThat(response.at("/aggregations/categories/buckets/0/doc_count")
                            .asInt())
                    .isEqualTo(3000);
            assertThat(index.fixture
                            .metrics
                            .get("tidemark.search.aggregation.cache.hits")
                            .functionCounter()
                            .count())
                    .isPositive();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{'likes': -1}"})
    void evaluatesNoFunctionOfADeletedDocumentUnderMinScore(String source) throws IOException {
        try (SmallIndex index = createIndex(source, Collections.nCopies(99, "{'likes': 2}"))) {
            deleteFirstDocument(index);
            String query = "{'function_score': {'field_value_factor': {'field': 'likes'}, 'min_score': 1}}";
            for (String template : List.of(
                    "{'query': %s}",
                    "{'query': {'function_score': {'field_value_factor': {'field': 'likes'}}}, 'min_score': 1}",
                    "{'query': {'bool': {'must_not': {'bool': {'must_not': %s}}}}}",
                    "{'query': %s, 'post_filter': {'match_all': {}}, 'aggs': {'likes': {'sum': {'field': 'likes'}}}}")) {
                assertThat(index.executeSearch(template.formatted(query))
                                .at("/hits/total/value")
                                .asInt())
                        .isEqualTo(99);
            }
        }
    }

    /** Each clause matches either every live document or none, and the opposite holds for the deleted one. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "'filter': {'exists': {'field': 'category'}}",
                "'filter': {'exists': {'field': 'categor*'}}",
                "'filter': {'range': {'category': {}}}",
                "'filter': {'range': {'indexed': {'lt': 5}}}",
                "'must_not': {'range': {'indexed': {'gt': 5}}}",
                "'filter': {'geo_bounding_box': {'location': {'top': 5, 'left': 0, 'bottom': 0, 'right': 5}}}"
            })
    void scoresAlikeBeforeAndAfterADeletedDocumentIsMergedAway(String clause) throws IOException {
        Random random = new Random(1);
        List<String> sources = Stream.generate(() -> random.ints(1 + random.nextInt(12), 0, 6)
                        .mapToObj(rank -> "w" + rank)
                        .collect(Collectors.joining(" ")))
                .map("{'title': '%s', 'category': 'coats', 'indexed': 1, 'location': '1,1'}"::formatted)
                .limit(300)
                .toList();
        String body = """
                {'size': 300, 'query': {'bool': {'should': [
                  {'bool': {'must': {'match': {'title': 'w0 w1'}}, %s}}, {'match': {'title': 'w2'}}]}}}""".formatted(clause);
        try (SmallIndex merged = new SmallIndex(DEFINITION, sources);
                SmallIndex unmerged = createIndex("{'indexed': 9, 'location': '9,9'}", sources)) {
            deleteFirstDocument(unmerged);
            assertThat(unmerged.executeSearch(body).findValues("_score"))
                    .isNotEmpty()
                    .isEqualTo(merged.executeSearch(body).findValues("_score"));
        }
    }
}
