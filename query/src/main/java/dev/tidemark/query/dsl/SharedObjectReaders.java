package dev.tidemark.query.dsl;

import dev.tidemark.mapping.NestedObjects;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/**
 * Gives all {@code nested} clauses of one search one reader per segment and path. Each reader of Lucene has a buffer as long as the
 * segment's largest value, so a reader lives only as long as its scorers. Not thread-safe.
 */
final class SharedObjectReaders {
    private record Key(Object segmentKey, String path) {}

    private final Map<Key, WeakReference<ObjectReader>> readers = new HashMap<>();

    /** {@code segmentKey} is the result of {@link ShardSearcher#getSegmentKey}. */
    ObjectReader getReader(LeafReader segment, Object segmentKey, String path) {
        Key key = new Key(segmentKey, path);
        WeakReference<ObjectReader> reference = readers.get(key);
        ObjectReader reader = reference == null ? null : reference.get();
        if (reader == null) {
            reader = new ObjectReader(segment, path);
            readers.put(key, new WeakReference<>(reader));
        }
        return reader;
    }

    /** Reads documents in any order. */
    static final class ObjectReader {
        private final LeafReader segment;
        private final String path;
        private final NestedObjects objects = new NestedObjects();
        private @Nullable BinaryDocValues values;

        private ObjectReader(LeafReader segment, String path) {
            this.segment = segment;
            this.path = path;
        }

        /** Returns null if {@code docId} has no object. The next call overwrites the result. */
        @Nullable
        NestedObjects readObjects(int docId) throws IOException {
            if (values == null || values.docID() > docId) {
                values = DocValues.getBinary(segment, path);
            }
            if (!values.advanceExact(docId)) {
                return null;
            }
            objects.resetCursor(values.binaryValue());
            return objects;
        }
    }
}
