package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Layout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceFilterChangesTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'excludes': ['cost']}; {}; true
            {'excludes': ['seller']}; {'excludes': ['seller.email']}; true
            {'excludes': ['cost*']}; {'excludes': ['cost']}; true
            {'includes': ['title']}; {}; true
            {'includes': ['title']}; {'includes': ['title', 'cost']}; true
            {'excludes': ['cost', 'seller.email']}; {'excludes': ['seller', 'co*', 'other']}; false
            {'includes': ['title', 'seller']}; {'includes': ['seller.name']}; false
            {'includes': ['*']}; {}; false
            {}; {'includes': ['title'], 'excludes': ['cost']}; false
            """)
    void requiresAConfirmationToExposeHiddenFields(String previous, String next, boolean expectedBreaking) {
        assertThat(MappingChanges.findBreakingChanges(createLayout(previous), createLayout(next))
                        .containsKey("_source"))
                .isEqualTo(expectedBreaking);
    }

    private static Layout createLayout(String sourceFilter) {
        return new Layout(1, 0, false, "{}", ("{'_source': " + sourceFilter + "}").replace('\'', '"'));
    }
}
