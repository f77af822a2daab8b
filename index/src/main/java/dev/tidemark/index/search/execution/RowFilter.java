package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.index.rows.SlotTable;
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

    boolean isEmpty() {
        return steps.isEmpty();
    }

    /** Keeps the matches among the first {@code count} ascending {@code docIds}. The filter must have no copy. */
    int retainDocuments(int[] docIds, int count) {
        long[] words = workspace.longs.acquireElement();
        int retainedCount = count;
        for (int i = 0; i < steps.size() && retainedCount > 0; i++) {
            workspace.rowBatch.readWords(steps.get(i).words(), docIds, retainedCount, words);
            retainedCount = retainIndexes(steps.get(i), words, docIds, retainedCount);
        }
        workspace.longs.releaseElement();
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

    private int testSlots(int start, int count, int[] slots, boolean needsSlots) {
        long[] words = workspace.longs.acquireElement();
        setAllBits(count);
        int matchCount = count;
        int stepIndex = 0;
        for (; stepIndex < copiedStepCount && matchCount * COPIED_WORDS_PER_READ >= count; stepIndex++) {
            steps.get(stepIndex).words().readRange(start, count, words);
            matchCount = clearMismatches(steps.get(stepIndex), words, count);
        }
        if (needsSlots || stepIndex < steps.size()) {
            listSetBits(start, count, slots);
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
        if (clearMismatches(step, words, count) == count) {
            return count;
        }
        int retainedCount = 0;
        for (int offset = 0; offset < count; offset += Long.SIZE) {
            for (long bits = workspace.matchBits[offset / Long.SIZE]; bits != 0; bits &= bits - 1) {
                indexes[retainedCount++] = indexes[offset + Long.numberOfTrailingZeros(bits)];
            }
        }
        return retainedCount;
    }

    private void listSetBits(int start, int count, int[] slots) {
        int slotCount = 0;
        for (int offset = 0; offset < count; offset += Long.SIZE) {
            for (long bits = workspace.matchBits[offset / Long.SIZE]; bits != 0; bits &= bits - 1) {
                slots[slotCount++] = start + offset + Long.numberOfTrailingZeros(bits);
            }
        }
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
