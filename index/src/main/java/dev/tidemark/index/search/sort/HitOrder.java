package dev.tidemark.index.search.sort;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.mapping.StoredDocuments;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * A total order of hits: the requested columns, then those of the index sort, which end with the content position. Ties
 * therefore break alike on every replica, and inside one sorted segment they break by doc id.
 */
public final class HitOrder {
    static final SortColumn CONTENT_SEQ_NO = new SortColumn.SeqNo(StoredDocuments.CONTENT_SEQ_NO_FIELD, false);
    private static final SortColumn UPDATE_SEQ_NO = new SortColumn.SeqNo(StoredDocuments.UPDATE_SEQ_NO_FIELD, false);
    private static final SortColumn RELEVANCE = new SortColumn.Score(true);

    final SortColumn[] columns;
    final Object @Nullable [] searchAfter;

    /** Whether every {@linkplain #isSorted sorted} segment holds its documents in this order. */
    final boolean indexOrder;

    /** Whether the only requested column is the descending score. */
    final boolean relevanceOrder;

    /** Whether, in a sorted segment, documents with an equal first value are in this order. */
    final boolean tiesInIndexOrder;

    /** The first column of the index sort. */
    final SortColumn indexColumn;

    private final boolean[] descending;
    private final int requestedCount;
    private final int scoreIndex;
    private final int contentSeqNoIndex;
    private final boolean readsUpdateSeqNo;

    HitOrder(
            List<SortColumn> requested,
            boolean relevanceOrder,
            List<SortColumn> indexColumns,
            Object @Nullable [] searchAfter) {
        List<SortColumn> all = new ArrayList<>(requested.isEmpty() ? List.of(RELEVANCE) : requested);
        this.relevanceOrder = relevanceOrder;
        requestedCount = all.size();
        scoreIndex = Math.max(all.indexOf(RELEVANCE), all.indexOf(new SortColumn.Score(false)));
        for (SortColumn column : indexColumns) {
            if (!all.contains(column)) {
                all.add(column);
            }
        }
        readsUpdateSeqNo = all.contains(UPDATE_SEQ_NO);
        List<SortColumn> withoutUpdates = readsUpdateSeqNo
                ? all.stream()
                        .map(column -> column.equals(UPDATE_SEQ_NO) ? CONTENT_SEQ_NO : column)
                        .distinct()
                        .toList()
                : all;
        indexOrder = withoutUpdates.size() >= indexColumns.size()
                && withoutUpdates.subList(0, indexColumns.size()).equals(indexColumns);
        List<SortColumn> tieBreakers = new ArrayList<>(indexColumns);
        tieBreakers.remove(withoutUpdates.getFirst());
        tiesInIndexOrder = withoutUpdates.subList(1, withoutUpdates.size()).equals(tieBreakers);
        indexColumn = indexColumns.getFirst();
        contentSeqNoIndex = all.indexOf(indexColumns.getLast());
        columns = all.toArray(SortColumn[]::new);
        descending = new boolean[columns.length];
        for (int i = 0; i < columns.length; i++) {
            descending[i] = columns[i].descending();
        }
        this.searchAfter = searchAfter;
    }

    /** Returns {@code hit}, which is in relevance order, with another score. */
    public static TopHitsCollector.Candidate replaceScore(TopHitsCollector.Candidate hit, float score) {
        Object[] values = hit.values().clone();
        values[0] = NumericType.FLOAT.encodeDouble(score);
        return new TopHitsCollector.Candidate(hit.segmentIndex(), hit.docId(), score, values);
    }

    /** Returns {@code hit}, which is in relevance order, with the same score and a key that sorts after that of {@code previous}. */
    public TopHitsCollector.Candidate orderAfter(TopHitsCollector.Candidate hit, TopHitsCollector.Candidate previous) {
        if (compareValues(hit.values(), previous.values()) > 0) {
            return hit;
        }
        Object[] values = hit.values().clone();
        values[0] = (Long) previous.values()[0] - 1;
        return new TopHitsCollector.Candidate(hit.segmentIndex(), hit.docId(), hit.score(), values);
    }

    public long getContentSeqNo(Object[] values) {
        return (Long) values[contentSeqNoIndex];
    }

    /** Returns whether {@link #indexOrder} and {@link #tiesInIndexOrder} hold for {@code segment}. They equate a document's two positions. */
    boolean isSorted(CachedSegment segment) {
        return segment.isSorted()
                && !(readsUpdateSeqNo && segment.getState().hasUpdates(StoredDocuments.UPDATE_SEQ_NO_FIELD));
    }

    public boolean needsScores() {
        return scoreIndex >= 0;
    }

    boolean isScoreFirst() {
        return columns[0] instanceof SortColumn.Score score && score.descending();
    }

    public int compareValues(Object[] left, Object[] right) {
        for (int i = 0; i < columns.length; i++) {
            int order = compareValue(i, left[i], right[i]);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    int compareValue(int columnIndex, Object left, Object right) {
        int order = left instanceof Long number
                ? number.compareTo((Long) right)
                : ((BytesRef) left).compareTo((BytesRef) right);
        return descending[columnIndex] ? -order : order;
    }

    public static long computeKeyLength(Object[] values) {
        long length = 0;
        for (Object value : values) {
            length += value instanceof BytesRef term ? term.length + 1 : Long.BYTES;
        }
        return length;
    }

    /** Returns bytes whose unsigned order is this order, so that a gateway merges hits without knowing the columns. */
    public byte[] encodeKey(Object[] values) {
        byte[] bytes = new byte[Math.toIntExact(computeKeyLength(values))];
        ByteBuffer key = ByteBuffer.wrap(bytes);
        for (int i = 0; i < columns.length; i++) {
            int inversionMask = columns[i].descending() ? -1 : 0;
            if (values[i] instanceof BytesRef term) {
                // UTF-8 has no byte 0xFF, so adding one frees 0 as the terminator.
                for (int offset = 0; offset < term.length; offset++) {
                    key.put((byte) ((term.bytes[offset] + 1) ^ inversionMask));
                }
                key.put((byte) inversionMask);
            } else {
                key.putLong((Long) values[i] ^ Long.MIN_VALUE ^ inversionMask);
            }
        }
        return bytes;
    }

    /** The inverse of {@link #encodeKey}. */
    public Object[] decodeKey(byte[] bytes) {
        ByteBuffer key = ByteBuffer.wrap(bytes);
        Object[] values = new Object[columns.length];
        for (int i = 0; i < columns.length; i++) {
            int inversionMask = columns[i].descending() ? -1 : 0;
            if (columns[i] instanceof TermColumn) {
                BytesRefBuilder term = new BytesRefBuilder();
                for (int next = key.get() ^ inversionMask; next != 0; next = key.get() ^ inversionMask) {
                    term.append((byte) (next - 1));
                }
                values[i] = term.get();
            } else {
                values[i] = key.getLong() ^ Long.MIN_VALUE ^ inversionMask;
            }
        }
        return values;
    }

    /** Writes a hit's {@code sort} property, which hits in relevance order lack. */
    public void writeSortValues(Object[] values, JsonGenerator generator) {
        if (!relevanceOrder) {
            generator.writeArrayPropertyStart("sort");
            for (int i = 0; i < requestedCount; i++) {
                columns[i].writeValue(values[i], generator);
            }
            generator.writeEndArray();
        }
    }
}
