package dev.tidemark.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.index.IndexableField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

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

    @Test
    void reportsEveryHiddenValueThatRandomLayoutsIndex() {
        Random random = new Random(1);
        int checkedCount = 0;
        for (int run = 0; run < 2_000; run++) {
            int[] choices = random.ints(8, 0, 1 << 20).toArray();
            Layout previous = createRandomLayout(choices);
            choices[random.nextInt(choices.length)] = random.nextInt(1 << 20);
            Layout next = createRandomLayout(choices);
            boolean copiesNothing = HiddenFields.listNewExposures(null, next).isEmpty();
            boolean exposesNothing =
                    HiddenFields.listExposedFields(previous, next).isEmpty();
            for (String path : List.of("e", "e.x", "email", "o.e", "o.x.e", "o.x")) {
                Set<String> names = collectReceivingFields(next, path);
                if (copiesNothing && HiddenFields.hidesPath(Schema.of(next), path) && !names.contains(path)) {
                    assertThat(names).as("%s in %s", path, next).isEmpty();
                }
                if (exposesNothing && HiddenFields.hidesPath(Schema.of(previous), path)) {
                    assertThat(names)
                            .as("%s from %s to %s", path, previous, next)
                            .isSubsetOf(collectReceivingFields(previous, path));
                    checkedCount += names.size();
                }
            }
        }
        assertThat(checkedCount).isGreaterThan(500);
    }

    /** Returns the searchable fields that receive a string at {@code path}. */
    private static Set<String> collectReceivingFields(Layout layout, String path) {
        Schema schema = Schema.of(layout);
        ObjectNode source = Json.MAPPER.createObjectNode();
        source.withObject("/" + path.replace('.', '/'));
        byte[] bytes = source.toString().replace("{}", "\"value\"").getBytes(UTF_8);
        Set<String> names = schema.getAllFields().stream()
                .filter(FieldMapping::isSearchable)
                .map(FieldMapping::getName)
                .collect(Collectors.toSet());
        return schema.listFieldValues("id", bytes, names, () -> {}).stream()
                .map(IndexableField::name)
                .collect(Collectors.toSet());
    }

    private static Layout createRandomLayout(int[] choices) {
        List<String> filters = List.of(
                "'excludes': 'e'",
                "'excludes': 'e*'",
                "'excludes': '*.e'",
                "'excludes': 'o.e'",
                "'excludes': 'o'",
                "'includes': 'o'",
                "'includes': '*.e'");
        List<String> conditions = List.of(
                "",
                "'match': 'e',",
                "'unmatch': 'e',",
                "'path_match': 'o.*',",
                "'path_match': 'e*',",
                "'path_match': '*e',",
                "'path_unmatch': 'e*',",
                "'path_unmatch': 'o.*',");
        List<String> leaves = List.of(
                "{UNINDEXED}",
                "{'type': 'keyword'}",
                "{UNINDEXED, 'fields': {'t': {'type': 'text'}}}",
                "{'enabled': false}",
                "{}",
                "{'dynamic': false}");
        List<String> objectParameters = List.of(
                "'dynamic': true",
                "'dynamic': false",
                "'enabled': false",
                "'type': 'nested'",
                "'type': 'nested', 'dynamic': false");
        String templates = "{'first': {%s 'mapping': {}}}, "
                        .formatted(selectChoice(conditions, choices[1]))
                        .repeat(choices[2] % 2)
                + "{'second': {%s COPYING}}".formatted(selectChoice(conditions, choices[3]));
        String property = choices[4] % 4 == 0 ? "" : "'e': " + selectChoice(leaves, choices[4] / 4) + ", ";
        String innerProperty = choices[5] % 4 == 0 ? "" : "'e': " + selectChoice(leaves, choices[5] / 4);
        return createLayout(
                selectChoice(filters, choices[0]),
                templates,
                property + "'o': {" + selectChoice(objectParameters, choices[6]) + ", 'properties': {" + innerProperty
                        + "}}",
                3 + choices[7] % 3);
    }

    private static String selectChoice(List<String> values, int choice) {
        return values.get(choice % values.size());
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
