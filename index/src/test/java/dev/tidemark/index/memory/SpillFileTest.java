package dev.tidemark.index.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
    @Test
    void detectsAByteThatChangesAfterTheFirstRead(@TempDir Path path) throws IOException {
        try (Directory directory = new MMapDirectory(path);
                SpillFile spillFile = new SpillFile(directory)) {
            int firstOffset = spillFile.appendValue(new BytesRef("open"));
            int secondOffset = spillFile.appendValue(new BytesRef("sold"));
            BytesRef value = new BytesRef();
            spillFile.readValue(firstOffset, 4, value);
            assertThat(value.utf8ToString()).isEqualTo("open");

            try (RandomAccessFile file =
                    new RandomAccessFile(path.resolve(directory.listAll()[0]).toFile(), "rw")) {
                file.seek(secondOffset);
                file.write('c');
            }

            assertThatThrownBy(() -> spillFile.readValue(secondOffset, 4, value))
                    .isInstanceOf(CorruptIndexException.class);
        }
    }
}
