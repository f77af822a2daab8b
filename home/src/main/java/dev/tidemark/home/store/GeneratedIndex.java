package dev.tidemark.home.store;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.ExternalVersion;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Presents {@link GeneratedRows} as the values that RocksDB would hold for one index. Thread-safe. */
record GeneratedIndex(GeneratedRows rows, long indexId) {
    /** Returns null unless the index has the name of {@code rows}, and was created after their positions. */
    static @Nullable GeneratedIndex findIndex(@Nullable GeneratedRows rows, Catalog catalog, long indexId) {
        return rows != null
                        && indexId >= GeneratedRows.FIRST_SEQ_NO + rows.getRowCount()
                        && catalog.findIndex(indexId)
                                .filter(index -> index.name().equals(rows.getIndexName()))
                                .isPresent()
                ? new GeneratedIndex(rows, indexId)
                : null;
    }

    @Nullable
    MetadataRow findRow(String id) {
        int rowNumber = rows.findRowNumber(id);
        return rowNumber < 0 ? null : createRow(rowNumber);
    }

    private static MetadataRow createRow(int rowNumber) {
        return new MetadataRow(
                GeneratedRows.FIRST_SEQ_NO + rowNumber, 1, ExternalVersion.NONE, new MetadataRow.WholeSource());
    }

    /** Returns whether the live document {@code row} rests on a generated source, as it does until its first put. */
    boolean hasSource(MetadataRow row) {
        return row.getSourceSeqNo() < indexId;
    }

    /** Returns the value of the {@code sources} column family for a row that {@link #hasSource}. */
    byte[] createSourceValue(MetadataRow row) {
        long seqNo = row.getSourceSeqNo();
        return SourceCodec.PLAIN.encodeValue(
                seqNo, rows.createSource(Math.toIntExact(seqNo - GeneratedRows.FIRST_SEQ_NO)));
    }

    /** Adds the generated rows that {@code stored} does not replace, unless {@code request} selects none of them. */
    MetadataCursor mergeRows(MetadataCursor stored, BackfillRequest request) throws RocksDBException {
        return request.sinceSeqNo() >= GeneratedRows.FIRST_SEQ_NO + rows.getRowCount()
                ? stored
                : new MergingCursor(stored, rows.iterateIds(request.range()), this);
    }

    private static final class MergingCursor implements MetadataCursor {
        private final MetadataCursor stored;
        private final Iterator<String> generatedIds;
        private final GeneratedIndex index;
        private @Nullable Entry nextStored;
        private @Nullable Entry nextGenerated;

        MergingCursor(MetadataCursor stored, Iterator<String> generatedIds, GeneratedIndex index)
                throws RocksDBException {
            this.stored = stored;
            this.generatedIds = generatedIds;
            this.index = index;
            nextStored = stored.readEntry();
            nextGenerated = generateEntry();
        }

        @Override
        public @Nullable Entry readEntry() throws RocksDBException {
            int order = nextStored == null
                    ? 1
                    : nextGenerated == null ? -1 : Arrays.compareUnsigned(nextStored.key(), nextGenerated.key());
            Entry entry = order <= 0 ? nextStored : nextGenerated;
            if (order <= 0) {
                nextStored = stored.readEntry();
            }
            if (order >= 0) {
                nextGenerated = generateEntry();
            }
            return entry;
        }

        private @Nullable Entry generateEntry() {
            if (!generatedIds.hasNext()) {
                return null;
            }
            String id = generatedIds.next();
            return new Entry(new DocumentKey(index.indexId, id).encodeKey(), createRow(index.rows.findRowNumber(id)));
        }
    }
}
