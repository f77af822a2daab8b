package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class FileNamingDirectoryTest {
    /** An fsync of a directory in procfs fails with EINVAL. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void reportsAFailedSyncOfTheDirectory() throws IOException {
        try (Directory directory = new FileNamingDirectory(Path.of("/proc/self"))) {
            assertThatThrownBy(directory::syncMetaData).isInstanceOf(IOException.class);
        }
    }
}
