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

/** A list of terms is looked up in batches, which all shards of a node share. */
class LongTermListTest {
    private static final int DOCUMENT_COUNT = 3000;
    private static final int SELLER_COUNT = 1000;
    private static final String DEFINITION =
            "{'settings': {'number_of_shards': 3}, 'mappings': {'properties': {'seller': {'type': 'keyword'}}}}";

    @Test
    void matchesAndExcludesEveryTermOfTheList() throws IOException {
        List<Put> puts = IntStream.rangeClosed(1, DOCUMENT_COUNT)
                .mapToObj(number -> new Put(
                        number,
                        1,
                        "id" + number,
                        1,
                        ("{\"seller\":\"s" + number % SELLER_COUNT + "\"}").getBytes(UTF_8)))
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
                long matchCount =
                        sellers.stream().filter(seller -> seller < SELLER_COUNT).count()
                                * (DOCUMENT_COUNT / SELLER_COUNT);
                assertThat(countMatches(fixture, terms)).isEqualTo(matchCount);
                assertThat(countMatches(fixture, "{'bool': {'must_not': " + terms + "}}"))
                        .isEqualTo(DOCUMENT_COUNT - matchCount);
            }
        }
    }

    private static long countMatches(SearchFixture fixture, String query) {
        return fixture.executeSearch("{'query': " + query + "}")
                .at("/hits/total/value")
                .asLong();
    }
}
