package dev.tidemark.home.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/** The {@link StoredReceipts} of one database, in its default column family. Confined to the writer. */
final class ReceiptRows {
    private static final byte[] KEY_PREFIX = "receipts/".getBytes(UTF_8);

    private final RocksDB db;

    /** A scan that starts at this position meets no tombstones. */
    private long firstRetainedSeqNo;

    ReceiptRows(RocksDB db) {
        this.db = db;
    }

    /** Adds the new rows, and the deletion of the obsolete ones, to {@code batch}. */
    void addChanges(WriteBatch batch, StoredReceipts receipts) throws RocksDBException {
        if (receipts.completeAfterSeqNo() > firstRetainedSeqNo) {
            for (long seqNo : readRows(firstRetainedSeqNo, receipts.completeAfterSeqNo() - 1)
                    .keySet()) {
                batch.delete(encodeKey(seqNo));
            }
            firstRetainedSeqNo = receipts.completeAfterSeqNo();
        }
        for (Map.Entry<Long, byte[]> row :
                receipts.rowsBySeqNo().tailMap(firstRetainedSeqNo).entrySet()) {
            batch.put(encodeKey(row.getKey()), row.getValue());
        }
    }

    SortedMap<Long, byte[]> readRows(long firstSeqNo, long lastSeqNo) throws RocksDBException {
        SortedMap<Long, byte[]> rowsBySeqNo = new TreeMap<>();
        try (Slice end = new Slice(encodeKey(lastSeqNo + 1));
                ReadOptions readOptions = new ReadOptions();
                RocksIterator rows =
                        db.newIterator(readOptions.setFillCache(false).setIterateUpperBound(end))) {
            for (rows.seek(encodeKey(firstSeqNo)); rows.isValid(); rows.next()) {
                rowsBySeqNo.put(ByteBuffer.wrap(rows.key()).getLong(KEY_PREFIX.length), rows.value());
            }
            rows.status();
        }
        return rowsBySeqNo;
    }

    private static byte[] encodeKey(long seqNo) {
        return ByteBuffer.allocate(KEY_PREFIX.length + Long.BYTES)
                .put(KEY_PREFIX)
                .putLong(seqNo)
                .array();
    }
}
