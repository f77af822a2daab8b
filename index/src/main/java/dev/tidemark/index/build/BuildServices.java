package dev.tidemark.index.build;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.packed.PackedInts;

/** What a build needs from its node. Thread-safe. */
public interface BuildServices {
    /** Receives the size of each allocation for one document beforehand, and may block. */
    interface HeapMeter extends LongConsumer, AutoCloseable {
        @Override
        void close();
    }

    /** Returns the executor of the build's further threads, which starts each task at once. */
    Executor getExecutor();

    /** Returns the meter for the next document of a buffer that is written to disk at {@link #getMaxBufferBytes}. */
    HeapMeter openMeter(LongSupplier bufferBytes);

    /** Returns the size at which a thread writes its buffer. Writing takes twice as much again, and so may its vocabularies. */
    long getMaxBufferBytes();

    /** Returns the field lengths that an old segment has stored, if its files can be opened again. */
    Map<String, PackedInts.Reader> readLengths(LeafReader segment) throws IOException;

    PostingsFormat getPostingsFormat(String fieldName);

    DocValuesFormat getDocValuesFormat(String fieldName);
}
