package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.WrittenPaths;
import dev.tidemark.core.config.Settings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class DefinitionUpdateTest {
    private static final String DEFINITION = """
    {'settings': {'analysis': {
       'filter': {'synonyms': {'type': 'synonym_graph', 'synonyms': ['a, b'], 'updateable': true}, 'stops': {'type': 'stop'}},
       'analyzer': {'searching': {'tokenizer': 'standard', 'filter': ['synonyms']}, 'indexing': {'tokenizer': 'standard', 'filter': ['stops']}}}},
     'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'indexing', 'search_analyzer': 'searching'}, 'body': {'type': 'text'},
       'offers': {'type': 'nested', 'properties': {'note': {'type': 'text', 'analyzer': 'undefined'}}},
       'raw': {'enabled': false}, 'strict': {'dynamic': 'strict'}, 'seller': {'properties': {'name': {'type': 'keyword'}}}}}}""";

    private static final Layout LAYOUT = Layouts.parseLayout(parseJson(DEFINITION), null, Settings.DEFAULTS);
    private static final IndexMetadata UNTRACKED_INDEX = new IndexMetadata(
            1, "items", List.of(new Generation(1, 1, LAYOUT, Generation.Source.HOME, Map.of())), Map.of("eu", 1), null);
    private static final IndexMetadata INDEX =
            UNTRACKED_INDEX.withWrittenPaths(WrittenPaths.NONE.addPaths(List.of("color", "seller.city")));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'mappings': {'_meta': {'version': 2}}}",
                "{'mappings': {'properties': {'size': {'type': 'keyword', 'copy_to': 'body'}, 'seller.age': {'type': 'long'}}}}",
                "{'mappings': {'properties': {'body': {'type': 'text', 'search_analyzer': 'searching'}}}}",
                "{'analysis': {'filter': {'synonyms': {'synonyms': ['a, c']}}}}",
                "{'analysis': {'analyzer': {'default_search': {'type': 'english'}}}}"
            })
    void appliesChangesThatLeaveDocumentsAsIndexed(String change) {
        assertThat(applyChange(INDEX, change).getTargetGeneration().layout()).isNotEqualTo(LAYOUT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'mappings': {'properties': {'color': {'type': 'keyword'}}}}",
                "{'mappings': {'properties': {'seller.city.name': {'type': 'keyword'}}}}",
                "{'mappings': {'properties': {'raw': {'enabled': false, 'properties': {'a': {'type': 'long'}}}}}}",
                "{'mappings': {'properties': {'body': {'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}}}}",
                "{'mappings': {'dynamic': 'strict'}}",
                "{'mappings': {'properties': {'offers': {'type': 'nested', 'properties': {'a': {'type': 'long'}}}}}}",
                "{'analysis': {'analyzer': {'undefined': {'type': 'english'}}}}",
                "{'mappings': {'_source': {'excludes': ['color']}}}",
                "{'analysis': {'filter': {'stops': {'stopwords': ['a']}}}}",
                "{'analysis': {'analyzer': {'default': {'type': 'english'}}}}"
            })
    void requiresARebuildForOtherChanges(String change) {
        assertThatThrownBy(() -> applyChange(INDEX, change)).hasMessageContaining("this needs a rebuild");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'analysis': {'analyzer': {'standard': {'type': 'english'}}}}",
                "{'analysis': {'filter': {'stops': {'stopwords': ['a']}}}}"
            })
    void requiresARebuildToChangeTheAnalyzerThatVersion4UsesByDefault(String change) {
        IndexMetadata index = createIndex("""
                {'settings': {'analysis': {'filter': {'stops': {'type': 'stop'}}, 'analyzer': {'standard': {'tokenizer': 'standard', 'filter': ['stops']}}}},
                 'mappings': {'properties': {'body': {'type': 'text'}}}}""", 4);

        assertThatThrownBy(() -> applyChange(index, change)).hasMessageContaining("this needs a rebuild");
    }

    @Test
    void requiresARebuildOnlyToIndexAHiddenField() {
        IndexMetadata index = createIndex(
                "{'mappings': {'_source': {'excludes': ['email', 'note']}, 'properties': {'note': {'type': 'text'}}}}",
                Layout.CURRENT_INDEXING_VERSION);
        String addition =
                "{'mappings': {'properties': {'email': {'type': 'keyword', 'doc_values': false, 'index': %s}}}}";

        assertThatThrownBy(() -> applyChange(index, addition.formatted(true)))
                .hasMessageContaining("hidden fields [email]");
        assertThat(applyChange(index, addition.formatted(false))).isNotEqualTo(index);
        assertThat(applyChange(
                        index, "{'mappings': {'properties': {'note': {'type': 'text', 'search_analyzer': 'simple'}}}}"))
                .isNotEqualTo(index);
    }

    @Test
    void requiresARebuildToCopyToAnAttribute() {
        IndexMetadata index = createIndex(
                "{'mappings': {'properties': {'price': {'type': 'long'}}}}", Layout.CURRENT_INDEXING_VERSION);

        assertThatThrownBy(() -> applyChange(
                        index, "{'mappings': {'properties': {'bid': {'type': 'long', 'copy_to': 'price'}}}}"))
                .hasMessageContaining("attribute [price]");
    }

    @Test
    void addsOnlyForbiddenFieldsToAnIndexWithUnknownPaths() {
        assertThat(applyChange(UNTRACKED_INDEX, "{'mappings': {'properties': {'strict.size': {'type': 'long'}}}}"))
                .isNotEqualTo(UNTRACKED_INDEX);
        assertThatThrownBy(
                        () -> applyChange(UNTRACKED_INDEX, "{'mappings': {'properties': {'size': {'type': 'long'}}}}"))
                .hasMessageContaining("may contain [size]");
    }

    @Test
    void listsThePathsThatARebuildUnmaps() {
        Layout next = Layouts.parseLayout(parseJson(DEFINITION.replace("'name'", "'other'")), null, Settings.DEFAULTS);
        assertThat(Schema.of(LAYOUT).listUnreportedPaths(Schema.of(next)))
                .containsExactlyInAnyOrder("offers", "raw", "seller.name");
    }

    @Test
    void boundsTheWrittenPathsByCoveringTheirParents() {
        WrittenPaths paths = WrittenPaths.NONE;
        for (int i = 0; i < 100; i++) {
            paths = paths.addPaths(List.of("attributes.key" + i));
        }
        assertThat(paths.updateCount()).isEqualTo(33);
        assertThat(paths.overlapsPath("attributes.other")).isTrue();
        assertThat(paths.overlapsPath("size")).isFalse();
        assertThat(paths.addPaths(List.of("color")).overlapsPath("size")).isTrue();
    }

    private static IndexMetadata createIndex(String definition, int indexingVersion) {
        Layout layout = Layouts.parseLayout(parseJson(definition), null, Settings.DEFAULTS, indexingVersion);
        return INDEX.withGenerations(
                List.of(INDEX.getTargetGeneration().withLayout(layout)), INDEX.activeGenerations(), null);
    }

    private static IndexMetadata applyChange(IndexMetadata index, String change) {
        JsonNode json = parseJson(change);
        return new DefinitionUpdate(json.path("analysis"), json.withObjectProperty("mappings"), Settings.DEFAULTS)
                .applyTo(index);
    }

    private static JsonNode parseJson(String text) {
        return Json.MAPPER.readTree(text.replace('\'', '"'));
    }
}
