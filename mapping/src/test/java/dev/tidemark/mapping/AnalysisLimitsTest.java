package dev.tidemark.mapping;

import static dev.tidemark.mapping.IndexingVersionTest.createSchema;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.DocumentRecord.Put;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.TokenStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

class AnalysisLimitsTest {
    private static final String PREFIX_ANALYSIS = """
            {'filter': {'prefixes': {'type': 'edge_ngram', 'max_gram': 255}},
             'analyzer': {'default': {'tokenizer': 'standard', 'filter': 'prefixes'}}}""";

    @Test
    void listsSelectedValuesWithinTheDeadline() {
        Schema schema = createSchema("{}", "{'t': {'type': 'text'}, 'k': {'type': 'keyword'}}", 2);
        byte[] source = ("{\"t\": \"coat\", \"k\": [" + "1,".repeat(2_000) + "1]}").getBytes(UTF_8);
        ApiException timeout = new ApiException(504, "timeout_exception", "the deadline has expired");

        assertThat(schema.listFieldValues("1", source, Set.of("t"), () -> {}))
                .isNotEmpty()
                .allMatch(field -> field.name().equals("t"));
        assertThatThrownBy(() -> schema.listFilteredValues("1", source, Set.of("t"), () -> {
                    throw timeout;
                }))
                .isSameAs(timeout);
    }

    @ParameterizedTest
    @ValueSource(strings = {"m", "mappings"})
    void limitsTheTotalLengthOfMappingRules(String filterName) {
        ObjectNode analysis = Json.MAPPER.createObjectNode();
        ArrayNode rules =
                analysis.putObject("char_filter").putObject(filterName).putArray("mappings");
        rules.add("a".repeat(600_000) + "=>c");
        DefinitionLimits.checkAnalysis(analysis);
        rules.add("b".repeat(600_000) + "=>c");

        assertThatThrownBy(() -> DefinitionLimits.checkAnalysis(analysis))
                .hasMessageContaining("more than 1048576 characters");
    }

    @Test
    void limitsThePrefixesOfLongWords() {
        Schema schema = createSchema(PREFIX_ANALYSIS, createMultiFields("'type': 'text'", 32), 2);

        assertRejected(schema, "'" + ("x".repeat(255) + " ").repeat(40) + "'", "more than 2000000 tokens");
        assertAccepted(schema, "'" + "coat ".repeat(5_000) + "'");
    }

