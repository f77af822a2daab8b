package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Layout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HiddenFieldsTest {
    private static final String UNINDEXED = "'type': 'keyword', 'index': false, 'doc_values': false";
    private static final String COPYING = "'mapping': {'copy_to': 'all'}";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'excludes': 'e'   | {'t': {COPYING}}                                              |                                    | [e]
            'excludes': 'e'   | {'t': {'unmatch': 'e', COPYING}}                              |                                    | [e]
            'excludes': 'e'   | {'t': {'path_unmatch': 'e*', COPYING}}                        |                                    | []
            'excludes': 'e'   | {'t': {'path_match': 'o.*', COPYING}}                         |                                    | []
            'excludes': 'e'   | {'u': {'path_match': 'e*', 'mapping': {}}}, {'t': {COPYING}}  |                                    | []
            'excludes': 'e'   | {'u': {'match': 'e*', 'mapping': {}}}, {'t': {COPYING}}       |                                    | [e]
            'excludes': 'e'   | {'t': {COPYING}}                                              | 'e': {UNINDEXED}                   | []
            'excludes': 'e'   | {'t': {COPYING}}                                              | 'e': {'enabled': false}            | []
            'excludes': 'e'   | {'t': {COPYING}}                                              | 'e': {}                            | [e]
            'excludes': 'all' | {'t': {COPYING}}                                              |                                    | []
            'excludes': '*.e' | {'t': {'path_match': 'o.*', COPYING}}                         |                                    | [*.e]
            'excludes': 'o.e' | {'t': {COPYING}}                                              | 'o': {'dynamic': false}            | []
            'excludes': 'o.e' | {'t': {COPYING}}                                              | 'o': {'type': 'nested'}            | [o.e]
            'includes': 'o'   | {'t': {COPYING}}                                              |                                    | [*]
            'includes': 'o'   | {'t': {'path_match': 'o.*', COPYING}}                         |                                    | []
            'excludes': 'e'   |                                                               | 'e': {'type': 'text', 'copy_to': 'all'} | []
            'excludes': 'e'   |                                                               | 'e': {UNINDEXED, 'copy_to': 'all'} | [e]
            'excludes': 'e'   |                                                               | 'e': {UNINDEXED, 'fields': {'t': {'type': 'text'}}} | [e]
            """)
    void findsTheHiddenFieldsThatADefinitionCopies(
            String filter, String templates, String properties, String expectedNames) {
        Layout layout = createLayout(filter, templates, properties, 5);

        assertThat(HiddenFields.listNewExposures(null, layout)).hasToString(expectedNames);
        assertThat(HiddenFields.listNewExposures(createLayout("", templates, properties, 5), layout))
                .hasToString(expectedNames);
        assertThat(HiddenFields.listNewExposures(layout, layout)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'excludes': 'e'  |                  |                                                    | 'e': {'type': 'keyword'}           | [e]
            'excludes': 'e'  |                  | 'e': {UNINDEXED}                                   | 'e': {'type': 'keyword'}           | [e]
            'excludes': 'e'  |                  | 'e': {UNINDEXED}                                   | 'e': {UNINDEXED, 'copy_to': 'all'} | [e]
            'excludes': 'e'  |                  | 'e': {'type': 'keyword', 'normalizer': 'lowercase'} | 'e': {'type': 'keyword'}          | [e]
            'excludes': 'e'  |                  | 'e': {'type': 'keyword'}                           | 'e': {UNINDEXED}                   | []
            'excludes': 'e'  |                  | 'e': {'type': 'text', 'copy_to': 'all'}            | 'e': {'type': 'text'}              | []
            'excludes': 'e'  | {'t': {COPYING}} | 'e': {UNINDEXED}                                   |                                    | [e]
            'excludes': 'e'  | {'t': {COPYING}} |                                                    | 'price': {'type': 'long'}          | []
            'excludes': 'e*' | {'t': {COPYING}} | 'email': {UNINDEXED}                               |                                    | [email]
            'excludes': 'e*' | {'t': {COPYING}} | 'extra': {'dynamic': false}                        | 'extra': {}                        | [e*]
            'includes': 'id' |                  |                                                    | 'e': {'type': 'keyword'}           | [e]
            'includes': 'id' |                  | 'o': {'dynamic': true}                             | 'o': {'dynamic': true}, 'o.e': {'type': 'keyword'} | []
            """)
    void findsTheHiddenFieldsOfWhichAChangeIndexesMore(
            String filter, String templates, String previousProperties, String nextProperties, String expectedNames) {
        assertThat(HiddenFields.listNewExposures(
                        createLayout(filter, templates, previousProperties, 5),
                        createLayout(filter, templates, nextProperties, 5)))
                .hasToString(expectedNames);
    }

    @ParameterizedTest
    @CsvSource({"3, '[v.cost, v.email]'", "4, [v.email]", "5, []"})
    void findsTheHiddenFieldsThatANewerIndexingVersionIndexes(int previousVersion, String expectedNames) {
        String filter = "'excludes': ['v.cost', 'v.email']";
        String properties = "'v': {'type': 'nested', 'properties': {'cost': {'type': 'long'}}}";

        assertThat(HiddenFields.listNewExposures(
                        createLayout(filter, "{'t': {COPYING}}", properties, previousVersion),
                        createLayout(filter, "{'t': {COPYING}}", properties, 5)))
                .hasToString(expectedNames);
    }

    private static Layout createLayout(String filter, String templates, String properties, int indexingVersion) {
        String definition =
                "{'mappings': {'_source': {%s}, 'dynamic_templates': [%s], 'properties': {'all': {'type': 'text'}%s}}}"
                        .formatted(
                                filter, templates == null ? "" : templates, properties == null ? "" : ", " + properties)
                        .replace("UNINDEXED", UNINDEXED)
                        .replace("COPYING", COPYING);
        Layout layout = LayoutsTest.parseLayout(definition, null);
        return new Layout(1, 0, false, layout.settingsJson(), layout.mappingsJson(), indexingVersion);
    }
}
