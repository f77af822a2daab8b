package dev.tidemark.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.custom.CustomAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class AnalysisComponentsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'type': 'icu_analyzer' | Ｓtraße Résumé | strasse/resume
            'tokenizer': 'icu_tokenizer' | สวัสดีครับ | สวัสดี/ครับ
            'tokenizer': 'keyword', 'char_filter': 'icu_normalizer' | ①Ａ | 1a
            'tokenizer': 'standard', 'filter': 'swedish_folding' | Åsa åé | Åsa/åe
            'tokenizer': 'standard', 'filter': 'latin' | Куртка | Kurtka
            'tokenizer': 'path_hierarchy' | /a/b | /a//a/b
            'tokenizer': 'standard', 'filter': 'parts' | winterjacke | winterjacke/winter/jacke
            """)
    void analyzesAText(String analyzer, String text, String expectedTerms) throws IOException {
        Schema schema = createSchema("""
                'filter': {'swedish_folding': {'type': 'icu_folding', 'unicode_set_filter': '[^åÅ]'}, 'latin': {'type': 'icu_transform', 'id': 'Any-Latin'},
                  'parts': {'type': 'dictionary_decompounder', 'word_list': ['winter', 'jacke']}}""", analyzer);
        assertThat(String.join("/", listTerms(schema.getAnalyzer(), text))).isEqualTo(expectedTerms);
    }

    @Test
    void yieldsTheTermsOfLucenesIcuFactories() throws IOException {
        List<String> parts =
                List.of("関西国際空港", "ｻｰﾊﾞｰ", "の", "Żółć", "Їжак", "Ｔhe", "。", " ", "สวัสดี", "𠮷", "①", "ﷺ", "e\u0301");
        Analyzer actual = createSchema("'filter': {}", "'type': 'icu_analyzer'").getAnalyzer();
        Random random = new Random(1);
        try (Analyzer expected = CustomAnalyzer.builder()
                .addCharFilter("icuNormalizer2")
                .withTokenizer("icu")
                .addTokenFilter("icuFolding")
                .build()) {
            for (int i = 0; i < 300; i++) {
                String text = String.join(
                        "", random.ints(8, 0, parts.size()).mapToObj(parts::get).toList());
                assertThat(listTerms(actual, text)).isEqualTo(listTerms(expected, text));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'filter': {'f': {'type': 'icu_transform', 'id': 'Any-Hex; Any-Hex'}} | [id]
            'filter': {'f': {'type': 'icu_transform', 'id': 'Unknown-Script'}} | Unknown-Script
            'filter': {'f': {'type': 'icu_collation'}} | icu_collation
            'filter': {'f': {'type': 'dictionary_decompounder', 'word_list_path': 'words.txt'}} | word_list_path
            'tokenizer': {'t': {'type': 'kuromoji_tokenizer'}} | kuromoji_tokenizer
            'tokenizer': {'t': {'type': 'path_hierarchy', 'delimiter': '::'}} | [delimiter]
            """)
    void refusesAnInvalidDefinition(String components, String expectedReason) {
        assertThatThrownBy(() -> createSchema(components, "'type': 'standard'"))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedReason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'tokenizer': 'keyword', 'filter': 'icu_normalizer' | ﷺ | 1100 | immense term
            'type': 'icu_analyzer' | \u0301\u0316 | 10000 | steps
            'tokenizer': 'keyword', 'filter': 'icu_normalizer' | \u0301\u0316 | 1000 | combining marks
            'tokenizer': 'standard', 'filter': 'icu_transform' | 衣 | 40000 | steps
            'tokenizer': 'whitespace', 'filter': 'icu_transform' | 衣 | 8000 | steps
            'tokenizer': 'path_hierarchy' | / | 20000 | steps
            'tokenizer': 'icu_tokenizer' | . | 5000000 | steps
            """)
    void refusesATextBeyondTheLimitsAtHome(String analyzer, String character, int count, String expectedReason) {
        byte[] source = ("{\"t\": \"" + character.repeat(count) + "\"}").getBytes(UTF_8);
        assertThatThrownBy(() -> createSchema("'filter': {}", analyzer).validateSource("1", source, 10))
                .hasMessageContaining(expectedReason);
    }

    @Test
    void refusesALongRunOfCombiningMarksInANormalizer() {
        Schema schema = IndexingVersionTest.createSchema(
                "{'normalizer': {'n': {'filter': 'icu_normalizer'}}}",
                "{'t': {'type': 'keyword', 'normalizer': 'n'}}",
                Layout.CURRENT_INDEXING_VERSION);
        schema.validateSource("1", ("{\"t\": \"" + "e\u0301\u0316".repeat(1000) + "\"}").getBytes(UTF_8), 10);
        byte[] source = ("{\"t\": \"" + "\u0301\u0316".repeat(1000) + "\"}").getBytes(UTF_8);
        assertThatThrownBy(() -> schema.validateSource("1", source, 10)).hasMessageContaining("combining marks");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'type': 'icu_folding', 'unicode_set_filter': '[%s]' | \\\\p{Lu} | 25 | 0
            'type': 'icu_normalizer', 'unicode_set_filter': '[%s]' | [:Lu:] | 25 | 0
            'type': 'icu_transform', 'id': '[%s] Lower' | \\\\P{Lu} | 25 | 0
            'type': 'icu_transform', 'id': '[%s] Lower' | [:Lu:] | 1 | 25
            """)
    void limitsTheUnicodePropertiesOfANewDefinition(String template, String property, int filterCount, int useCount) {
        String filter = template.formatted(property.repeat(90));
        String filters = IntStream.range(0, filterCount)
                .mapToObj(number -> "'f" + number + "': {" + filter + "}")
                .collect(Collectors.joining(","));
        String analyzer =
                "{'tokenizer': 'keyword', 'filter': [" + String.join(",", Collections.nCopies(useCount, "'f0'")) + "]}";
        String analysis = "{'filter': {" + filters + "}, 'analyzer': {'default': " + analyzer + "}}";
        JsonNode body = Json.MAPPER.readTree(("{'settings': {'analysis': " + analysis + "}}").replace('\'', '"'));

        assertThatThrownBy(() -> Layouts.parseLayout(body, null, Settings.DEFAULTS))
                .hasMessageContaining("the index definition takes more than");
        assertThat(IndexingVersionTest.createSchema(analysis, "{}", 4))
                .as("a stored definition")
                .isNotNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'type': 'icu_folding', 'unicode_set_filter': '[{aa}-{zz}]'
            'type': 'icu_normalizer', 'unicode_set_filter': '[{aa} - \\u200e{zz}]'
            'type': 'icu_transform', 'id': '[{aa}-{zz}] Lower'
            """)
    void refusesARangeOfStringsInANewSet(String filter) {
        String analysis = "{'filter': {'f': {" + filter + "}}}";
        JsonNode body = Json.MAPPER.readTree(("{'settings': {'analysis': " + analysis + "}}").replace('\'', '"'));

        assertThatThrownBy(() -> Layouts.parseLayout(body, null, Settings.DEFAULTS))
                .hasMessageContaining("a range of strings");
        assertThat(IndexingVersionTest.createSchema(analysis, "{}", 4))
                .as("a stored definition")
                .isNotNull();
    }

    @Test
    void rebuildsASavedDocumentWithMoreIdeographsThanANewOneMayHave() {
        Schema schema = createSchema("'filter': {}", "'tokenizer': 'whitespace', 'filter': 'icu_transform'");
        schema.validateSource("1", ("{\"t\": \"" + "衣".repeat(7_000) + "\"}").getBytes(UTF_8), 10);
        byte[] source = ("{\"t\": \"" + "衣".repeat(54_000) + "\"}").getBytes(UTF_8);

        assertThatNoException().isThrownBy(() -> schema.getLimits().checkSavedLimits("1", source));
    }

    private static Schema createSchema(String components, String analyzer) {
        return IndexingVersionTest.createSchema(
                "{" + components + ", 'analyzer': {'default': {" + analyzer + "}}}",
                "{'t': {'type': 'text'}}",
                Layout.CURRENT_INDEXING_VERSION);
    }

    private static List<String> listTerms(Analyzer analyzer, String text) throws IOException {
        List<String> terms = new ArrayList<>();
        try (TokenStream tokens = analyzer.tokenStream("t", text)) {
            tokens.reset();
            while (tokens.incrementToken()) {
                terms.add(tokens.getAttribute(CharTermAttribute.class).toString());
            }
            tokens.end();
        }
        return terms;
    }
}
