package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.index.rows.WordReader;
import dev.tidemark.index.search.cache.CachedSegment;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The slots of the documents that a copy has listed last. Filters, sorts, functions and aggregations read their words from
 * there, where they are adjacent, instead of from the table. Not thread-safe.
 */
final class RowBatch {
    /** An aggregation's block may begin in an earlier batch. */
    private static final int RETAINED_COUNT = Workspace.BATCH_SIZE / 2;

    /** Fewer documents are read from the table. */
    private static final int MIN_READ_COUNT = 16;

    /** A read from the table costs about as much as passing over this many listed documents. */
    private static final int MAX_LISTED_PER_READ = 6;

    final RecentWords recentWords = new RecentWords();
    private final Set<AccessMethod> usedMethods;
    private final int[] docIds = new int[4 * Workspace.BATCH_SIZE];
    private final int[] slots = new int[docIds.length];
    private int count;
    private RowTable.@Nullable Version rows;
    private RowSource.@Nullable Copy copy;

    // The last result of tryFindSlots, and its argument.
    private final int[] foundDocIds = new int[Workspace.BATCH_SIZE];
    private final int[] foundSlots = new int[Workspace.BATCH_SIZE];
    private int foundCount;

    RowBatch(Set<AccessMethod> usedMethods) {
        this.usedMethods = usedMethods;
    }

    /** {@code addedDocIds} ascend, and are in {@code addedSlots} of {@code source}, which is a copy of {@code sourceRows}. */
    void addDocuments(
            RowTable.Version sourceRows, RowSource.Copy source, int[] addedDocIds, int[] addedSlots, int addedCount) {
        if (addedCount == 0) {
            return;
        }
        if (!isCurrent(source) || docIds[count - 1] >= addedDocIds[0]) {
            count = 0;
            foundCount = 0;
            rows = sourceRows;
            copy = source;
        } else if (count + addedCount > docIds.length) {
            System.arraycopy(docIds, count - RETAINED_COUNT, docIds, 0, RETAINED_COUNT);
            System.arraycopy(slots, count - RETAINED_COUNT, slots, 0, RETAINED_COUNT);
            count = RETAINED_COUNT;
        }
        System.arraycopy(addedDocIds, 0, docIds, count, addedCount);
        System.arraycopy(addedSlots, 0, slots, count, addedCount);
        count += addedCount;
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isCurrent(RowSource.Copy source) {
        return source == copy;
    }

    boolean listsDocument(RowTable.Version table, int docId) {
        return table.equals(rows) && docIds[Matcher.findFloorIndex(docIds, count, docId)] == docId;
    }

    /** Must follow each search, because a version of the rows keeps the undo sets of all later ticks reachable. */
    void clearDocuments() {
        recentWords.clearWords();
        rows = null;
        copy = null;
        count = 0;
        foundCount = 0;
    }

    /** Returns a view of {@code column} that reads from the copy where it can, and credits the copy's column. */
    Column wrapColumn(CachedSegment segment, String fieldName, Column column) {
        WordReader tableWords = column.getWords();
        return column.replaceWords(new WordReader() {
            @Override
            public WordReader getSource() {
                return tableWords;
            }

            @Override
            public long readValue(int docId) {
                ColumnVersion copiedWords = foundCount == 0 ? null : findCopiedWords(findColumnIndex(tableWords));
                int index = copiedWords == null ? 0 : Matcher.findFloorIndex(foundDocIds, foundCount, docId);
                return copiedWords != null && foundDocIds[index] == docId
                        ? copiedWords.readValue(foundSlots[index])
                        : tableWords.readValue(docId);
            }

            @Override
            public void readValues(int[] readDocIds, int readCount, long[] words) {
                if (readWords(tableWords, readDocIds, readCount, words)) {
                    segment.addCredit(
                            new PathKey(
                                    PathKey.Kind.COPY_COLUMN,
                                    fieldName,
                                    Objects.requireNonNull(copy).path().fieldName()),
                            (long) (readCount * Costs.ROW_READ_NANOS));
                }
            }
        });
    }

    /** Reads {@code tableWords} at doc ids that never fall. Returns whether a copy of those words serves, or would serve, the read. */
    boolean readWords(WordReader tableWords, int[] readDocIds, int readCount, long[] words) {
        int columnIndex = readCount < MIN_READ_COUNT ? -1 : findColumnIndex(tableWords);
        if (recentWords.tryReadWords(tableWords, readDocIds, readCount, words)) {
            return columnIndex >= 0 && docIds[count - 1] >= readDocIds[readCount - 1] && docIds[0] <= readDocIds[0];
        }
        boolean listed = columnIndex >= 0 && readCount <= foundSlots.length && tryFindSlots(readDocIds, readCount);
        ColumnVersion copiedWords = listed ? findCopiedWords(columnIndex) : null;
        if (copiedWords == null) {
            tableWords.readValues(readDocIds, readCount, words);
        } else {
            usedMethods.add(AccessMethod.COPIED_WORDS);
            copiedWords.readValues(foundSlots, readCount, words);
        }
        return listed;
    }

    /** Returns -1 unless {@code tableWords} belong to the table of the current copy. */
    private int findColumnIndex(WordReader tableWords) {
        return rows != null && tableWords instanceof ColumnVersion version
                ? rows.columns().indexOf(version)
                : -1;
    }

    private @Nullable ColumnVersion findCopiedWords(int columnIndex) {
        return copy == null ? null : copy.slots().columns().get(columnIndex);
    }

    private boolean tryFindSlots(int[] readDocIds, int readCount) {
        if (Arrays.equals(readDocIds, 0, readCount, foundDocIds, 0, foundCount)) {
            return true;
        }
        foundCount = 0;
        int start = Matcher.findFloorIndex(docIds, count, readDocIds[0]);
        int end = Matcher.findFloorIndex(docIds, count, readDocIds[readCount - 1]) + 1;
        if (docIds[start] != readDocIds[0]
                || end - start < readCount
                || end - start > readCount * MAX_LISTED_PER_READ) {
            return false;
        }
        if (Arrays.equals(readDocIds, 0, readCount, docIds, start, end)) {
            System.arraycopy(slots, start, foundSlots, 0, readCount);
        } else if (selectSlots(start, end, readDocIds, readCount) < readCount) {
            return false;
        }
        System.arraycopy(readDocIds, 0, foundDocIds, 0, readCount);
        foundCount = readCount;
        return true;
    }

    /** Returns the number of {@code readDocIds} before the first that repeats or is not listed. */
    private int selectSlots(int start, int end, int[] readDocIds, int readCount) {
        int selectedCount = 0;
        for (int i = start; i < end && selectedCount < readCount; i++) {
            foundSlots[selectedCount] = slots[i];
            selectedCount += ((docIds[i] ^ readDocIds[selectedCount]) - 1) >>> (Integer.SIZE - 1);
        }
        return selectedCount;
    }
}
