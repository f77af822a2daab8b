package dev.tidemark.index.search.cache;

import dev.tidemark.query.dsl.GeoKeys;
import java.io.IOException;
import java.util.Set;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/** The kinds of {@link FieldCopy}. */
enum CopyKind {
    COLUMN,
    NUMBER_INDEX,
    GEO_INDEX;

    private static final Set<DocValuesType> COLUMN_TYPES =
            Set.of(DocValuesType.NUMERIC, DocValuesType.SORTED_NUMERIC, DocValuesType.SORTED_SET);

    @SuppressWarnings("EnumOrdinal") // The index is never stored.
    int getIndex() {
        return ordinal();
    }

    /** Another generation may map the field differently. */
    boolean canCopyField(LeafReader segment, String fieldName) {
        FieldInfo info = segment.getFieldInfos().fieldInfo(fieldName);
        return info != null && COLUMN_TYPES.contains(info.getDocValuesType());
    }

    long estimateBytes(LeafReader segment) {
        return (long) segment.maxDoc() * Long.BYTES;
    }

    /** Returns null if the field cannot be copied. */
    @Nullable
    FieldCopy copyField(LeafReader segment, String fieldName) throws IOException {
        return switch (this) {
            case COLUMN -> HeapColumn.copyField(segment, fieldName);
            case NUMBER_INDEX -> ValueIndex.indexField(segment, fieldName, value -> value);
            case GEO_INDEX -> ValueIndex.indexField(segment, fieldName, GeoKeys::computeGeoKey);
        };
    }
}
