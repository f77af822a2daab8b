package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class LayoutsTest {
    static Layout parseLayout(String body, Layout previous) {
        return Layouts.parseLayout(Json.MAPPER.readTree(body.replace('\'', '"')), previous, Settings.DEFAULTS);
    }

    @Test
    void rejectsAnUnpairedSurrogate() {
        assertThatThrownBy(() -> parseLayout(
                        "{'mappings': {'properties': {'k': {'type': 'keyword', 'null_value': '\\ud800'}}}}", null))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("unpaired surrogate");
    }

    @Test
    void normalizesEveryFormOfSettingsAndFieldNames() {
        Layout nested = parseLayout("""
                {'settings': {'index': {'number_of_shards': 3, 'sort': {'field': 'a.b'}}},
                 'mappings': {'properties': {'a': {'type': 'object', 'properties': {'b': {'type': 'long'}}}}}}""", null);
        Layout dotted = parseLayout("""
                {'settings': {'sort.field': 'a.b', 'index.number_of_shards': '3'},
                 'mappings': {'properties': {'a.b': {'type': 'long'}}}}""", null);

        assertThat(dotted).isEqualTo(nested);
        assertThat(nested.shardCount()).isEqualTo(3);
        assertThat(nested.replicaCount()).isEqualTo(1);
        assertThat(parseLayout(
                        "{'settings':" + Layouts.renderSettings(nested) + ",'mappings':"
                                + Layouts.renderMappings(nested) + "}",
                        null))
                .isEqualTo(nested);
    }

    @Test
    void keepsWhatARebuildOmitsAndResetsNullSettings() {
        Layout first = parseLayout("""
                {'settings': {'number_of_replicas': 2, 'allow_recreate': true, 'sort.field': 'a',
                              'analysis.analyzer.mine.type': 'english'},
                 'mappings': {'properties': {'a': {'type': 'long'}, 't': {'type': 'text', 'analyzer': 'mine'}}}}""", null);

        Layout second =
                parseLayout("{'settings': {'number_of_shards': 4, 'analysis.analyzer.other.type': 'simple'}}", first);

        assertThat(second)
                .extracting(Layout::shardCount, Layout::replicaCount, Layout::allowRecreate, Layout::mappingsJson)
                .containsExactly(4, 2, true, first.mappingsJson());
        assertThat(Schema.of(second).getSortKeys()).hasSize(1);
        assertThat(Schema.of(parseLayout("{'settings': {'sort': null}}", second))
                        .getSortKeys())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'aliases': {}} | aliases
            {'settings': {'default_pipeline': 'a'}} | default_pipeline
            {'settings': {'number_of_shards': 0}} | number_of_shards
            {'settings': {'number_of_shards': 1, 'index.number_of_shards': 2}} | number_of_shards
            {'settings': {'sort.field': 'absent'}} | absent
            {'settings': {'analysis.filter.f.type': 'hunspell'}} | hunspell
            {'settings': {'analysis.filter.f': {'type': 'stemmer', 'language': 'klingon'}}} | klingon
            {'settings': {'analysis.filter.f': {'type': 'synonym', 'synonyms_path': 'a.txt'}}} | synonyms_path
            {'mappings': {'dynamic': 'runtime'}} | runtime
            {'mappings': {'_routing': {'required': true}}} | required
            {'mappings': {'_source': {'enabled': false}}} | enabled
            {'mappings': {'dynamic_templates': [{'a': {'match_pattern': 'regex', 'mapping': {}}}]}} | match_pattern
            {'mappings': {'dynamic_templates': [{'a': {'mapping': {'copy_to': 'absent'}}}]}} | dynamic
            {'mappings': {'properties': {'a': {'type': 'nested', 'include_in_root': true}}}} | include_in_root
            {'mappings': {'properties': {'a': {'type': 'nested', 'properties': {'b': {'copy_to': 'c'}}}}}} | copy_to
            {'mappings': {'properties': {'a': {'type': 'text', 'fielddata': true}}}} | fielddata
            {'mappings': {'properties': {'a': {'type': 'long', 'null_value': 'zero'}}}} | zero
            {'mappings': {'properties': {'a': {'type': 'long', 'copy_to': 'absent'}}}} | absent
            {'mappings': {'properties': {'_id': {'type': 'keyword'}}}} | _id
            """)
    void namesWhatItRejects(String body, String expectedName) {
        assertThatThrownBy(() -> parseLayout(body, null))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(400))
                .hasMessageContaining(expectedName);
    }

    @Test
    void removesNullSortSettings() {
        Layout sorted = parseLayout(
                "{'settings': {'sort': {'field': 'a', 'order': 'desc'}}, 'mappings': {'properties': {'a': {'type': 'long'}}}}",
                null);

        assertThat(parseLayout("{'settings': {'sort.field': null, 'sort.order': null}}", sorted)
                        .settingsJson())
                .doesNotContain("sort");
        assertThat(parseLayout("{'settings': {'sort.field': null}}", sorted).settingsJson())
                .doesNotContain("sort");
        assertThat(parseLayout("{'settings': {'sort.order': null}}", sorted).settingsJson())
                .contains("\"sort\":{\"field\":\"a\"}");
    }

    @Test
    void addsFieldsWithoutChangingTheExistingOnes() {
        Layout layout = parseLayout(
                "{'mappings': {'dynamic_templates': [{'t': {'mapping': {'copy_to': 'a.b'}}}], 'properties': {'a.b': {'type': 'text'}}}}",
                null);
        Function<String, JsonNode> adder =
                json -> MappingChanges.addMappings(layout, Json.MAPPER.readTree(json.replace('\'', '"')), 10);
        Layout expected = parseLayout("""
    {'mappings': {'dynamic_templates': [{'t': {'mapping': {}}}],
      'properties': {'a.b': {'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}, 'a.c': {'type': 'long'}}}}""", null);

        assertThat(adder.apply("{'properties': {'a': {'type': 'object'}}}")).isEqualTo(Layouts.renderMappings(layout));
        assertThat(adder.apply("{'properties': {'a.c': {'type': 'long'}}}")
                        .at("/properties/a/properties")
                        .propertyNames())
                .containsExactly("b", "c");
        assertThat(adder.apply(expected.mappingsJson())).isEqualTo(Layouts.renderMappings(expected));
        assertThatThrownBy(() -> adder.apply("{'properties': {'a.b': {'type': 'text', 'analyzer': 'english'}}}"))
                .hasMessageContaining("field [a.b] changes");
        assertThat(MappingChanges.findChanges(layout, expected))
                .containsEntry("a.b", "no longer receives the values of [dynamic_templates]");
    }

    @Test
    void refusesADeeplyNestedDefinitionAndRendersAStoredOne() {
        String mappings = "{\"_meta\":" + "{\"a\":".repeat(498) + "1" + "}".repeat(499);
        ObjectNode response = Json.MAPPER.createObjectNode();
        response.putObject("items").set("mappings", Layouts.renderMappings(new Layout(1, 0, false, "{}", mappings)));

        assertThat(Json.MAPPER.writeValueAsString(response)).contains(mappings);
        for (String body : List.of(
                "{'mappings': " + mappings + "}",
                "{'settings': {'analysis.filter.f.x': " + "[".repeat(497) + "]".repeat(497) + "}}")) {
            assertThatThrownBy(() -> parseLayout(body, null))
                    .isInstanceOf(ApiException.class)
                    .hasMessageContaining("levels of nesting");
        }
    }

    @Test
    void refusesKeysWhoseExpansionIsOutOfProportion() {
        String members =
                IntStream.range(0, 40_000).mapToObj("'f%d': {}"::formatted).collect(Collectors.joining(",", "{", "}"));
        for (String body : List.of(
                "{'settings': {'" + "a".repeat(1000) + "': " + members + "}}",
                "{'mappings': " + "{'properties': {'a': ".repeat(45) + "{'properties': " + members + "}}".repeat(46))) {
            assertThatThrownBy(() -> parseLayout(body, null))
                    .hasMessageContaining("the expansion of the definition's keys");
        }
    }

    @Test
    void refusesAStemThatIsRepeatedOutOfProportion() {
        String rule = "a,".repeat(2000) + "a => " + "b".repeat(10_000);
        assertThatThrownBy(() -> parseLayout(
                        "{'settings': {'analysis.filter.f': {'type': 'stemmer_override', 'rules': ['" + rule + "']}}}",
                        null))
                .hasMessageContaining("the expansion of [rules]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"english", "porter2", "german", "light_german", "minimal_french", "lithuanian", "czech", "arabic"
            })
    void findsStemmers(String language) {
        Layout layout = parseLayout(
                "{'settings': {'analysis': {'filter.f': {'type': 'stemmer', 'language': '" + language
                        + "'}, 'analyzer.a': {'tokenizer': 'standard', 'filter': 'f'}}}}",
                null);

        assertThat(Schema.of(layout)
                        .getAnalyzers()
                        .getAnalyzer("a")
                        .normalize("field", "x")
                        .utf8ToString())
                .isEqualTo("x");
    }
}
