package dev.tidemark.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;

class CsvRowReaderTest {
    @Property(tries = 300)
    void detectsTheDelimiterAndReadsEveryCell(
            @ForAll("generateCells") List<String> cells, @ForAll @IntRange(max = 3) int delimiterIndex)
            throws IOException {
        StringBuilder text = new StringBuilder();
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(",;\t|".charAt(delimiterIndex))
                .setQuoteMode(QuoteMode.ALL)
                .get();
        try (CSVPrinter printer = format.print(text)) {
            printer.printRecord("title", "city");
            for (String cell : cells) {
                printer.printRecord(cell, "Oslo");
            }
        }
        RowReader reader = new CsvRowReader(
                new BufferedReader(new StringReader(text.toString())), text.toString(), new InputOptions(), _ -> {});

        for (String cell : cells) {
            assertThat(((Row.Parsed) reader.readRow()).fields())
                    .isEqualTo(Json.MAPPER.createObjectNode().put("title", cell).put("city", "Oslo"));
        }
        assertThat(reader.readRow()).isNull();
    }

    @Example
    void ignoresTabsInTheQuotedCellsOfAnotherDelimiter() throws IOException {
        detectsTheDelimiterAndReadsEveryCell(List.of("<\ta\n\t>"), 3);
    }

    @Provide
    Arbitrary<List<String>> generateCells() {
        return Arbitraries.strings()
                .withChars("a1é,;|\t\n\" #")
                .ofMaxLength(8)
                .map(cell -> "<" + cell + ">")
                .list()
                .ofMaxSize(6);
    }
}
