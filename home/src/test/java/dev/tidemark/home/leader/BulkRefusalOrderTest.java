package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client repeats the items that get 429, so none of them may precede an item that has executed. */
class BulkRefusalOrderTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void refusesEveryItemAfterOneThatTimesOut(long seed) {
        SimulatedHome home = new SimulatedHome(seed, Map.of("write.queue_timeout", "1ms"));
        home.createIndex(Writes.INDEX_NAME, """
                {'settings': {'analysis': {'filter.g': {'type': 'ngram', 'min_gram': 3, 'max_gram': 3},
                                           'analyzer.default': {'tokenizer': 'keyword', 'filter': 'g'}}},
                 'mappings': {'properties': {'t': {'type': 'text'}}}}""");
        // With some seeds, the timeout ends while the large item waits in a slice. Its analysis then cannot be
        // deferred.
        WriteOperation[] operations = IntStream.range(0, 6000)
                .mapToObj(index -> index == 3000
                        ? Writes.createIndexWrite("id" + index, "{'t': '" + "a".repeat(5_000) + "'}")
                        : Writes.createIndexWrite("id" + index, "{}"))
                .toArray(WriteOperation[]::new);

        List<Integer> statuses =
                home.write(operations).stream().map(WriteResult::getHttpStatus).toList();

        assertThat(statuses.stream().dropWhile(status -> status != 429)).containsOnly(429);
    }
}
