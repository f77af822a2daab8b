package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Layout;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestedMappingTest {
    private static final String MAPPINGS = """
            {"dynamic": "strict", "_source": {"excludes": ["cost", "v.cost"]}, "properties": {"cost": {"type": "long"},
              "v": {"type": "nested", "properties": {"cost": {"type": "long"}, "size": {"type": "keyword"}}}}}""";

    private static final Layout VERSION_3 = createLayout(MAPPINGS, 3);
    private static final Layout VERSION_4 = createLayout(MAPPINGS, 4);

    @Test
    void refusesAQueryUntilTheGenerationIsRebuilt() {
        assertThatThrownBy(() -> Schema.of(VERSION_3).resolveNested("v")).hasMessageContaining("_rebuild");
        assertThat(Schema.of(VERSION_4).resolveNested("v")).isNotNull();
    }

    /** A scan of the definitions for each pattern takes minutes, and the lookups take milliseconds. */
    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void checksAPatternWithoutAScanOfTheDefinitions() {
        String properties = IntStream.range(0, 20_000)
                .mapToObj(number -> "'f%d': {'type': 'long'}, 'o%d': {'dynamic': true}".formatted(number, number))
                .collect(Collectors.joining(","));
        Schema schema = IndexingVersionTest.createSchema(
                "{}", "{'v': {'type': 'nested', 'dynamic': false, 'properties': {" + properties + "}}}", 4);
        Schema scoped = schema.withScope(schema.resolveNested("v"));

        for (int number = 0; number < 200_000; number++) {
            scoped.checkPattern("v.g" + number + "*");
        }
        assertThatThrownBy(() -> scoped.checkPattern("v.f1999*")).hasMessageContaining("is not indexed");
        assertThatThrownBy(() -> scoped.checkPattern("v.o1999*")).hasMessageContaining("could select unmapped fields");
    }

    @Test
    void reindexesAnUpdateOfAnIndexedObject() {
        assertThat(Schema.of(VERSION_3).getAttributeFields().isUnindexed("v.cost"))
                .isTrue();
        assertThat(Schema.of(VERSION_4).getAttributeFields().isUnindexed("v.cost"))
                .isFalse();
        assertThat(Schema.of(VERSION_4).getAttributeFields().isAttribute("v.cost"))
                .isFalse();
    }

    @Test
    void exposesOnlyTheHiddenFieldsThatVersion4AlsoIndexes() {
        assertThat(HiddenFields.listExposedFields(VERSION_3, VERSION_4)).containsExactly("v.cost");
        assertThat(HiddenFields.listExposedFields(VERSION_4, VERSION_3)).isEmpty();
    }

    @Test
    void findsTheBreakingChangesOfItsFields() {
        Layout nested = VERSION_4;
        Layout flat = createLayout(MAPPINGS.replace("nested", "object"), 4);
        assertThat(MappingChanges.findBreakingChanges(VERSION_3, nested)).containsOnlyKeys("_source");
        assertThat(MappingChanges.findBreakingChanges(nested, flat)).containsOnlyKeys("v.cost", "v.size");
        assertThat(MappingChanges.findBreakingChanges(flat, nested)).containsOnlyKeys("v.cost", "v.size");
        assertThat(MappingChanges.findBreakingChanges(nested, createLayout(MAPPINGS.replace("keyword", "ip"), 4)))
                .containsOnlyKeys("v.size");
    }

    @Test
    void detectsAStrictFieldThatANewerGenerationAdds() {
        AddedFields added =
                new AddedFields(Schema.of(VERSION_4), Schema.of(createLayout(MAPPINGS.replace("size", "color"), 4)));
        assertThat(added.isForbiddenAddition("v.color")).isTrue();
        assertThat(added.isForbiddenAddition("v.cost")).isFalse();
        assertThat(added.isForbiddenAddition("v.other")).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            3 | 'dynamic': true | rebuild
            4 | 'dynamic': true | rebuild
            4 | 'properties': {'w': {'dynamic': true}} | rebuild
            4 | 'properties': {'w': {'type': 'keyword'}} |
            5 | 'dynamic': true |
            5 | 'properties': {'w': {'type': 'nested', 'dynamic': true}} | one level
            5 | 'properties': {'w': {'type': 'nested'}} |
            """)
    void refusesTheTargetOfATemplateThatSkipsItsValues(int indexingVersion, String parameters, String expectedReason) {
        String mappings = """
                {'dynamic': 'strict', 'dynamic_templates': [{'t': {'mapping': {'copy_to': 'all'}}}],
                 'properties': {'all': {'type': 'text'}, 'title': {'type': 'text'}, 'v': {'type': 'nested', %s}}}""".formatted(parameters);
        Schema schema = Schema.of(createLayout(mappings.replace('\'', '"'), indexingVersion));

        assertThat(schema.resolveField("title")).isNotNull();
        schema.checkPattern("t*");
        if (expectedReason == null) {
            assertThat(schema.resolveField("all")).isNotNull();
        } else {
            assertThatThrownBy(() -> schema.resolveField("all")).hasMessageContaining(expectedReason);
            assertThatThrownBy(() -> schema.checkPattern("a*")).hasMessageContaining(expectedReason);
        }
    }

    private static Layout createLayout(String mappings, int indexingVersion) {
        return new Layout(1, 0, false, "{}", mappings, indexingVersion);
    }
}
