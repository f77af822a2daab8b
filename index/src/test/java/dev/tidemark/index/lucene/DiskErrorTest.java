package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.junit.jupiter.api.Test;

/** A transient error destroys nothing, and a lasting one lets the replica be restored. */
class DiskErrorTest extends UpdatedShardFixture {
    private volatile boolean failsReads;
    private volatile boolean failsSyncs;

    @Override
    Directory openDirectory(Path directory) throws IOException {
        return new FilterDirectory(super.openDirectory(directory)) {
            @Override
            public IndexInput openInput(String name, IOContext context) throws IOException {
                if (failsReads) {
                    throw new InternalError("a fault occurred in an unsafe memory access operation");
                }
                return in.openInput(name, context);
            }

            @Override
            public void sync(Collection<String> names) throws IOException {
                if (failsSyncs && directory.getFileName().toString().startsWith("scratch-")) {
                    throw new IOException("Input/output error");
                }
                in.sync(names);
            }
        };
    }

    private Commit commitDocuments() throws IOException {
        try (ShardWriter writer = storage.openWriter(null)) {
            writer.applyRecord(model.createPut("a"), ShardWriter.Mode.BACKFILL);
            try (Snapshot snapshot = writer.openSnapshot()) {
                return writeCommit(snapshot);
            }
        }
    }

    private void assertLoadsNothingAfterRetries() throws IOException {
        for (int count = 1; count < UnreadableCommits.MAX_FAILURE_COUNT; count++) {
            assertThatIOException().isThrownBy(storage::loadCommits);
        }
        assertThat(storage.loadCommits()).isEmpty();
    }

    @Test
    void keepsACommitThroughReadErrors() throws IOException {
        Commit commit = commitDocuments();
        failsReads = true;
        assertLoadsNothingAfterRetries();

        failsReads = false;
        assertThat(storage.loadCommits()).containsExactly(commit);
    }

    @Test
    void replacesACommitWhoseStateIsUnreadable() throws IOException {
        Path statePath = path.resolve(
                DocumentModel.SHARD + "/commit-" + commitDocuments().id() + "/commit.state");
        Files.delete(statePath);
        Files.createDirectory(statePath);
        assertLoadsNothingAfterRetries();

        Commit replacement = commitDocuments();

        assertThat(statePath.getParent()).doesNotExist();
        assertThat(storage.loadCommits()).containsExactly(replacement);
    }

    /** Linux reports a failed write-back once, and then treats the pages as clean. */
    @Test
    void commitsNothingAfterAFailedSync() throws IOException {
        try (ShardWriter writer = storage.openWriter(null)) {
            writer.applyRecord(model.createPut("a"), ShardWriter.Mode.BACKFILL);
            try (Snapshot snapshot = writer.openSnapshot()) {
                failsSyncs = true;
                assertThatIOException().isThrownBy(() -> writeCommit(snapshot));

                failsSyncs = false;
                assertThatIOException()
                        .isThrownBy(() -> writeCommit(snapshot))
                        .withStackTraceContaining("Input/output error");
            }
        }
    }
}
