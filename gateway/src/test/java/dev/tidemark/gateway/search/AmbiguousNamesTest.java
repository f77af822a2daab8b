package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Requests in which one name has two meanings, or two names have one. */
class AmbiguousNamesTest {
    private static SmallIndex index;

    @BeforeAll
    static void createIndex() throws IOException {
        index = new SmallIndex(
                "",
                "'_score': {'type': 'long'}, 'price': {'type': 'long'}",
                "{'_score': 1, 'price': 1}",
                "{'_score': 2, 'price': 2}");
    }

    @AfterAll
    static void closeIndex() {
        index.close();
    }

    @Test
    void collapsesByAMappedFieldNamedScore() {
        assertThat(index.executeSearch("{'collapse': {'field': '_score'}}").findValuesAsString("_id"))
                .containsExactly("1", "2");
    }

    @Test
    void refusesASubAggregationThatHidesABucketPropertyFromTopHits() {
        for (String name : List.of("key", "doc_count")) {
            index.assertRefused(
                    "{'aggs': {'a': {'terms': {'field': 'price'}, 'aggs': {'%s': {'max': {'field': 'price'}}, 'b': {'top_hits': {}}}}}}"
                            .formatted(name),
                    "sub-aggregation named [" + name + "]");
        }
    }

    @Test
    void refusesANullThatWouldRemoveABound() {
        for (String bounds : List.of("'gte': 2, 'gt': null", "'gt': 1, 'from': null", "'to': 1, 'lte': null")) {
            index.assertRefused("{'query': {'range': {'price': {" + bounds + "}}}}", "bound on the same side");
        }
    }

    @Test
    void takesTheInclusionOfABoundFromTheLastKeyThatSetsIt() {
        assertThat(index.searchIds("{'range': {'price': {'gt': null, 'gte': 1, 'lt': null, 'lte': null}}}"))
                .containsExactly(1, 2);
        assertThat(index.searchIds("{'range': {'price': {'gt': null, 'from': 1}}}"))
                .containsExactly(2);
    }
}
