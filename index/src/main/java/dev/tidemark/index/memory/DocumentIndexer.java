package dev.tidemark.index.memory;

import dev.tidemark.core.ApiException;
import dev.tidemark.mapping.DocumentHeap;
import dev.tidemark.mapping.Schema;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.IOUtils;

/** Parses and analyzes one saved document into a {@link MemorySegment}. */
public final class DocumentIndexer {
    private static final long RETRY_STACK_BYTES = 512 << 20;

    /** Parses one source, and may be called again. */
    public interface Parser {
        /** Returns a mutable list. {@code onOmittedField} receives the reason for which a single field is omitted. */
        List<IndexableField> parseFields(Consumer<ApiException> onOmittedField);
    }

    private DocumentIndexer() {}

    /**
     * Adds the document under the last doc id of {@code segment}, and returns the first reason for which a field is omitted. The
     * caller treats any other new doc id as deleted, and all of them after an exception. {@code heapMeter} is that of {@link
     * DocumentHeap}.
     */
    public static Optional<ApiException> addDocument(
            MemorySegment segment, Schema schema, LongConsumer heapMeter, Parser parser) throws IOException {
        try {
            return indexDocument(segment, schema, heapMeter, parser);
        } catch (StackOverflowError | IllegalStateException _) {
            // Whether an analysis overflows the stack depends on the JIT compiler, so it must not decide what a replica
            // indexes. An
            // overflow can also leave this thread's token stream open, which Lucene reports as an illegal state at its
            // next use.
            FutureTask<Optional<ApiException>> retry =
                    new FutureTask<>(() -> indexDocument(segment, schema, heapMeter, parser));
            // An interrupt must not end the wait while the other thread changes the segment.
            CompletableFuture.runAsync(
                            retry, Thread.ofPlatform().name("index-large-stack").stackSize(RETRY_STACK_BYTES)::start)
                    .join();
            if (retry.state() == Future.State.SUCCESS) {
                return retry.resultNow();
            }
            if (retry.exceptionNow() instanceof StackOverflowError) {
                throw ApiException.illegalArgument("its analysis overflows the stack");
            }
            throw IOUtils.rethrowAlways(retry.exceptionNow());
        }
    }

    /** Returns the {@code unindexedDocumentError} for a result or an exception of {@link #addDocument}. */
    public static String describeFailure(String id, RuntimeException cause) {
        String reason = cause instanceof ApiException rejection ? rejection.getReason() : cause.toString();
        return "document [" + id + "] cannot be indexed: " + reason;
    }

    private static Optional<ApiException> indexDocument(
            MemorySegment segment, Schema schema, LongConsumer heapMeter, Parser parser) throws IOException {
        AtomicReference<ApiException> firstViolation = new AtomicReference<>();
        return DocumentHeap.callMetered(
                heapMeter,
                () -> schema.getLimits().callUnlimited(() -> {
                    addFields(segment, parser.parseFields(violation -> firstViolation.compareAndSet(null, violation)));
                    return Optional.ofNullable(firstViolation.get());
                }));
    }

    /** Empties {@code document} as it proceeds, because millions of fields take as much heap as their terms in the segment. */
    private static void addFields(MemorySegment segment, List<IndexableField> document) throws IOException {
        Collections.reverse(document);
        segment.addDocument(() -> new Iterator<>() {
            @Override
            public boolean hasNext() {
                return !document.isEmpty();
            }

            @Override
            public IndexableField next() {
                return document.removeLast();
            }
        });
    }
}
