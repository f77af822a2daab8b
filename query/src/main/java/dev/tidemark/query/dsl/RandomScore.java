package dev.tidemark.query.dsl;

import dev.tidemark.core.record.HashRange;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * The {@code random_score} function: a hash of the seed and a field's lowest value, in [0, 1). It does not depend on
 * doc ids or shards, so it is equal on all replicas and in all generations.
 */
public record RandomScore(String fieldName, boolean numeric, long seed) implements ValueFunction {
    private static final int FRACTION_BITS = 24;

    @Override
    public @Nullable String findFieldName() {
        return numeric ? fieldName : null;
    }

    @Override
    public double computeValue(long encoded) {
        return (double) (BitMixer.mix64(BitMixer.mix64(encoded) + BitMixer.mix64(seed)) >>> (Long.SIZE - FRACTION_BITS))
                / (1 << FRACTION_BITS);
    }

    @Override
    public double computeMissingValue() {
        return computeValue(Long.MIN_VALUE);
    }

    @Override
    public double computeMaxValue(long minEncoded, long maxEncoded) {
        return 1;
    }

    @Override
    public SegmentValues openSegment(LeafReader reader) throws IOException {
        if (numeric) {
            return ValueFunction.super.openSegment(reader);
        }
        if (fieldName.equals(StoredDocuments.ID_FIELD)) {
            StoredDocuments documents = new StoredDocuments(reader);
            return (docId, _) -> computeValue(HashRange.hashId(documents
                    .readContent(docId, documents.readContentSeqNo(docId))
                    .id()));
        }
        SortedSetDocValues values = DocValues.getSortedSet(reader, fieldName);
        return (docId, _) -> values.advanceExact(docId)
                ? computeValue(StringHelper.murmurhash3_x86_32(values.lookupOrd(values.nextOrd()), 0))
                : computeMissingValue();
    }
}
