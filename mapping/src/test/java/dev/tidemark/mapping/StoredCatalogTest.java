package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a catalog that version 0.1.0 wrote during a rebuild. */
class StoredCatalogTest {
    private StateFile<Catalog> file;

    @BeforeEach
    void copyStoredCatalog(@TempDir Path directory) throws IOException {
        Files.copy(Path.of("src/test/resources/stored-catalog/version-2"), directory.resolve("catalog"));
        file = new StateFile<>(new FileDisk(directory), "catalog", Catalog.FORMAT_VERSION, Catalog.class);
    }

    @Test
    void keepsTheIndexingVersionOfItsGenerations() {
        assertThat(file.readValue().orElseThrow().indexes().getFirst().generations())
                .extracting(generation ->
                        Layouts.updateSettings(generation.layout(), "{}").indexingVersion())
                .containsExactly(1, 1);
    }

    @Test
    void rebuildsAGenerationWithTheCurrentIndexingVersion() {
        assertThat(file.readValue().orElseThrow().indexes().getFirst().generations())
                .extracting(generation -> Layouts.parseLayout(
                                Json.MAPPER.createObjectNode(), generation.layout(), Settings.DEFAULTS)
                        .indexingVersion())
                .containsOnly(Layout.CURRENT_INDEXING_VERSION);
    }

    @Test
    void rewritesTheCatalogInAVersionThatTheOlderBuildRefuses() {
        Catalog catalog = file.readValue().orElseThrow();
        assertThat(file.hasCurrentVersion()).isFalse();

        file.writeValue(catalog);

        assertThat(file.hasCurrentVersion()).isTrue();
        assertThat(file.readValue()).contains(catalog);
        assertThatIllegalStateException()
                .isThrownBy(new StateFile<>(file.disk(), file.name(), 3, Catalog.class)::readValue)
                .withMessageContaining("format version " + Catalog.FORMAT_VERSION.current() + ", expected 3");
    }
}
