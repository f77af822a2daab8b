package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord.Put;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A list of terms is looked up in batches, or compared with the values of few documents. */
class LongTermListTest {
    private static final int DOCUMENT_COUNT = 3000;
    private static final int SELLER_COUNT = 1000;
    private static final int GROUP_COUNT = 20;
    private static final String DEFINITION =
            "{'settings': {'number_of_shards': 3}, 'mappings': {'properties': {'seller': {'type': 'keyword'}, 'group': {'type': 'keyword'}}}}";

    @Test
    void matchesAndExcludesEveryTermOfTheList() throws IOException {
        List<Put> puts = IntStream.rangeClosed(1, DOCUMENT_COUNT)
                .mapToObj(number -> new Put(
                        number, 1, "id" + number, 1, createSource(number).getBytes(UTF_8)))
                .toList();
        Random random = new Random(1);
        try (SearchFixture fixture = new SearchFixture(DEFINITION, puts, 3, Map.of())) {
            for (int termCount : List.of(3, 4, 16, 17, 127, 128, 129, 256, 5000)) {
                Set<Integer> sellers = random.ints(0, Math.max(SELLER_COUNT, 2 * termCount))
                        .distinct()
                        .limit(termCount)
                        .boxed()
                        .collect(Collectors.toSet());
                String terms = sellers.stream()
                        .map(seller -> "'s" + seller + "'")
                        .collect(Collectors.joining(",", "{'terms': {'seller': [", "]}}"));
                // Beside a group, which has few documents, a long list is compared with their values.
                for (int groupCount : List.of(1, GROUP_COUNT)) {
                    String filter = groupCount == 1 ? "{'match_all': {}}" : "{'term': {'group': '0'}}";
                    long matchCount = IntStream.rangeClosed(1, DOCUMENT_COUNT)
                            .filter(number -> number % groupCount == 0
                                    && listSellers(number).stream().anyMatch(sellers::contains))
                            .count();
                    String query = "{'bool': {'filter': " + filter + ", '%s': " + terms + "}}";
                    assertThat(countMatches(fixture, query.formatted("must"))).isEqualTo(matchCount);
                    assertThat(countMatches(fixture, query.formatted("must_not")))
                            .isEqualTo(DOCUMENT_COUNT / groupCount - matchCount);
                }
            }
        }
    }

    /** Returns 0 to 2 sellers. */
    private static List<Integer> listSellers(int number) {
        return List.of(number * 7 % SELLER_COUNT, number / 3).subList(0, number % 3);
    }

    private static String createSource(int number) {
        return listSellers(number).stream()
                .map(seller -> "\"s" + seller + "\"")
                .collect(Collectors.joining(",", "{\"group\":\"" + number % GROUP_COUNT + "\",\"seller\":[", "]}"));
    }

    private static long countMatches(SearchFixture fixture, String query) {
        return fixture.executeSearch("{'query': " + query + "}")
                .at("/hits/total/value")
                .asLong();
    }
}
