package dev.tidemark.home.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import dev.tidemark.core.record.HashRange;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The zstd dictionaries of one database, in its default column family. An index gets one, which never changes, once it
 * has enough sources to train on. A dictionary is written before any value that needs it, so every snapshot and flush
 * with such a value has it too. {@link #findCodec} is thread-safe; the rest is confined to the writer.
 */
final class SourceDictionaries {
    private static final Logger LOG = LoggerFactory.getLogger(SourceDictionaries.class);
    private static final int SAMPLE_BYTES = 2 << 20;
    private static final int MAX_SAMPLE_BYTES_PER_SOURCE = 16 << 10;
    private static final int DICTIONARY_BYTES = 64 << 10;
    private static final int MAX_CACHED_CODEC_COUNT = 128;

    private final RocksDB db;
    private final ColumnFamilyHandle sources;
    private final WriteOptions writeOptions;
    private final Cache<Long, SourceCodec> codecs = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_CODEC_COUNT)
            .executor(Runnable::run)
            .build();
    private final Map<Long, Long> plainBytesByIndex = new HashMap<>();

    SourceDictionaries(RocksDB db, ColumnFamilyHandle sources, WriteOptions writeOptions) {
        this.db = db;
        this.sources = sources;
        this.writeOptions = writeOptions;
    }

    /** Returns a codec that decodes every value of the index that was visible to {@code readOptions} before the call. */
    SourceCodec findCodec(long indexId, ReadOptions readOptions) throws RocksDBException {
        SourceCodec cached = codecs.getIfPresent(indexId);
        if (cached != null) {
            return cached;
        }
        byte[] dictionary = db.get(readOptions, encodeKey(indexId));
        return dictionary == null ? SourceCodec.PLAIN : codecs.get(indexId, _ -> SourceCodec.ofDictionary(dictionary));
    }

    void deleteDictionary(WriteBatch batch, long indexId) throws RocksDBException {
        batch.delete(encodeKey(indexId));
        plainBytesByIndex.remove(indexId);
    }

    /** Counts sources that were written without a dictionary, and trains one when they suffice. */
    void addPlainBytes(long indexId, long byteCount) throws RocksDBException {
        if (plainBytesByIndex.merge(indexId, byteCount, Long::sum) < 2L * SAMPLE_BYTES) {
            return;
        }
        plainBytesByIndex.remove(indexId);
        // Sources that were encoded before the training may be written after it.
        if (db.get(encodeKey(indexId)) == null) {
            trainDictionary(indexId);
        }
    }

    /** Keys are in hash order, so the first sources are a random sample. */
    private void trainDictionary(long indexId) throws RocksDBException {
        ZstdDictTrainer trainer = new ZstdDictTrainer(SAMPLE_BYTES + MAX_SAMPLE_BYTES_PER_SOURCE, DICTIONARY_BYTES, 1);
        int sampleBytes = 0;
        try (Slice end = new Slice(DocumentKey.encodeBound(indexId, HashRange.HASH_COUNT));
                ReadOptions readOptions = new ReadOptions();
                RocksIterator iterator = db.newIterator(sources, readOptions.setIterateUpperBound(end))) {
            for (iterator.seek(DocumentKey.encodeBound(indexId, 0));
                    iterator.isValid() && sampleBytes < SAMPLE_BYTES;
                    iterator.next()) {
                byte[] source = Objects.requireNonNull(SourceCodec.PLAIN.decodeSource(iterator.value()));
                int length = Math.min(source.length, MAX_SAMPLE_BYTES_PER_SOURCE);
                trainer.addSample(Arrays.copyOf(source, length));
                sampleBytes += length;
            }
            iterator.status();
        }
        try {
            if (sampleBytes >= SAMPLE_BYTES) {
                db.put(writeOptions, encodeKey(indexId), trainer.trainSamples());
            }
        } catch (ZstdException e) {
            LOG.warn(
                    "cannot train a dictionary for index id {}; its sources stay uncompressed: {}",
                    indexId,
                    e.getMessage());
        }
    }

    private static byte[] encodeKey(long indexId) {
        return ("dictionary/" + indexId).getBytes(UTF_8);
    }
}