    /** The syntax error after the text would be reported if validation analyzed all of it before counting. */
    @Test
    void stopsAtTheLimit() {
        Schema schema = createSchema(PREFIX_ANALYSIS, createMultiFields("'type': 'text'", 32), 2);

        assertRejected(schema, "'" + ("x".repeat(255) + " ").repeat(4_000) + "' !", "more than 2000000 tokens");
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "keyword", "long"})
    void limitsTheCopiesOfAnArray(String type) {
        Schema schema = createSchema("{}", createMultiFields("'type': '" + type + "'", 100), 2);

        assertRejected(schema, "[" + "1,".repeat(20_000) + "1]", "more than 2000000 tokens");
    }

    @Test
    void countsNullValuesAndSynonyms() {
        String nullValue = "'type': 'keyword', 'null_value': '" + "x".repeat(32_000) + "'";
        Schema synonyms = createSchema(
                createSynonymAnalysis("a => " + joinItems(2_000, i -> "w" + i)), "{'f': {'type': 'text'}}", 2);

        assertRejected(
                createSchema("{}", createMultiFields(nullValue, 1), 2), "[" + "null,".repeat(600) + "1]", "tokens");
        assertRejected(synonyms, "'" + "a ".repeat(1_010) + "'", "tokens");
    }

    @Test
    void acceptsAMegabyteOfTextInSeveralFields() {
        assertAccepted(
                createSchema("{}", createMultiFields("'type': 'text'", 4), 2), "'" + "coat ".repeat(200_000) + "'");
    }

    @Test
    void limitsTheOutputOfChainedCharacterFilters() {
        IntFunction<Schema> schemaFactory = filterCount -> createSchema(
                "{'char_filter': {'m': {'type': 'mapping', 'mappings': 'é => éééé'}}, 'analyzer': {'default': "
                        + "{'tokenizer': 'keyword', 'char_filter': [" + joinItems(filterCount, _ -> "'m'") + "]}}}",
                "{'f': {'type': 'text'}}",
                2);

        assertRejected(schemaFactory.apply(2), "'" + "é".repeat(1_500) + "'", "immense term");
        assertRejected(schemaFactory.apply(9), "'é'", "more than 16 times");
        assertAccepted(schemaFactory.apply(9), "'coat'");
    }

    @Test
    void limitsTheSynonymPairsOfANewIndex() {
        assertThatThrownBy(() -> createSchema(createSynonymAnalysis(joinItems(2_000, i -> "w" + i)), "{}", 2))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("more than 2000000 pairs");
        String manyRules = joinItems(20_000, i -> "'a" + i + ", b" + i + ", c" + i + "'");
        assertAccepted(
                createSchema(
                        createSynonymAnalysis(manyRules.substring(1, manyRules.length() - 1)),
                        "{'f': {'type': 'text'}}",
                        2),
                "'a1 b2'");
    }

    @Test
    void indexesASavedDocumentThatExceedsALaterLimit() {
        assertRejectedOnlyAtHome(
                createSchema(PREFIX_ANALYSIS, createMultiFields("'type': 'text'", 32), 1),
                "'" + ("x".repeat(255) + " ").repeat(40) + "'",
                "more than 2000000 tokens");
        assertRejectedOnlyAtHome(
                createChainSchema(
                        "'char_filter': {'m': {'type': 'mapping', 'mappings': 'a => aaaa'}}",
                        "'tokenizer': 'standard', 'char_filter': ['m', 'm', 'm']",
                        1),
                "'a'",
                "more than 16 times");
        assertRejectedOnlyAtHome(
                createChainSchema(
                        "'filter': {'short': {'type': 'length', 'max': 10}}",
                        "'tokenizer': 'keyword', 'filter': 'short'",
                        Layout.CURRENT_INDEXING_VERSION),
                "'" + "a".repeat(900_000) + "'",
                "steps");
    }

    @Test
    void limitsTheWorkOnALongToken() {
        Schema schema = createChainSchema(
                "'filter': {'g': {'type': 'ngram', 'min_gram': 3, 'max_gram': 3}}",
                "'tokenizer': 'keyword', 'filter': 'g'",
                2);

        assertRejectedAtHome(schema, "'" + "wool coat ".repeat(12_000) + "'", "more than 250000000 steps");
        assertAccepted(schema, "'" + "wool coat ".repeat(500) + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"<?", "<a <!--#", "<a \\u0022b=\\u0022"})
    void limitsTheRescansOfUnclosedTags(String fragment) {
        assertRejectedAtHome(createHtmlSchema(), "'" + fragment.repeat(12_000) + "'", "steps");
    }

    @Test
    void acceptsALongTextUnderAPatternOfManyWords() {
        String pattern = joinItems(100, i -> "blocked" + i).replace(',', '|');

        assertAccepted(
                createChainSchema(
                        "'char_filter': {'p': {'type': 'pattern_replace', 'pattern': '" + pattern + "'}}",
                        "'tokenizer': 'standard', 'char_filter': 'p'",
                        2),
                "'" + "wool coat ".repeat(10_000) + "'");
    }

    @Test
    void acceptsAMegabyteOfHtml() {
        assertAccepted(
                createHtmlSchema(),
                "'" + "<p class=\\u0022a<b\\u0022>1 < 2, <b>it\\u0027s</b><?x y?><br/></p>".repeat(20_000) + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(|)", "()?", "(?:a?|b?)", "[(]?\\\\Q[\\\\E?(|)"})
    void limitsBacktrackingThatReadsNoCharacter(String element) {
        Schema schema = createChainSchema(
                "'filter': {'p': {'type': 'pattern_replace', 'pattern': '\\\\z" + element.repeat(45) + "\\\\A'}}",
                "'tokenizer': 'standard', 'filter': 'p'",
                2);

        assertThatThrownBy(() -> AnalysisBudget.callWithin(
                        100_000, ArithmeticException::new, () -> schema.createDocument(createPut("'hello'"))))
                .isInstanceOf(ArithmeticException.class);
    }

    @Test
    void limitsStackedShinglesAlsoOutsideOfADocument() {
        Schema schema = createChainSchema(
                "'filter': {'s': {'type': 'shingle', 'min_shingle_size': 8, 'max_shingle_size': 8, 'output_unigrams': false}}",
                "'tokenizer': 'standard', 'filter': [" + joinItems(12, _ -> "'s'") + "]",
                2);
        String text = "wool coat ".repeat(50);

        assertRejectedAtHome(schema, "'" + text + "'", "steps");
        assertThatThrownBy(() -> schema.createDocument(createPut("'" + text + "'")))
                .isInstanceOf(ApiException.class);
        assertThatThrownBy(() -> {
                    try (TokenStream tokens = schema.getAnalyzer().tokenStream("f", text)) {
                        tokens.reset();
                        tokens.incrementToken();
                    }
                })
                .hasMessageContaining("steps");
    }

    @Test
    void limitsTheMalformedValuesThatAreIgnored() {
        Schema schema = createSchema("{}", createMultiFields("'type': 'long', 'ignore_malformed': true", 900), 2);

        assertRejectedAtHome(schema, "[" + "'x',".repeat(200) + "1]", "steps");
    }

    @Test
    void limitsOnlyNewDefinitions() {
        String chain = "'tokenizer': 'standard', 'filter': [" + joinItems(65, _ -> "'uppercase'") + "]";
        String properties =
                "{'" + "a".repeat(600) + "': {'properties': {'" + "b".repeat(600) + "': {'type': 'long'}}}}";

        assertThatThrownBy(
                        () -> LayoutsTest.parseLayout("{'settings': {'analysis.analyzer.a': {" + chain + "}}}", null))
                .hasMessage("[analysis.analyzer.a] has more than 64 filters");
        assertThatThrownBy(() -> LayoutsTest.parseLayout("{'mappings': {'properties': " + properties + "}}", null))
                .hasMessageContaining("more than 1024 characters");
        assertAccepted(createChainSchema("'filter': {}", chain, 2), "'coat'");
        assertThat(createSchema("{}", properties, 2).getFields()).hasSize(1);
    }

    private static Schema createHtmlSchema() {
        return createChainSchema("'filter': {}", "'tokenizer': 'standard', 'char_filter': 'html_strip'", 2);
    }

    private static Schema createChainSchema(String components, String chain, int indexingVersion) {
        return createSchema(
                "{" + components + ", 'analyzer': {'default': {" + chain + "}}}",
                "{'f': {'type': 'text'}}",
                indexingVersion);
    }

    private static void assertRejectedOnlyAtHome(Schema schema, String value, String reason) {
        assertRejectedAtHome(schema, value, reason);
        assertThat(schema.createDocument(createPut(value)))
                .anyMatch(field -> field.name().equals("f"));
    }

    private static void assertRejectedAtHome(Schema schema, String value, String reason) {
        Put put = createPut(value);
        assertThatThrownBy(() -> schema.validateSource(put.id(), put.source(), 10))
                .hasMessageContaining(reason);
    }

    private static String createSynonymAnalysis(String rule) {
        return "{'filter': {'s': {'type': 'synonym', 'synonyms': ['" + rule
                + "']}}, 'analyzer': {'default': {'tokenizer': 'standard', 'filter': 's'}}}";
    }

    private static String createMultiFields(String parameters, int count) {
        return "{'f': {" + parameters + ", 'fields': {" + joinItems(count, i -> "'m" + i + "': {" + parameters + "}")
                + "}}}";
    }

    private static String joinItems(int count, IntFunction<String> itemFactory) {
        return IntStream.range(0, count).mapToObj(itemFactory).collect(Collectors.joining(","));
    }

    /** A replica refuses it too, which fails a rebuild that meets such a document. */
    private static void assertRejected(Schema schema, String value, String reason) {
        Put put = createPut(value);
        assertThatThrownBy(() -> schema.validateSource(put.id(), put.source(), 10))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(reason);
        assertThatThrownBy(() -> schema.createDocument(put)).hasMessageContaining(reason);
    }

    private static void assertAccepted(Schema schema, String value) {
        Put put = createPut(value);
        schema.validateSource(put.id(), put.source(), 10);
        assertThat(schema.createDocument(put)).anyMatch(field -> field.name().equals("f"));
    }

    private static Put createPut(String value) {
        return new Put(
                1, 1, "id", 1, ("{'f': " + value + "}").replace('\'', '"').getBytes(UTF_8));
    }
}
