package dev.tidemark.index.updates;

import dev.tidemark.index.runtime.BackgroundTasks;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The current updates of one segment, as a log-structured merge tree. Each tick's entries become a table on the heap.
 * Heap tables are merged at once, and are spilled to files, which are compacted, on other threads. It holds one reference
 * to each of its tables. Not thread-safe.
 */
public final class UpdateStore implements Closeable {
    /** A table is merged with the newer ones once it is less than this many times as large as they are together. */
    private static final int SIZE_RATIO = 4;

    /** A spill includes small files up to this total size. It must end soon, because its inputs occupy the heap. */
    private static final long MAX_SPILL_BYTES = 16 << 20;

    /** Runs the merges that write files. */
    public interface Scheduler {
        /** Runs {@code task} on another thread. Unless it {@code freesHeap}, it may yield to searches. */
        CompletableFuture<UpdateTable> submitMerge(boolean freesHeap, IOSupplier<UpdateTable> task);

        /** Returns the size of the largest compaction that fits the disk. */
        long getMaxMergeBytes();
    }

    /** {@code inputs} are consecutive in {@code tables}. */
    private record RunningMerge(List<UpdateTable> inputs, CompletableFuture<UpdateTable> result) {}

    private final List<UpdateTable> tables;
    private final List<RunningMerge> runningMerges = new ArrayList<>();
    private IntObjectHashMap<IndexedUpdate> pendingUpdates = new IntObjectHashMap<>();
    private UpdateTables sealedTables;
    private UpdateTables.Lookup lookup;
    private @Nullable Bits sealedLiveDocs;
    private boolean compactionDue = true;

    /** Takes over one reference to the files of {@code initialTables}. */
    public UpdateStore(UpdateTables initialTables) {
        tables = new ArrayList<>(initialTables.getTables());
        sealedTables = initialTables;
        lookup = initialTables.new Lookup();
    }

    public @Nullable IndexedUpdate findUpdate(int docId) throws IOException {
        IndexedUpdate pending = pendingUpdates.get(docId);
        return pending != null ? pending : lookup.findUpdate(docId);
    }

    public void putUpdate(int docId, IndexedUpdate update) {
        pendingUpdates.put(docId, update);
    }

    /** Returns the tables as of the last {@link #sealUpdates}. */
    public UpdateTables getSealedTables() {
        return sealedTables;
    }

    /** Returns whether {@link #sealUpdates} has a merge to adopt, or its failure to throw. */
    public boolean hasFinishedMerge() {
        return runningMerges.stream().anyMatch(merge -> merge.result().isDone());
    }

    /**
     * Adopts finished merges, and returns the heap table of the entries since the last call, or null if there is none.
     *
     * @param liveDocs immutable, and covers every updated document; null if none is deleted
     */
    public @Nullable UpdateTable sealUpdates(@Nullable Bits liveDocs) throws IOException {
        sealedLiveDocs = liveDocs;
        for (RunningMerge merge : List.copyOf(runningMerges)) {
            if (merge.result().isDone()) {
                UpdateTable result = BackgroundTasks.awaitResult(merge.result());
                runningMerges.remove(merge);
                replaceTables(merge.inputs(), result);
                compactionDue = true;
            }
        }
        if (pendingUpdates.isEmpty()) {
            return null;
        }
        UpdateTable newTable = UpdateTable.encodeUpdates(pendingUpdates);
        pendingUpdates = new IntObjectHashMap<>(pendingUpdates.size());
        tables.add(newTable);
        List<UpdateTable> inputs =
                selectInputs(tables.size() - 1, tables.size(), UpdateTable::isOnHeap, Integer.MAX_VALUE / 2);
        replaceTables(
                inputs,
                inputs.size() == 1
                        ? newTable
                        : UpdateTable.writeToHeap(TableMerge.createCompaction(inputs, liveDocs)::writeTable));
        return newTable;
    }

    /** Returns the size of the sealed tables on the heap. */
    public long getHeapBytes() {
        return sumBytes(tables.stream().filter(UpdateTable::isOnHeap));
    }

    /** Returns the size of the heap tables that {@link #startSpill} would write. */
    public long getSpillableBytes() {
        return sumBytes(tables.stream().filter(this::isSpillable));
    }

