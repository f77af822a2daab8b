package dev.tidemark.home.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.ExternalVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrefetchingReaderTest implements DocumentReader {
    private static final DocumentKey KEY = new DocumentKey(1, "a");
    private static final long MEMORY_NANOS = 10_000;
    private static final long DISK_NANOS = 500_000;

    private final List<Runnable> tasks = new ArrayList<>();
    private long nowNanos;
    private final PrefetchingReader reader = new PrefetchingReader(this, tasks::add, () -> nowNanos);
    private long lookupNanos;
    private int sourceBytes = 900;
    private boolean failed;

    @Test
    void prefetchesOnlyWhileManyLookupsAreSlow() {
        for (int round = 0; round < 50; round++) {
            readDocuments(99, MEMORY_NANOS);
            readDocuments(1, 100 * DISK_NANOS);
            assertThat(reader.isPrefetchUseful()).isFalse();
        }
        readDocuments(100, DISK_NANOS);
        assertThat(reader.isPrefetchUseful()).isTrue();

        for (int round = 0; round < 2_000; round++) {
            lookupNanos = DISK_NANOS;
            reader.prefetchDocument(KEY, true);
            tasks.removeFirst().run();
            readDocuments(1, MEMORY_NANOS);
        }
        assertThat(reader.isPrefetchUseful()).isTrue();

        readDocuments(2_000, MEMORY_NANOS);
        assertThat(reader.isPrefetchUseful()).isFalse();
    }

    @Test
    void ignoresTheTimeOfLargeSources() {
        sourceBytes = 100_000;
        readDocuments(1_000, DISK_NANOS);
        assertThat(reader.isPrefetchUseful()).isFalse();
    }

    /** An exception that escapes a thread would halt the node. */
    @Test
    void ignoresAFailedStoreInAPrefetch() {
        failed = true;
        reader.prefetchDocument(KEY, true);
        assertThat(tasks).hasSize(1).allSatisfy(Runnable::run);
    }

    private void readDocuments(int count, long nanos) {
        lookupNanos = nanos;
        for (int index = 0; index < count; index++) {
            assertThat(reader.readDocument(KEY, true).getSourceLength()).isEqualTo(sourceBytes);
        }
    }

    @Override
    public long getReadableSeqNo() {
        return 1;
    }

    @Override
    public DocumentState readDocument(DocumentKey key, boolean withSource) {
        if (failed) {
            throw ApiException.unavailable("the store has failed");
        }
        nowNanos += lookupNanos;
        return new DocumentState(DocumentState.Kind.LIVE, 1, 1, ExternalVersion.NONE, new byte[sourceBytes], null);
    }
}
