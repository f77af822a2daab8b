package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.PathVersion;
import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.index.rows.SlotTable;
import dev.tidemark.index.search.cache.CachedSegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tests rows against all conditions of some clauses, and reads each word of a row once. Not thread-safe. */
final class RowFilter {
    /** Reading one word by its index costs about as much as copying this many consecutive ones. */
    private static final int COPIED_WORDS_PER_READ = 8;

    /** The conditions on one word, whose {@code words} are indexed by slot if they are {@code copied}, else by doc id. */
    private record Step(ColumnVersion words, boolean copied, List<RowCondition> conditions) {}

    private final Workspace workspace;
    private final SlotTable.@Nullable Version copy;

    /** The copied words come first, since a vacant slot has no doc id. */
    private final List<Step> steps = new ArrayList<>(2);

    private final RowTable.Version rows;
    private int copiedStepCount;

    /** Without a {@code copy}, a slot is a doc id. */
    RowFilter(Workspace workspace, RowTable.Version rows, SlotTable.@Nullable Version copy) {
        this.workspace = workspace;
        this.rows = rows;
        this.copy = copy;
    }

    /** Words are tested in the order of their first conditions. A filter of a copy needs {@link RowCondition#LIVE}. */
    void addCondition(RowCondition condition) {
        int columnIndex = condition.field().columnIndex();
        for (Step step : steps) {
            if (step.conditions().getFirst().field().columnIndex() == columnIndex) {
                step.conditions().add(condition);
                return;
            }
        }
        ColumnVersion copiedWords =
                copy == null ? rows.columns().get(columnIndex) : copy.columns().get(columnIndex);
        Step step = new Step(
                copiedWords == null ? rows.columns().get(columnIndex) : copiedWords,
                copiedWords != null,
                new ArrayList<>(4));
        step.conditions().add(condition);
        steps.add(step.copied() ? copiedStepCount++ : steps.size(), step);
    }

    /** Returns null if {@code segment} has no rows. */
    static @Nullable RowFilter findLivenessFilter(Workspace workspace, CachedSegment segment) {
        PathVersion paths = segment.findPaths();
        if (paths == null) {
            return null;
        }
        RowFilter filter = new RowFilter(workspace, paths.getRows(), null);
        filter.addCondition(RowCondition.LIVE);
        return filter;
    }

    /** Returns the column of the table with the liveness bit and the most used fields. */
    ColumnVersion getFirstColumn() {
        return rows.columns().getFirst();
    }

    /** Returns whether all conditions are on {@code column} of the table. */
    boolean testsOnly(ColumnVersion column) {
        return steps.size() == 1
                && column.equals(rows.columns()
                        .get(steps.getFirst().conditions().getFirst().field().columnIndex()));
    }

    /** Implements {@link WordFilter}, if the filter {@link #testsOnly} one column. */
    int retainWords(long[] words, int count) {
        setAllBits(count);
        int retainedCount = clearMismatches(steps.getFirst(), words, count);
        WordBatches.retainMarked(words, count, workspace.matchBits, retainedCount);
        return retainedCount;
    }

    /** As {@link #scanSlots}, but writes the {@code words} of the matches, if the filter {@link #testsOnly} one column. */
    int scanWords(int start, int count, long[] words) {
        steps.getFirst().words().readRange(start, count, words);
        return retainWords(words, count);
    }

    boolean isEmpty() {
        return steps.isEmpty();
    }

    /** Keeps the matches among the first {@code count} ascending {@code docIds}. The filter must have no copy. */
    int retainDocuments(int[] docIds, int count) {
        return retainDocuments(docIds, count, -1);
    }

    /** As the other method of this name, with the {@code firstWords} of the documents, which it overwrites. The filter needs {@link RowCondition#LIVE}. */
    int retainDocuments(int[] docIds, int count, long[] firstWords) {
        int stepIndex = findFirstColumnStep();
        return retainDocuments(docIds, retainByWords(steps.get(stepIndex), firstWords, docIds, count), stepIndex);
    }

    private int findFirstColumnStep() {
        int stepIndex = 0;
        while (!steps.get(stepIndex).words().equals(getFirstColumn())) {
            stepIndex++;
        }
        return stepIndex;
    }

    /**
     * Clears the bit in {@link Workspace#matchBits} of each of the first {@code count} {@code firstWords} that fails, and returns the number of set bits.
     * With {@code setsBits}, all are set first.
     */
    int clearFirstColumn(long[] firstWords, int count, boolean setsBits) {
        if (setsBits) {
            setAllBits(count);
        }
        return clearMismatches(steps.get(findFirstColumnStep()), firstWords, count);
    }

    private int retainDocuments(int[] docIds, int count, int skippedStepIndex) {
        long[] words = workspace.longs.acquireElement();
        int retainedCount = count;
        for (int i = 0; i < steps.size() && retainedCount > 0; i++) {
            if (i != skippedStepIndex) {
                workspace.rowBatch.readWords(steps.get(i).words(), docIds, retainedCount, words);
                retainedCount = retainIndexes(steps.get(i), words, docIds, retainedCount);
            }
        }
        workspace.longs.releaseElement();
        return retainedCount;
    }