    /** Starts to write the heap tables to a file. */
    public void startSpill(UpdateFiles files, Scheduler scheduler) throws IOException {
        int tableCount = (int) tables.stream().filter(this::isSpillable).count();
        if (tableCount > 0) {
            startMerge(
                    selectInputs(tables.size() - tableCount, tables.size(), _ -> true, MAX_SPILL_BYTES),
                    files,
                    scheduler);
        }
    }

    /** Starts to merge the newest files if that is due. */
    public void maybeCompactFiles(UpdateFiles files, Scheduler scheduler) throws IOException {
        if (!compactionDue) {
            return;
        }
        compactionDue = false;
        int endIndex = tables.size();
        while (endIndex > 1) {
            List<UpdateTable> inputs = isCompactable(tables.get(endIndex - 1))
                    ? selectInputs(endIndex - 1, endIndex, this::isCompactable, scheduler.getMaxMergeBytes())
                    : List.of();
            if (inputs.size() > 1) {
                startMerge(inputs, files, scheduler);
            }
            endIndex -= Math.max(1, inputs.size());
        }
    }

    /** Waits until the next {@link #sealUpdates} can free every heap table that is being spilled. */
    public void awaitSpills() throws IOException {
        for (RunningMerge merge : runningMerges) {
            if (merge.inputs().getLast().isOnHeap()) {
                BackgroundTasks.awaitResult(merge.result());
            }
        }
    }

    /** Does not wait for running merges, whose results are released when they end. */
    @Override
    public void close() throws IOException {
        for (RunningMerge merge : runningMerges) {
            merge.result().thenAccept(table -> IOUtils.closeWhileHandlingException(table::releaseReference));
        }
        runningMerges.clear();
        List<UpdateTable> closedTables = List.copyOf(tables);
        tables.clear();
        IOUtils.applyToAll(closedTables, UpdateTable::releaseReference);
    }

    private boolean isSpillable(UpdateTable table) {
        return table.isOnHeap() && !isMerging(table);
    }

    private boolean isCompactable(UpdateTable table) {
        return !table.isOnHeap() && !isMerging(table);
    }

    private boolean isMerging(UpdateTable table) {
        return runningMerges.stream().anyMatch(merge -> merge.inputs().contains(table));
    }

    private static long sumBytes(Stream<UpdateTable> selectedTables) {
        return selectedTables.mapToLong(UpdateTable::getByteCount).sum();
    }

    /** Returns the tables from {@code startIndex} to below {@code endIndex}, and the preceding ones that are due for a merge with them. */
    private List<UpdateTable> selectInputs(
            int startIndex, int endIndex, Predicate<UpdateTable> isEligible, long maxBytes) {
        long byteCount = sumBytes(tables.subList(startIndex, endIndex).stream());
        int firstIndex = startIndex;
        for (; firstIndex > 0; firstIndex--) {
            UpdateTable older = tables.get(firstIndex - 1);
            if (!isEligible.test(older)
                    || isMerging(older)
                    || older.getByteCount() >= SIZE_RATIO * byteCount
                    || older.getByteCount() + byteCount > maxBytes) {
                break;
            }
            byteCount += older.getByteCount();
        }
        return List.copyOf(tables.subList(firstIndex, endIndex));
    }

    private void startMerge(List<UpdateTable> inputs, UpdateFiles files, Scheduler scheduler) throws IOException {
        TableMerge merge = TableMerge.createCompaction(inputs, sealedLiveDocs);
        Closeable references = new UpdateTables(inputs).acquireFiles();
        runningMerges.add(new RunningMerge(
                inputs, scheduler.submitMerge(inputs.getLast().isOnHeap(), () -> {
                    try (references) {
                        return files.createFile(merge);
                    }
                })));
    }

    private void replaceTables(List<UpdateTable> inputs, UpdateTable result) throws IOException {
        int startIndex = tables.indexOf(inputs.getFirst());
        tables.subList(startIndex, startIndex + inputs.size()).clear();
        tables.add(startIndex, result);
        sealedTables = new UpdateTables(tables);
        lookup = sealedTables.new Lookup();
        IOUtils.applyToAll(inputs, UpdateTable::releaseReference);
    }
}
