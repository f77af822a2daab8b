package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.memory.MemorySegment;
import dev.tidemark.index.search.RandomDefinitions.Definition;
import dev.tidemark.mapping.AffectedFields;
import dev.tidemark.mapping.Schema;
import dev.tidemark.testkit.TestSeeds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Without building a segment, it tries far more changes of a definition than {@link BuildEquivalenceTest} can. */
class AffectedFieldsTest {
    private static final int DEFINITION_COUNT = 20;

    /** {@code errors} are those for which a field is omitted. */
    private record Indexing(List<String> lines, List<String> errors) {}

    static IntStream listSeeds() {
        return TestSeeds.listSeeds(0, 2);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyOtherFieldIsIndexedAsBefore(int seed) throws IOException {
        Random random = new Random(seed);
        RandomDefinitions definitions = new RandomDefinitions(random);
        for (int round = 0; round < DEFINITION_COUNT; round++) {
            RandomSources sources = new RandomSources(random, 1000, false);
            sources.createWrites(10);
            List<Put> puts = sources.listDocuments(HashRange.ALL);
            Definition old = definitions.createDefinition();
            Indexing before = indexDocuments(old.layout(), puts);
            for (String part : RandomDefinitions.listParts()) {
                Definition next = definitions.changeParts(old.variants(), List.of(part));
                Indexing after = indexDocuments(next.layout(), puts);
                checkChange(old, before, next, after);
                checkChange(next, after, old, before);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            /settings/number_of_shards      | 5                                                     | []                       | false
            /mappings/_source               | {'excludes': ['body']}                                | []                       | false
            /mappings/properties/body       | {'type': 'text', 'search_analyzer': 'english'}        | []                       | false
            /mappings/properties/body       | {'type': 'text', 'analyzer': 'english'}               | [body]                   | true
            /mappings/properties/body       | {'type': 'text', 'copy_to': 'all'}                    | [all, all.raw]           | true
            /mappings/properties/all        | {'type': 'text'}                                      | [all.raw]                | false
            /mappings/properties/price      | {'type': 'long'}                                      | [_field_names, price]    | true
            /mappings/date_detection        | false                                                 | [_field_names]           | true
            /settings/analysis/filter/words | {'type': 'stop', 'stopwords': ['b']}                  | [title]                  | true
            /version                        | 4                                                     | all fields               | true
            """)
    void namesOnlyWhatChanges(String part, String variant, String expectedFields, boolean requiresParsing) {
        Map<String, String> variants = new HashMap<>(Map.of(
                "/settings/analysis/filter/words", "{'type': 'stop', 'stopwords': ['a']}",
                "/settings/analysis/analyzer/custom", "{'tokenizer': 'standard', 'filter': ['words']}",
                "/mappings/properties/title", "{'type': 'text', 'analyzer': 'custom', 'copy_to': 'all'}",
                "/mappings/properties/body", "{'type': 'text'}",
                "/mappings/properties/all", "{'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}",
                "/mappings/properties/offers", "{'type': 'nested', 'properties': {'note': {'type': 'text'}}}"));
        Layout old = RandomDefinitions.parseLayout(variants);
        variants.put(part, variant);

        AffectedFields fields = AffectedFields.compareLayouts(old, RandomDefinitions.parseLayout(variants));

        assertThat(fields).hasToString(expectedFields);
        assertThat(fields.requiresParsing()).isEqualTo(requiresParsing);
    }

    private static void checkChange(Definition old, Indexing before, Definition next, Indexing after) {
        AffectedFields fields = AffectedFields.compareLayouts(old.layout(), next.layout());
        if (!before.errors().isEmpty()) {
            return;
        }
        String description = "the change from " + old.variants() + " to " + next.variants() + " affects " + fields;
        assertThat(listOtherLines(after, fields)).as("%s", description).isEqualTo(listOtherLines(before, fields));
        assertThat(after.errors().isEmpty() || fields.requiresParsing())
                .as("%s", description)
                .isTrue();
    }

    private static List<String> listOtherLines(Indexing indexing, AffectedFields fields) {
        return indexing.lines().stream()
                .filter(line -> !fields.containsField(line.substring(0, line.indexOf(' '))))
                .toList();
    }

    private static Indexing indexDocuments(Layout layout, List<Put> puts) throws IOException {
        Schema schema = Schema.of(layout);
        MemorySegment segment = new MemorySegment(schema.getAnalyzer());
        List<String> errors = new ArrayList<>();
        for (Put put : puts) {
            segment.addDocument(schema.createDocument(put, false, error -> errors.add(error.getReason())));
        }
        List<String> lines = new ArrayList<>();
        IndexedDocuments.describeDocuments(segment.openReader(), true)
                .forEach((id, documentLines) -> documentLines.forEach(line -> lines.add(line + " in " + id)));
        return new Indexing(lines, errors);
    }
}
