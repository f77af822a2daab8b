package dev.tidemark.home.store;

import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Reads the metadata rows of one hash range in key order. */
interface MetadataCursor {
    @SuppressWarnings("ArrayRecordComponent")
    record Entry(byte[] key, MetadataRow row) {}

    /** Returns null after the last row. */
    @Nullable
    Entry readEntry() throws RocksDBException;

    /** Reads from {@code startKey} to the upper bound of {@code iterator}. */
    static MetadataCursor ofIterator(RocksIterator iterator, byte[] startKey) {
        iterator.seek(startKey);
        return () -> {
            if (!iterator.isValid()) {
                // An iterator also becomes invalid on an error, which must not pass for the end of the range.
                iterator.status();
                return null;
            }
            Entry entry = new Entry(iterator.key(), MetadataRow.decodeValue(iterator.value()));
            iterator.next();
            return entry;
        };
    }
}
