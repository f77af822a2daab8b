package dev.tidemark.gateway.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexExpressionTest {
    private static final Catalog CATALOG = Catalog.createEmpty(new Topology(
                    "eu", List.of(new NodeSpec("eu-1", "eu", List.of(Role.GATEWAY), "127.0.0.1", 1, 0, 0, Map.of()))))
            .withIndexes(List.of(
                    createIndex(1, "shops"), createIndex(2, "item-1", "read", "write"), createIndex(3, "item-2")));

    private static IndexMetadata createIndex(long id, String name, String... aliases) {
        return new IndexMetadata(id, name, List.of(), Map.of(), null).withAliases(List.of(aliases), Map.of(), id);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            _all            | false | item-1 item-2 shops
            write,read      | false | item-1
            shops,wr*       | false | item-1 shops
            item*,-item-1   | false | item-2
            missing*        | false | ''
            missing,shops   | true  | shops
            missing,another | true  | ''
            """)
    void selectsEachMatchingIndexOnce(String text, boolean ignoresUnavailable, String expectedNames) {
        assertThat(new IndexExpression(text, ignoresUnavailable, true, true)
                        .selectIndexes(CATALOG).stream()
                                .map(IndexMetadata::name)
                                .collect(Collectors.joining(" ")))
                .isEqualTo(expectedNames);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            shops,missing | false | true  | true  | missing
            shops,-shops  | false | true  | true  | -shops
            missing       | true  | false | true  | missing
            shops,x*      | true  | false | true  | shops,x*
            item*         | false | false | false | item*
            """)
    void namesTheElementThatMatchesNoIndex(
            String text, boolean ignoresUnavailable, boolean allowsNoIndexes, boolean expands, String expectedName) {
        IndexExpression expression = new IndexExpression(text, ignoresUnavailable, allowsNoIndexes, expands);

        assertThatThrownBy(() -> expression.selectIndexes(CATALOG))
                .hasMessageContaining("no such index [" + expectedName + "]");
    }
}
