package dev.tidemark.home.store;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Reads one backfill chunk from two iterators over one snapshot. It reads the sources of changed documents only. */
final class RangeScanner implements AutoCloseable {
    /** Bounds the time of a scan that finds few changes. */
    static final int MAX_SCANNED_KEY_COUNT = 200_000;

    /** A seek reads a block in every level, because the sources have no block cache. This many steps cost as much. */
    private static final int MAX_STEP_COUNT = 24;

    private static final int MAX_CHUNK_BYTES = 16 << 20;

    private final RocksIterator metadata;
    private final RocksIterator sources;
    private final SourceCodec codec;
    private final @Nullable GeneratedIndex generated;

    /** The stored sources between the position of {@code sources} and the current row. */
    private int skippedCount = MAX_STEP_COUNT;

    RangeScanner(RocksIterator metadata, RocksIterator sources, SourceCodec codec, @Nullable GeneratedIndex generated) {
        this.codec = codec;
        this.generated = generated;
        this.metadata = metadata;
        this.sources = sources;
    }

    RangeScan scanRange(BackfillRequest request, AppliedState state) throws RocksDBException {
        List<DocumentRecord> records = new ArrayList<>();
        long start = request.range().start();
        long end = request.range().end();
        long remainingBytes = Math.min(request.maxBytes(), MAX_CHUNK_BYTES);
        long previousHash = -1;
        int scannedKeyCount = 0;
        MetadataCursor stored = MetadataCursor.ofIterator(metadata, DocumentKey.encodeBound(request.indexId(), start));
        MetadataCursor cursor = generated == null ? stored : generated.mergeRows(stored, request);
        for (MetadataCursor.Entry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
            byte[] key = entry.key();
            long hash = DocumentKey.decodeHash(key);
            boolean full = remainingBytes <= 0 || scannedKeyCount >= MAX_SCANNED_KEY_COUNT;
            if (full && scannedKeyCount > 0 && hash != previousHash) {
                end = hash;
                break;
            }
            previousHash = hash;
            scannedKeyCount++;
            MetadataRow document = entry.row();
            boolean live = document.isLive();
            if (document.seqNo() <= request.sinceSeqNo() || (!live && request.omitsTombstones())) {
                skippedCount += live && (generated == null || !generated.hasSource(document)) ? 1 : 0;
                continue;
            }
            String id = DocumentKey.decodeId(key);
            remainingBytes -= key.length;
            if (live) {
                byte[] source = readSource(key, document);
                remainingBytes -= source.length;
                records.add(new DocumentRecord.Put(
                        document.seqNo(),
                        request.indexId(),
                        id,
                        document.version(),
                        document.externalVersion(),
                        document.getContentSeqNo(),
                        source));
            } else {
                records.add(new DocumentRecord.Delete(
                        document.seqNo(), request.indexId(), id, document.version(), document.externalVersion()));
            }
        }
        return new RangeScan(state, new HashRange(start, end), records);
    }

    private byte[] readSource(byte[] key, MetadataRow document) throws RocksDBException {
        byte[] value = generated != null && generated.hasSource(document)
                ? generated.createSourceValue(document)
                : readSourceValue(key);
        byte[] source = document.restoreSource(value, codec);
        if (source == null) {
            sources.status();
            throw document.createMissingSourceFailure(DocumentKey.decodeId(key));
        }
        return source;
    }

    private byte @Nullable [] readSourceValue(byte[] key) {
        if (skippedCount < MAX_STEP_COUNT) {
            for (int step = 0; step <= skippedCount && sources.isValid(); step++) {
                sources.next();
            }
        } else {
            sources.seek(key);
        }
        skippedCount = 0;
        return sources.isValid() && Arrays.equals(sources.key(), key) ? sources.value() : null;
    }

    @Override
    public void close() {
        sources.close();
        metadata.close();
    }
}
