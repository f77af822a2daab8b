package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappingChangesTest {
    private static final String TEMPLATE = "{'t': {'match_mapping_type': 'string', 'mapping': {'copy_to': 'all'}}}";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'o.k': {'type': 'keyword'} | 'o': {'enabled': false, 'properties': {'k': {'type': 'keyword'}}} | [o.k]
            'o.k': {'type': 'text', 'copy_to': 'all'} | 'o': {'enabled': false, 'properties': {'k': {'type': 'text', 'copy_to': 'all'}}} | [all, o.k]
            'k': {'type': 'keyword'} | 'k': {'type': 'keyword', 'index': false} | [k]
            'k': {'type': 'keyword', 'index': false} | 'k': {'type': 'keyword'}, 'n': {'type': 'long'} | []
            'k': {'type': 'keyword'} | 'k': {'type': 'keyword', 'ignore_above': 0} | [k]
            'k': {'type': 'keyword', 'ignore_above': 9} | 'k': {'type': 'keyword', 'ignore_above': 10, 'null_value': 'a'} | []
            'k': {'type': 'keyword', 'null_value': 'a'} | 'k': {'type': 'keyword'} | [k]
            'k': {'type': 'long', 'null_value': 1} | 'k': {'type': 'long', 'null_value': 2} | [k]
            'k': {'type': 'geo_point', 'null_value': '1,2'} | 'k': {'type': 'geo_point'} | [k]
            'k': {'type': 'geo_point', 'null_value': '1,2'} | 'k': {'type': 'geo_point', 'null_value': [2, 1]} | []
            'k': {'type': 'long'} | 'k': {'type': 'long', 'coerce': false, 'ignore_malformed': true} | [k]
            'k': {'type': 'date'} | 'k': {'type': 'date', 'format': 'dd.MM.yyyy', 'ignore_malformed': true} | [k]
            'k': {'type': 'date'} | 'k': {'type': 'date', 'format': 'dd.MM.yyyy'} | []
            'k': {'type': 'date', 'format': 'date'} | `'k': {'type': 'date', 'format': 'date||year', 'ignore_malformed': true}` | []
            """)
    void findsFieldsThatAreNoLongerIndexed(String previousFields, String nextFields, String expectedNames) {
        assertThat(findBrokenFields(createLayout("", previousFields), createLayout("", nextFields)))
                .isEqualTo(expectedNames);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            [%s] | 'o': {} | []
            [%s] | 'o': {}, 'status': {'type': 'keyword'} | [all]
            [%s] | 'o.status': {'type': 'keyword', 'copy_to': 'all', 'fields': {'raw': {'type': 'keyword'}}} | []
            [%s] | 'o.since': {'type': 'date'} | [all]
            [%s] | 'o.since': {'type': 'date', 'copy_to': 'all'} | []
            [%s] | 'o.since': {'type': 'date', 'format': 'dd.MM.yyyy'} | [all]
            [%s], 'dynamic': false | 'o': {} | [all]
            [%s], 'dynamic': 'strict' | 'o': {} | []
            [%s], 'date_detection': false | 'o': {} | [all]
            [%s] | 'o': {'dynamic': false} | [all]
            [%s] | 'o': {}, 'p': {'enabled': false} | [all]
            [%s] | 'o': {}, 'p': {'type': 'nested'} | []
            [%s] | 'o': {}, 'p': {'type': 'nested', 'dynamic': 'strict'} | []
            [%s] | 'o': {}, 'p': {'type': 'nested', 'dynamic': false} | [all]
            [%s] | 'o': {}, 'p': {'type': 'nested', 'properties': {'k': {'type': 'keyword'}}} | [all]
            [%s] | 'o': {}, 'p': {'type': 'nested', 'properties': {'k': {'type': 'ip'}}} | [all]
            [%s, {'u': {'match': 'a*', 'mapping': {}}}] | 'o': {} | []
            [{'u': {'match': 'a*', 'mapping': {}}}, %s] | 'o': {} | [all]
            [{'u': {'match_mapping_type': 'long', 'mapping': {}}}, %s] | 'o': {} | []
            [{'t': {'match': 'a*', 'mapping': {'copy_to': 'all'}}}] | 'o': {} | [all]
            """)
    void findsTheValuesThatATemplateNoLongerCopies(String nextTemplates, String nextFields, String expectedNames) {
        Layout previous = createLayout("'dynamic_templates': [" + TEMPLATE + "],", "'o': {}");
        Layout next = createLayout("'dynamic_templates': " + nextTemplates.replace("%s", TEMPLATE) + ",", nextFields);

        assertThat(findBrokenFields(previous, next)).isEqualTo(expectedNames);
    }

    @Test
    void anAdditionKeepsTheExcludedFields() {
        Layout layout = createLayout("'_source': {'excludes': ['email']},", "'o': {}");

        assertThat(MappingChanges.addMappings(layout, Json.MAPPER.readTree("{\"_source\": {\"enabled\": true}}"), 10)
                        .at("/_source/excludes")
                        .toString())
                .isEqualTo("[\"email\"]");
        assertThatThrownBy(() -> MappingChanges.addMappings(
                        layout, Json.MAPPER.readTree("{\"_source\": {\"excludes\": []}}"), 10))
                .hasMessageContaining("[_source.excludes] changes");
    }

    private static Layout createLayout(String rootParameters, String fields) {
        return LayoutsTest.parseLayout(
                "{'mappings': {" + rootParameters + "'properties': {'all': {'type': 'text'}, " + fields + "}}}", null);
    }

    private static String findBrokenFields(Layout previous, Layout next) {
        return MappingChanges.findBreakingChanges(previous, next).keySet().toString();
    }
}
