package dev.tidemark.index.lucene;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;

/**
 * The directory of a writer that never commits. Closing such a writer rolls it back to the commit that it started
 * from, and deletes that commit's files a second time if merges have replaced them.
 */
final class ScratchDirectory extends FilterDirectory {
    ScratchDirectory(Directory delegate) {
        super(delegate);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        try {
            in.deleteFile(name);
        } catch (NoSuchFileException _) {
            // The file is already deleted.
        }
    }
}
