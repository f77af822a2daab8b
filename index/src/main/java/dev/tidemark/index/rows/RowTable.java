package dev.tidemark.index.rows;

import java.io.IOException;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The packed rows of one segment, by doc id. A row has one word in each column. Not thread-safe. */
public final class RowTable {
    public static final int BATCH_SIZE = 1024;

    /** The rows at one tick. Thread-safe. */
    public record Version(int rowCount, List<ColumnVersion> columns) {}

    /** The initial rows. It is called column by column, with ascending doc ids. */
    public interface WordSource {
        /** Sets the words of the {@code count} documents from {@code start}, at most {@link #BATCH_SIZE}. {@code words} is zeroed. */
        void fillWords(int columnIndex, int start, int count, long[] words) throws IOException;
    }

    private record Write(int docId, PackedField field, long code) {}

    private final int rowCount;
    private final List<VersionedColumn> columns = new ArrayList<>();
    private final List<Write> writes = new ArrayList<>();
    private Version version;

    /** Each of {@code wordBytes} is 4 or 8. {@code allocator} must return zeroed memory. */
    public RowTable(int rowCount, List<Integer> wordBytes, WordSource source, SegmentAllocator allocator)
            throws IOException {
        long[] words = new long[BATCH_SIZE];
        this.rowCount = rowCount;
        for (int columnIndex = 0; columnIndex < wordBytes.size(); columnIndex++) {
            VersionedColumn column = new VersionedColumn(
                    rowCount, wordBytes.get(columnIndex), allocator, columnIndex == 0 ? new ChangeLog(rowCount) : null);
            for (int start = 0; start < rowCount; start += BATCH_SIZE) {
                int count = Math.min(BATCH_SIZE, rowCount - start);
                Arrays.fill(words, 0);
                source.fillWords(columnIndex, start, count, words);
                for (int i = 0; i < count; i++) {
                    column.initializeValue(start + i, words[i]);
                }
            }
            columns.add(column);
        }
        version = publishColumns();
    }

    /** Takes effect at the next {@link #publishChanges}. {@code field} must lie within its column's word. */
    public void setCode(int docId, PackedField field, long code) {
        writes.add(new Write(docId, field, code));
    }

    public Version getVersion() {
        return version;
    }

    /** Takes over the columns of {@code other}, which has the same rows. Neither table has unpublished writes. */
    public void appendColumns(RowTable other) {
        columns.addAll(other.columns);
        version = publishColumns();
    }

    /** Ends a tick. Each copy must receive every result after the version that it was built from, in order. */
    public RowChanges publishChanges() {
        long[] order = new long[writes.size()];
        Arrays.setAll(order, i -> ((long) writes.get(i).docId() << Integer.SIZE) | i);
        Arrays.sort(order);
        int[] docIds = listDistinctDocIds(order);
        long[][] oldWords = new long[columns.size()][docIds.length];
        long[][] newWords = new long[columns.size()][];
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            version.columns().get(columnIndex).readValues(docIds, docIds.length, oldWords[columnIndex]);
            newWords[columnIndex] = oldWords[columnIndex].clone();
        }
        int changeIndex = 0;
        for (long entry : order) {
            Write write = writes.get((int) entry);
            changeIndex += docIds[changeIndex] == write.docId() ? 0 : 1;
            long[] words = newWords[write.field().columnIndex()];
            words[changeIndex] = write.field().replaceCode(words[changeIndex], write.code());
            columns.get(write.field().columnIndex()).setValue(write.docId(), words[changeIndex]);
        }
        writes.clear();
        version = publishColumns();
        return new RowChanges(docIds, oldWords, newWords);
    }

    private static int[] listDistinctDocIds(long[] order) {
        int[] docIds = new int[order.length];
        int count = 0;
        for (long entry : order) {
            int docId = (int) (entry >>> Integer.SIZE);
            if (count == 0 || docIds[count - 1] != docId) {
                docIds[count++] = docId;
            }
        }
        return Arrays.copyOf(docIds, count);
    }

    private Version publishColumns() {
        return new Version(
                rowCount, columns.stream().map(VersionedColumn::publishVersion).toList());
    }
}
