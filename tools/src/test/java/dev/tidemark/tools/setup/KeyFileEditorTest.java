package dev.tidemark.tools.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.access.ApiKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFileEditorTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoesNoConcurrentRevocation(boolean renames, @TempDir Path directory) throws IOException {
        String keptLine = ApiKeys.formatLine("shop", Access.READ, "kept");
        Path file = Files.writeString(
                directory.resolve("api-keys.txt"),
                ApiKeys.formatFile("", ApiKeys.formatLine("leaked", Access.ADMIN, "revoked") + keptLine));
        Path editedFile = renames ? directory.resolve("edited") : file;

        assertThatThrownBy(() -> KeyFileEditor.editFile(file, text -> {
                    assertThatCode(() -> Files.move(
                                    Files.writeString(editedFile, ApiKeys.formatFile("", keptLine)),
                                    file,
                                    StandardCopyOption.REPLACE_EXISTING))
                            .doesNotThrowAnyException();
                    return ApiKeys.formatFile(text, ApiKeys.formatLine("feed", Access.WRITE, "added"));
                }))
                .hasMessageContaining("was changed while init edited it");

        assertThat(ApiKeys.readFile(file).listNames()).containsExactly("shop");
    }
}
