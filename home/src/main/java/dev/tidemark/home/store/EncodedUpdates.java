package dev.tidemark.home.store;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The net effect of consecutive updates, with one change per document. The changes are in key order, in which inserts
 * into a memtable miss the CPU cache far less often.
 *
 * @param state the state after the last update
 * @param catalogs the distinct catalogs after the updates, in order
 * @param writeBatch the changes as a serialized RocksDB write batch, which takes a fifth of a write off the one writer
 * @param plainBytesByIndex the size of the sources that were encoded without a dictionary
 * @param receipts those of all updates, or null if one of them invalidates the stored receipts
 */
record EncodedUpdates(
        AppliedState state,
        List<Catalog> catalogs,
        List<Change> changes,
        byte[] writeBatch,
        Map<Long, Long> plainBytesByIndex,
        @Nullable StoredReceipts receipts) {
    /** Finds the codec of an index. */
    interface CodecSource {
        SourceCodec findCodec(long indexId) throws RocksDBException;
    }

    /** Serializes changes as a write batch. */
    interface BatchEncoder {
        byte[] encodeBatch(List<Change> changes) throws RocksDBException;
    }

    /**
     * One document's rows. A null {@code source} deletes that row if {@code replacesSource}, and else keeps it. With {@code
     * expandsDelta}, a stored delta must first become the whole source.
     */
    record Change(
            byte[] key, byte[] metadata, boolean replacesSource, byte @Nullable [] source, boolean expandsDelta) {}

    /** A document's last record, and the one that replaces its row in {@code sources}. */
    private record LastRecords(
            DocumentRecord last,
            @Nullable SourceDelta delta,
            @Nullable DocumentRecord base,
            boolean expandsDelta) {
        static LastRecords ofRecord(DocumentRecord record, @Nullable SourceDelta delta) {
            return record instanceof DocumentRecord.Update
                    ? new LastRecords(record, null, null, delta != null)
                    : new LastRecords(record, delta, delta == null ? record : null, false);
        }

        LastRecords appendRecords(LastRecords later) {
            if (later.base != null) {
                return later;
            }
            // The record of a delta has the whole source.
            DocumentRecord nextBase = later.expandsDelta && delta != null ? last : base;
            return new LastRecords(
                    later.last, later.delta, nextBase, nextBase == null && (expandsDelta || later.expandsDelta));
        }
    }

    static EncodedUpdates encodeUpdates(List<StoreUpdate> updates, CodecSource codecSource, BatchEncoder batchEncoder)
            throws RocksDBException {
        Map<DocumentKey, LastRecords> documents = collectLastRecords(updates);
        List<Change> changes = new ArrayList<>(documents.size());
        Map<Long, SourceCodec> codecs = new HashMap<>();
        Map<Long, Long> plainBytesByIndex = new HashMap<>();
        for (Map.Entry<DocumentKey, LastRecords> document : documents.entrySet()) {
            LastRecords records = document.getValue();
            byte[] source = null;
            if (records.base() instanceof DocumentRecord.Put put) {
                SourceCodec codec = codecs.get(put.indexId());
                if (codec == null) {
                    codec = codecSource.findCodec(put.indexId());
                    codecs.put(put.indexId(), codec);
                }
                source = codec.encodeValue(put.seqNo(), put.source());
                if (!codec.hasDictionary()) {
                    plainBytesByIndex.merge(put.indexId(), (long) source.length, Long::sum);
                }
            }
            byte[] metadata =
                    MetadataRow.ofRecord(records.last(), records.delta()).encodeValue();
            changes.add(new Change(
                    document.getKey().encodeKey(), metadata, records.base() != null, source, records.expandsDelta()));
        }
        changes.sort((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
        List<Catalog> catalogs = new ArrayList<>();
        for (StoreUpdate update : updates) {
            if (catalogs.isEmpty()
                    || catalogs.getLast().seqNo() != update.state().catalog().seqNo()) {
                catalogs.add(update.state().catalog());
            }
        }
        return new EncodedUpdates(
                updates.getLast().state(),
                catalogs,
                changes,
                batchEncoder.encodeBatch(changes),
                plainBytesByIndex,
                mergeReceipts(updates));
    }

    private static @Nullable StoredReceipts mergeReceipts(List<StoreUpdate> updates) {
        SortedMap<Long, byte[]> rowsBySeqNo = new TreeMap<>();
        long completeAfterSeqNo = 0;
        for (StoreUpdate update : updates) {
            StoredReceipts receipts = update.receipts();
            if (receipts == null) {
                return null;
            }
            rowsBySeqNo.putAll(receipts.rowsBySeqNo());
            completeAfterSeqNo = receipts.completeAfterSeqNo();
        }
        return new StoredReceipts(completeAfterSeqNo, rowsBySeqNo);
    }

    private static Map<DocumentKey, LastRecords> collectLastRecords(List<StoreUpdate> updates) {
        Map<DocumentKey, LastRecords> documents = new LinkedHashMap<>();
        for (StoreUpdate update : updates) {
            for (LogRecord record : update.listRecords()) {
                if (record instanceof DocumentRecord document) {
                    documents.merge(
                            new DocumentKey(document.indexId(), document.id()),
                            LastRecords.ofRecord(
                                    document, update.deltasBySeqNo().get(document.seqNo())),
                            LastRecords::appendRecords);
                }
            }
        }
        return documents;
    }
}
