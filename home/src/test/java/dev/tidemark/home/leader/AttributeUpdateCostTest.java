package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.home.WriteOperation;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttributeUpdateCostTest {
    @ParameterizedTest
    @CsvSource({"0, 240, 350", "15, 850, 1300"})
    void chargesAnIncrementForTheFieldsThatItsRecordRepeats(int changedFieldCount, long minCost, long maxCost) {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(Writes.INDEX_NAME, "{'mappings':{'dynamic':false,'properties':{'views':{'type':'long'}}}}");
        home.write(
                Writes.createIndexWrite("a", formatSource(changedFieldCount, "x")),
                Writes.createIndexWrite("a", formatSource(changedFieldCount, "y")));
        long initialCost = home.committedCost;

        home.write(Collections.nCopies(1000, Writes.createUpdate("a", "{'script':'ctx._source.views++'}"))
                .toArray(WriteOperation[]::new));

        assertThat(home.listCommittedRecords())
                .filteredOn(DocumentRecord.Put.class::isInstance)
                .hasSizeLessThan(3);
        assertThat(home.committedCost - initialCost).isBetween(minCost, maxCost);
    }

    private static String formatSource(int fieldCount, String letter) {
        return IntStream.range(0, fieldCount)
                .mapToObj(index -> "'note" + index + "':'" + letter.repeat(60) + "',")
                .collect(Collectors.joining("", "{", "'views':0}"));
    }
}
