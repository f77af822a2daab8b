package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord.Put;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares replicas that hold different deleted documents with one that has only ever held the live ones. */
class ReplicaScoresTest {
    private static final int WRITE_COUNT = 12_000;
    private static final int ID_COUNT = 4000;
    private static final String DEFINITION = """
            {'settings': {'number_of_shards': 2, 'analysis': {
               'filter': {'synonyms': {'type': 'synonym', 'synonyms': ['w3, obsolete', 'w4, w5']}},
               'analyzer': {'synonyms': {'tokenizer': 'standard', 'filter': ['synonyms']}}}},
             'mappings': {'properties': {'title': {'type': 'text', 'search_analyzer': 'synonyms'},
               'description': {'type': 'text'}, 'note': {'type': 'text', 'analyzer': 'synonyms'},
               'sold': {'type': 'boolean'}}}}""";
    private static final List<SearchFixture> REPLICAS = new ArrayList<>();

    @BeforeAll
    static void buildReplicas() throws IOException {
        Random random = new Random(1);
        List<Put> puts = new ArrayList<>();
        Map<String, Put> livePuts = new HashMap<>();
        for (int seqNo = 1; seqNo <= WRITE_COUNT; seqNo++) {
            // The last writes replace every document that has the word "obsolete".
            int remainingCount = WRITE_COUNT - seqNo;
            int id = remainingCount < 50 ? remainingCount : random.nextInt(ID_COUNT);
            ObjectNode source = Json.MAPPER
                    .createObjectNode()
                    .put("title", createText(random, 8) + (id < 50 && remainingCount >= 50 ? " obsolete" : ""))
                    .put("description", createText(random, 150))
                    .put("note", random.nextInt(5) == 0 ? createText(random, 5) : null)
                    .put("sold", random.nextBoolean());
            puts.add(new Put(seqNo, 1, "id" + id, 1, Json.MAPPER.writeValueAsBytes(source)));
            livePuts.put("id" + id, puts.getLast());
        }
        List<Put> sortedLivePuts = livePuts.values().stream()
                .sorted(Comparator.comparingLong(Put::seqNo))
                .toList();
        REPLICAS.add(new SearchFixture(DEFINITION, sortedLivePuts, 1, Map.of()));
        REPLICAS.add(new SearchFixture(DEFINITION, puts, 2, Map.of()));
        REPLICAS.add(new SearchFixture(DEFINITION, puts, 3, Map.of("search.postings_cache_ratio", "0")));
    }

    @AfterAll
    static void closeReplicas() {
        REPLICAS.forEach(SearchFixture::close);
    }

    private static String createText(Random random, int maxWordCount) {
        return random.ints(1 + random.nextInt(maxWordCount), 0, 30)
                .mapToObj(rank -> "w" + rank)
                .collect(Collectors.joining(" "));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'match': {'title': 'w1'}}",
                "{'match': {'description': {'query': 'w1 w2', 'operator': 'and'}}}",
                "{'match': {'title': 'w1 w3 w4'}}",
                "{'match_phrase': {'title': 'w1 w3'}}",
                "{'match_phrase': {'description': {'query': 'w1 w2', 'slop': 2}}}",
                "{'multi_match': {'query': 'w1 w4', 'fields': ['title^3', 'description', 'note']}}",
                "{'multi_match': {'query': 'w1 w3', 'type': 'cross_fields', 'fields': ['title^3', 'note']}}",
                "{'match': {'title': {'query': 'w11 obsolet', 'fuzziness': 1}}}",
                "{'match_phrase_prefix': {'description': 'w1 w2'}}",
                "{'term': {'sold': true}}"
            })
    void scoresDoNotDependOnDeletedDocuments(String query) {
        String body = "{'query': %s, 'sort': ['_score', '_id'], 'size': 50, '_source': false}".formatted(query);
        JsonNode expected = REPLICAS.getFirst().executeSearch(body).required("hits");
        assertThat(expected.required("hits")).isNotEmpty();
        for (int round = 0; round < 5; round++) {
            for (SearchFixture replica : REPLICAS) {
                assertThat(replica.executeSearch(body).required("hits")).isEqualTo(expected);
            }
        }
    }

    /** The expected score is that of OpenSearch 3.5. */
    @Test
    void countsAKeywordWithNormsAndFrequenciesAsOneToken() throws IOException {
        try (SmallIndex index = new SmallIndex(
                "",
                "'tag': {'type': 'keyword', 'norms': true, 'index_options': 'freqs'}",
                "{'tag': 'wool'}",
                "{'tag': 'silk'}")) {
            assertThat(index.searchScores("{'fuzzy': {'tag': 'wool'}}"))
                    .containsExactly(new double[] {0.31506687}, within(1e-6));
        }
    }
}