    /** Leaves the words of the matches to the later steps of the batch. */
    private int retainByWords(Step step, long[] words, int[] docIds, int count) {
        int retainedCount = retainIndexes(step, words, docIds, count);
        if (retainedCount >= RecentWords.MIN_COUNT) {
            WordBatches.retainMarked(words, count, workspace.matchBits, retainedCount);
            workspace.rowBatch.recentWords.setWords(step.words(), docIds, words, retainedCount);
        }
        return retainedCount;
    }

    /** Returns the number of matches from the slot {@code start} to before {@code end}, or at least {@code limit} of them. */
    int countSlots(int start, int end, long limit) {
        int[] slots = workspace.ints.acquireElement();
        int matchCount = 0;
        for (int slot = start; slot < end && matchCount < limit; slot += Workspace.BATCH_SIZE) {
            workspace.maybeCheckDeadline();
            matchCount += testSlots(slot, Math.min(end - slot, Workspace.BATCH_SIZE), slots, false);
        }
        workspace.ints.releaseElement();
        return matchCount;
    }

    /** Writes the matches among a batch of {@code count} slots from {@code start} to {@code slots}; returns their number. */
    int scanSlots(int start, int count, int[] slots) {
        return count == 0 ? 0 : testSlots(start, count, slots, true);
    }

    /** As {@link #scanSlots} for a copy, but it also writes the {@code docIds}, which must ascend, and leaves their words to the later steps of the batch. */
    int scanDocuments(int start, int count, int[] slots, int[] docIds) {
        if (steps.size() > 1 || count == 0) {
            int matchCount = scanSlots(start, count, slots);
            readDocIds(slots, matchCount, docIds);
            return matchCount;
        }
        long[] words = workspace.longs.acquireElement();
        steps.getFirst().words().readRange(start, count, words);
        IntBatches.fillAscending(slots, start, count);
        int matchCount = retainIndexes(steps.getFirst(), words, slots, count);
        if (matchCount * COPIED_WORDS_PER_READ < count) {
            readDocIds(slots, matchCount, docIds);
        } else {
            Objects.requireNonNull(copy).docIds().readRange(start, count, docIds);
            IntBatches.retainMarked(docIds, count, workspace.matchBits);
        }
        if (matchCount >= RecentWords.MIN_COUNT) {
            WordBatches.retainMarked(words, count, workspace.matchBits, matchCount);
            workspace.rowBatch.recentWords.setWords(getFirstColumn(), docIds, words, matchCount);
        }
        workspace.longs.releaseElement();
        return matchCount;
    }

    private int testSlots(int start, int count, int[] slots, boolean needsSlots) {
        long[] words = workspace.longs.acquireElement();
        setAllBits(count);
        int matchCount = count;
        int stepIndex = 0;
        for (; stepIndex < copiedStepCount && matchCount * COPIED_WORDS_PER_READ >= count; stepIndex++) {
            steps.get(stepIndex).words().readRange(start, count, words);
            matchCount = clearMismatches(steps.get(stepIndex), words, count);
        }
        if (matchCount > 0 && (needsSlots || stepIndex < steps.size())) {
            IntBatches.fillAscending(slots, start, count);
            IntBatches.retainMarked(slots, count, workspace.matchBits);
        }
        int[] docIds = workspace.ints.acquireElement();
        for (; stepIndex < steps.size() && matchCount > 0; stepIndex++) {
            Step step = steps.get(stepIndex);
            if (!step.copied()) {
                readDocIds(slots, matchCount, docIds);
            }
            step.words().readValues(step.copied() ? slots : docIds, matchCount, words);
            matchCount = retainIndexes(step, words, slots, matchCount);
        }
        workspace.ints.releaseElement();
        workspace.longs.releaseElement();
        return matchCount;
    }

    /** Reads the doc ids in the first {@code count} {@code slots} of the copy. */
    void readDocIds(int[] slots, int count, int[] docIds) {
        long[] values = workspace.longs.acquireElement();
        Objects.requireNonNull(copy).docIds().readValues(slots, count, values);
        for (int i = 0; i < count; i++) {
            docIds[i] = (int) values[i];
        }
        workspace.longs.releaseElement();
    }

    private int retainIndexes(Step step, long[] words, int[] indexes, int count) {
        setAllBits(count);
        int retainedCount = clearMismatches(step, words, count);
        if (retainedCount < count && retainedCount > 0) {
            IntBatches.retainMarked(indexes, count, workspace.matchBits);
        }
        return retainedCount;
    }

    private void setAllBits(int count) {
        int lastIndex = (count - 1) / Long.SIZE;
        Arrays.fill(workspace.matchBits, 0, lastIndex, -1L);
        workspace.matchBits[lastIndex] = -1L >>> -count;
    }

    /** Returns the number of bits that remain set. */
    private int clearMismatches(Step step, long[] words, int count) {
        for (RowCondition condition : step.conditions()) {
            condition.clearMismatches(words, count, workspace.matchBits);
        }
        int matchCount = 0;
        for (int i = 0; i <= (count - 1) / Long.SIZE; i++) {
            matchCount += Long.bitCount(workspace.matchBits[i]);
        }
        return matchCount;
    }
}
