package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    private static final DataDirectory.Owner OWNER = new DataDirectory.Owner("cluster", "eu-1");

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void rewritesACorruptOwnerFile(int corruptOffset, @TempDir Path path) throws IOException {
        DataDirectory.open(path, OWNER).close();
        byte[] bytes = Files.readAllBytes(path.resolve("node.owner"));
        bytes[corruptOffset] ^= 1;
        Files.write(path.resolve("node.owner"), bytes);

        DataDirectory.open(path, OWNER).close();

        assertThatThrownBy(() -> DataDirectory.open(path, new DataDirectory.Owner("cluster", "eu-2")))
                .hasMessageContaining("belongs to node [eu-1]");
    }
}
