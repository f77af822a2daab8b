package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.mapping.Layouts;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GenerationPreviewTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'excludes': ['a']} | {}                       | true
            {'includes': ['a']} | {}                       | true
            {'includes': ['a']} | {'includes': ['a', 'b']} | true
            {'excludes': ['a']} | {'excludes': ['a', 'b']} | false
            {}                  | {'includes': ['a']}      | false
            """)
    void needsAnAdminIfItHidesLessThanTheActiveGeneration(
            String activeFilter, String previewedFilter, boolean needsAdmin) {
        assertAdminCheck("{'_source': " + activeFilter + "}", "{'_source': " + previewedFilter + "}", needsAdmin);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            excludes | a     | {}                          | {'a': {'type': 'keyword'}}                                      | true
            excludes | a     | {}                          | {'b': {'type': 'keyword'}}                                      | false
            includes | a     | {}                          | {'b': {'type': 'keyword'}}                                      | true
            includes | a     | {}                          | {'a': {'type': 'keyword'}}                                      | false
            excludes | a     | {'a': {'type': 'keyword'}}  | {}                                                              | false
            excludes | a     | {'a': {'type': 'text'}}     | {'a': {'type': 'text'}, 'b': {'type': 'long'}}                  | false
            excludes | a     | {'a': {'type': 'text'}}     | {'a': {'type': 'keyword'}}                                      | true
            excludes | a     | {'a': {'type': 'text'}}     | {'a': {'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}} | true
            excludes | a     | {'a': {'type': 'text'}}     | {'a': {'type': 'text', 'copy_to': 'b'}, 'b': {'type': 'text'}}  | true
            excludes | a.lat | {}                          | {'a': {'type': 'geo_point'}}                                    | true
            """)
    void needsAnAdminIfItIndexesMoreOfAHiddenField(
            String filterKey, String pattern, String activeProperties, String previewedProperties, boolean needsAdmin) {
        String prefix = "{'_source': {'" + filterKey + "': ['" + pattern + "']}, 'properties': ";
        assertAdminCheck(prefix + activeProperties + "}", prefix + previewedProperties + "}", needsAdmin);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'properties': {'a': {'type': 'keyword', 'normalizer': 'masked'}}                                          | true
            'properties': {'a': {'type': 'text'}}                                                                     | true
            'properties': {'a': {'type': 'keyword', 'fields': {'words': {'type': 'text'}}}}                           | true
            'properties': {'a': {'type': 'keyword', 'copy_to': 'b'}, 'b': {'type': 'text'}}                           | true
            'properties': {'b': {'type': 'text'}}, 'dynamic_templates': [{'all': {'mapping': {'copy_to': 'b'}}}]      | true
            'properties': {'a': {'type': 'text', 'analyzer': 'english'}, 'b': {'type': 'text'}}                       | false
            'properties': {'a': {'type': 'keyword'}, 'b': {'type': 'keyword', 'normalizer': 'masked'}}                | false
            """)
    void needsAnAdminIfItAnalyzesAHiddenFieldDifferently(String mappings, boolean needsAdmin) {
        String definition = """
                {'mappings': {'_source': {'excludes': ['a']}, %s}, 'settings': {'analysis': {
                  'char_filter': {'mask': {'type': 'pattern_replace', 'pattern': 'FIRST'}},
                  'filter': {'mask': {'type': 'pattern_replace', 'pattern': 'SECOND'}},
                  'normalizer': {'masked': {'char_filter': ['mask'], 'filter': ['mask']}},
                  'analyzer': {'default': {'tokenizer': 'standard', 'char_filter': 'mask', 'filter': 'lowercase, mask'}}}}}""".formatted(mappings);

        assertPreviewAccess(definition, definition.replace("FIRST", "x"), needsAdmin);
        assertPreviewAccess(definition, definition.replace("SECOND", "x"), needsAdmin);
        assertPreviewAccess(definition, definition, false);
    }

    private static void assertAdminCheck(String activeMappings, String previewedMappings, boolean needsAdmin) {
        assertPreviewAccess(
                "{'mappings': " + activeMappings + "}", "{'mappings': " + previewedMappings + "}", needsAdmin);
    }

    private static void assertPreviewAccess(String activeDefinition, String previewedDefinition, boolean needsAdmin) {
        Generation active = createGeneration(1, activeDefinition);
        IndexMetadata index = new IndexMetadata(
                1, "items", List.of(active, createGeneration(2, previewedDefinition)), Map.of("eu", 1), null);
        Catalog catalog =
                Catalog.create(1, History.EMPTY, new Topology("eu", List.of()), List.of(index), Settings.DEFAULTS);
        ReadSession session = (ReadSession) Proxy.newProxyInstance(
                ReadSession.class.getClassLoader(),
                new Class<?>[] {ReadSession.class},
                (_, method, _) -> method.getName().equals("getCatalog") ? catalog : active);
        List<String> checkedFeatures = new ArrayList<>();
        new GenerationPreview("items", "eu", 2).wrapSession(session, checkedFeatures::add);
        assertThat(checkedFeatures).hasSize(needsAdmin ? 1 : 0);
    }

    private static Generation createGeneration(int number, String definition) {
        Layout layout = Layouts.parseLayout(SearchFixture.parseJson(definition), null, Settings.DEFAULTS);
        return new Generation(
                number,
                1,
                layout,
                Generation.Source.HOME,
                Map.of("eu", Collections.nCopies(layout.shardCount(), List.of("eu-1"))));
    }
}
