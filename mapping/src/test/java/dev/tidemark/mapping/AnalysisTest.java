package dev.tidemark.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.Settings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnalysisTest {
    private static Schema createSchema(String definitions, String chain) {
        String definition = """
                {'settings': {'analysis': {%s, 'analyzer': {'default': {%s}}}},
                 'mappings': {'properties': {'t': {'type': 'text'}}}}""".formatted(definitions, chain);
        return Schema.of(
                Layouts.parseLayout(Json.MAPPER.readTree(definition.replace('\'', '"')), null, Settings.DEFAULTS));
    }

    private static Schema createFilterSchema(String filter) {
        return createSchema("'filter': {'f': {" + filter + "}}", "'tokenizer': 'whitespace', 'filter': ['f']");
    }

    private static String analyzeText(Schema schema, String text) throws IOException {
        List<String> terms = new ArrayList<>();
        try (TokenStream tokens = schema.getAnalyzer().tokenStream("t", text)) {
            tokens.reset();
            while (tokens.incrementToken()) {
                terms.add(tokens.getAttribute(CharTermAttribute.class).toString());
            }
        }
        return String.join("/", terms);
    }

    private static void assertRefused(Schema schema, String text, String expectedReason) {
        assertThatThrownBy(() -> schema.validateSource("1", ("{\"t\": \"" + text + "\"}").getBytes(UTF_8), 10))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedReason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'type': 'ngram', 'min_gram': 2, 'max_gram': 3 | abc | ab/abc/bc
            'type': 'shingle', 'token_separator': '' | a b | a/ab/b
            'type': 'unique' | a b a | a/b
            'type': 'stemmer', 'language': 'English' | running | run
            'type': 'snowball', 'language': 'german' | häuser | haus
            'type': 'word_delimiter_graph', 'type_table': ['# => ALPHA'], 'protected_words': ['a-b'] | WiFi5 c# a-b | Wi/Fi/5/c#/a-b
            'type': 'pattern_replace', 'pattern': '([0-9]+)cm', 'replacement': '$1' | 30cm | 30
            'type': 'elision', 'articles': ['l'], 'articles_case': true | L’eau | eau
            'type': 'stemmer_override', 'rules': ['mice, mouses => mouse'] | mice | mouse
            'type': 'lowercase', 'language': 'turkish' | ISI | ısı
            'type': 'cjk_width' | ＡＢ | AB
            """)
    void appliesATokenFilter(String filter, String text, String expected) throws IOException {
        Schema schema = createFilterSchema(filter);
        assertThat(analyzeText(schema, text)).isEqualTo(expected);
        assertThat(analyzeText(schema, text)).as("the reused token stream").isEqualTo(expected);
    }

    @Test
    void normalizesWithOnlyTheFiltersThatKeepOneToken() {
        Schema schema = createSchema(
                "'filter': {'f': {'type': 'asciifolding', 'preserve_original': true}}",
                "'tokenizer': 'standard', 'filter': ['lowercase', 'f', 'stop', 'ngram']");
        assertThat(schema.getAnalyzers()
                        .getAnalyzer("default")
                        .normalize("t", "Thé")
                        .utf8ToString())
                .isEqualTo("the");
    }

    @Test
    void splitsGramsAtCharactersOfOtherClasses() throws IOException {
        assertThat(analyzeText(
                        createSchema(
                                "'tokenizer': {'g': {'type': 'edge_ngram', 'token_chars': ['letter']}}",
                                "'tokenizer': 'g'"),
                        "abc-de"))
                .isEqualTo("a/ab/d/de");
    }

    @Test
    void refusesTextsThatExceedThePatternLimits() {
        String filter = "'type': 'pattern_replace', 'pattern': '%s', 'replacement': '%s'";
        assertRefused(createFilterSchema(filter.formatted("(a*)*\\\\1b", "")), "a".repeat(60), "steps per character");
        assertRefused(
                createSchema(
                        "'char_filter': {'c': {" + filter.formatted("(a|b)*", "") + "}}",
                        "'tokenizer': 'standard', 'char_filter': ['c']"),
                "ab".repeat(50_000),
                "repeats a group");
        assertRefused(createFilterSchema(filter.formatted("a", "x".repeat(900))), "a".repeat(200), "yields more than");
        assertThatThrownBy(() -> createFilterSchema(filter.formatted("a", "$1")))
                .hasMessageContaining("[replacement]");
    }

    @Test
    void refusesAtHomeWhatLuceneWouldRefuseOnTheReplicas() {
        assertRefused(
                createSchema(
                        "'filter': {}", "'tokenizer': 'whitespace', 'filter': ['keyword_repeat', 'word_delimiter']"),
                "a-b",
                "offsets");
        assertRefused(
                createSchema("'tokenizer': {'g': {'type': 'ngram', 'max_gram': 255}}", "'tokenizer': 'g'"),
                "a".repeat(4000),
                "tokens in all");
    }
}
