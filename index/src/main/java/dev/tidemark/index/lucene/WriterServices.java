package dev.tidemark.index.lucene;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.segment.DerivedIndex;
import dev.tidemark.index.updates.UpdateFiles;
import dev.tidemark.index.updates.UpdateStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.IOSupplier;

/** What the segments of one shard's writer need of their node. Thread-safe. */
interface WriterServices extends UpdateStore.Scheduler {
    ShardId getShard();

    /** Returns a new, current reader of the {@code IndexWriter}. */
    DirectoryReader openReader() throws IOException;

    /** Runs {@code flush} on the calling thread, or throws if the disk is almost full. */
    void runFlush(TaskScope.Action flush) throws IOException;

    /** As {@link #runFlush}, on a thread of its own. */
    <T> CompletableFuture<T> submitFlush(IOSupplier<T> flush);

    /** See {@link OversizedBuffers#openMeter}. */
    OversizedBuffers.Meter openMeter(BufferSegment buffer, long maxBufferBytes);

    /** Lets the merge policy select merges, without blocking. */
    void requestMerges();

    /** Returns the files in the writer's directory. Each is deleted after its last reference. */
    UpdateFiles getUpdateFiles();

    List<DerivedIndex.Factory<?>> getDerivedIndexFactories();

    /** See {@link SegmentWarmer}. */
    void warmSegment(LeafReader segment);

    /** See {@link BufferSegment#addDocument}. */
    void reportUnindexed(DocumentRecord.Put put, RuntimeException cause);
}
