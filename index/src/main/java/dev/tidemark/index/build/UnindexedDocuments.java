package dev.tidemark.index.build;

import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The documents of one build that the new layout cannot index, which are stored unindexed (I2). Thread-safe. */
final class UnindexedDocuments {
    private final BuildListener listener;
    private final AtomicReference<String> firstError = new AtomicReference<>();

    // Both are written under this.
    private final IdentityHashMap<LeafReader, FixedBitSet> docsByInput = new IdentityHashMap<>();
    private volatile int docCount;

    UnindexedDocuments(BuildListener listener) {
        this.listener = listener;
    }

    int getDocCount() {
        return docCount;
    }

    boolean containsDocument(LeafReader input, int docId) {
        if (docCount == 0) {
            return false;
        }
        synchronized (this) {
            FixedBitSet docs = docsByInput.get(input);
            return docs != null && docs.get(docId);
        }
    }

    synchronized void addDocument(LeafReader input, int docId) {
        docsByInput.computeIfAbsent(input, _ -> new FixedBitSet(input.maxDoc())).set(docId);
        docCount = docCount + 1;
    }

    /** Also receives the errors of documents that only violate {@code dynamic: strict}, or lack one field. */
    void recordError(String error) throws IOException {
        if (firstError.compareAndSet(null, error)) {
            listener.reportUnindexedDocument(error);
        }
    }

    @Nullable
    String getFirstError() {
        return firstError.get();
    }
}
