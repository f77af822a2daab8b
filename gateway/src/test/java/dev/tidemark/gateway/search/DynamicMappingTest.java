package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Mappings that ask for fields which Tidemark does not index. A search must be refused unless its answer is OpenSearch's. */
class DynamicMappingTest {
    private static SmallIndex index;

    @BeforeAll
    static void createIndex() throws IOException {
        index = new SmallIndex(
                """
            {'mappings': {'_source': {'excludes': ['cost']},
              'dynamic_templates': [
                {'codes': {'path_match': 'codes.*', 'unmatch': 'label', 'mapping': {'type': 'keyword'}}},
                {'strings': {'match_mapping_type': 'string', 'mapping': {'type': 'text', 'copy_to': 'all'}}}],
              'properties': {'all': {'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}, 'cost': {'type': 'long', 'store': true},
                'seller': {'dynamic': false, 'properties': {'name': {'type': 'text'}}},
                'offers': {'type': 'nested', 'properties': {'shop': {'type': 'keyword'}}}}}}""",
                List.of(
                        "{'color': ['red', 'blue'], 'size': {'name': 'large'}, 'codes': {'ean': 'x1', 'label': 'sale'}, 'day': '2020-01-02', 'count': 7}",
                        "{'cost': 5, 'seller': {'name': 'ann', 'city': 'rome'}, 'offers': [{'shop': 'a'}]}"));
    }

    @AfterAll
    static void closeIndex() {
        index.close();
    }

    @Test
    void copiesUnmappedValuesByTheFirstMatchingTemplate() {
        assertThat(index.executeSearch("{'aggs': {'a': {'terms': {'field': 'all.raw'}}}}")
                        .findValuesAsString("key"))
                .containsExactly("blue", "large", "red", "sale");
    }

    @Test
    void refusesSearchesThatCouldMissUnindexedFields() {
        index.assertRefused("{'query': {'term': {'color': 'red'}}}", "field [color] is not in the mapping");
        index.assertRefused("{'query': {'multi_match': {'query': 'red'}}}", "pattern [*]");
        index.assertRefused("{'query': {'exists': {'field': 'sel*'}}}", "pattern [sel*]");
        index.assertRefused("{'docvalue_fields': ['codes.*']}", "pattern [codes.*]");
        index.assertRefused("{'query': {'term': {'offers.shop': 'a'}}}", "[nested] object [offers]");
        index.assertRefused("{'stored_fields': ['*']}", "[stored_fields] cannot return [cost]");
    }

    @Test
    void ignoresAnUnmappedGeoFieldOnlyIfItIsAbsent() {
        for (String query : List.of(
                "{'geo_distance': {'distance': '1km', 'FIELD': '1,1', 'ignore_unmapped': true}}",
                "{'geo_bounding_box': {'FIELD': {'top_left': '2,0', 'bottom_right': '0,2'}, 'ignore_unmapped': true}}")) {
            index.assertRefused(
                    "{'query': " + query.replace("FIELD", "pickup") + "}", "[pickup] is not in the mapping");
            assertThat(index.searchIds(query.replace("FIELD", "seller.pickup"))).isEmpty();
        }
    }

    @Test
    void refusesExistsOnAFieldThatIsOnlyStored() throws IOException {
        try (SmallIndex stored = new SmallIndex(
                "",
                "'image.url': {'type': 'keyword', 'index': false, 'doc_values': false, 'store': true}",
                "{'image': {'url': 'a'}}")) {
            for (String name : List.of("image.url", "image", "*")) {
                stored.assertRefused("{'query': {'exists': {'field': '" + name + "'}}}", "[image.url]");
            }
        }
    }

    @Test
    void refusesPatternsThatSelectNestedFieldsIncludedInTheRoot() throws IOException {
        try (SmallIndex nested = new SmallIndex(
                "",
                "'title': {'type': 'text'}, 'offers': {'type': 'nested', 'properties': {'shop': {'type': 'nested', 'include_in_root': true}}}",
                "{'title': 'a', 'offers': {'shop': {'name': 'b'}}}")) {
            for (String name : List.of("offers", "offers.shop.*", "*")) {
                nested.assertRefused("{'query': {'exists': {'field': '" + name + "'}}}", "[include_in_root]");
            }
            assertThat(nested.searchIds("{'exists': {'field': 't*'}}")).containsExactly(1);
        }
    }

    @Test
    void expandsPatternsThatSelectOnlyMappedFields() {
        assertThat(index.searchIds("{'multi_match': {'query': 'ann red', 'fields': ['seller.*', 'all.*']}}"))
                .containsExactly(2);
    }

    @Test
    void omitsWhatTheMappingExcludesFromTheSource() {
        assertThat(index.executeSearch("{'query': {'term': {'cost': 5}}, '_source': ['cost', 'seller.name']}")
                        .at("/hits/hits/0/_source"))
                .isEqualTo(SearchFixture.parseJson("{'seller': {'name': 'ann'}}"));
    }
}
