package dev.tidemark.channel.stream;

import dev.tidemark.channel.ShardFilter;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.LogRecord;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A batch with its records decompressed and their ids hashed, to be filtered for many shards. Immutable. */
record DecodedBatch(Batch batch, List<LogRecord> records, long[] hashes, long heapBytes) {
    private static final long RECORD_OVERHEAD_BYTES = 128;

    /** The hash of a tick or a catalog. */
    private static final long NO_HASH = -1;

    static DecodedBatch decodeBatch(Batch batch) {
        List<LogRecord> records = batch.decodeRecords();
        if (batch.hasCatalog()) {
            records = records.stream().map(DecodedBatch::removeIndexes).toList();
        }
        long[] hashes = new long[records.size()];
        long heapBytes = batch.payload().length;
        for (int i = 0; i < hashes.length; i++) {
            LogRecord record = records.get(i);
            hashes[i] = record instanceof DocumentRecord document ? HashRange.hashId(document.id()) : NO_HASH;
            heapBytes += estimateBytes(record);
        }
        return new DecodedBatch(batch, records, hashes, heapBytes);
    }

    /** A shard needs little of a catalog, and the index definitions can have megabytes. */
    private static LogRecord removeIndexes(LogRecord record) {
        return record instanceof CatalogRecord(Catalog catalog)
                ? new CatalogRecord(catalog.withoutDefinitions())
                : record;
    }

    static long estimateBytes(LogRecord record) {
        return RECORD_OVERHEAD_BYTES + (record instanceof DocumentRecord document ? document.computeBodyBytes() : 0);
    }

    /** Returns the records that pass {@code filter}, without the batch's payload. */
    DecodedBatch selectRecords(ShardFilter filter) {
        int[] indexes = IntStream.range(0, hashes.length)
                .filter(i -> matchesFilter(i, filter))
                .toArray();
        List<LogRecord> selected = Arrays.stream(indexes).mapToObj(records::get).toList();
        return new DecodedBatch(
                new Batch(batch.firstSeqNo(), batch.lastSeqNo(), batch.tick(), new byte[0]),
                selected,
                Arrays.stream(indexes).mapToLong(i -> hashes[i]).toArray(),
                RECORD_OVERHEAD_BYTES
                        + selected.stream()
                                .mapToLong(DecodedBatch::estimateBytes)
                                .sum());
    }

    /** Reads no record of another hash range, since every subscription asks about every record. */
    boolean matchesFilter(int recordIndex, ShardFilter filter) {
        long hash = hashes[recordIndex];
        return hash == NO_HASH
                || (filter.range().contains(hash)
                        && ((DocumentRecord) records.get(recordIndex)).indexId() == filter.indexId());
    }
}
