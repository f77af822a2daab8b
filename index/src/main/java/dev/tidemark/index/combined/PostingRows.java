package dev.tidemark.index.combined;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.tidemark.index.rows.ChangeLog;
import dev.tidemark.index.rows.ColumnVersion;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One column of the rows of a term's documents, in the order of its postings. No write updates it. It holds one version of the column,
 * and a search advances it to its own version from the {@link ChangeLog}, if that pays. Searches of other versions read the table.
 * Thread-safe: a read is validated afterwards, as with a seqlock.
 */
public final class PostingRows {
    private static final int BATCH_SIZE = 512;

    /** Looking this many changes up costs about as much as reading one row from the table. */
    private static final int CHANGES_PER_READ = 3;

    /** Searches that read too few rows to pay for a refresh get one once they have together missed this multiple of its cost. */
    private static final int AMORTIZATION_RATIO = 2;

    /** {@code position} is null before the first refresh, and during each. Instances are compared by identity. */
    private static final class State {
        final ChangeLog.@Nullable Position position;

        State(ChangeLog.@Nullable Position position) {
            this.position = position;
        }
    }

    private static final State REFRESHING = new State(null);

    private final PostingArray postings;
    private final MemorySegment words;
    private final AtomicReference<State> state = new AtomicReference<>(new State(null));

    // The reads that a copy that every search refreshes would have saved since the last refresh, and the position of
    // the last search.
    // A race can only shift the next refresh.
    private long missedSaving;
    private long lastChangeCount;

    PostingRows(PostingArray postings, SegmentAllocator allocator) {
        this.postings = postings;
        words = allocator.allocate((long) postings.getSize() * Long.BYTES);
    }

    /** Estimates the time to advance the copy to {@code column}, in reads of the table. It is the number of postings if the log cannot serve. */
    public long estimateRefreshCost(ColumnVersion column) {
        return estimateRefreshCost(Objects.requireNonNull(state.get()).position, column.getPosition());
    }

    private long estimateRefreshCost(ChangeLog.@Nullable Position source, ChangeLog.@Nullable Position target) {
        if (source == null
                || target == null
                || !source.log().equals(target.log())
                || source.number() > target.number()) {
            return postings.getSize();
        }
        long cost = Math.ceilDiv(target.changeCount() - source.changeCount(), CHANGES_PER_READ);
        return cost == 0 || source.hasLaterChanges() ? Math.min(cost, postings.getSize()) : postings.getSize();
    }

    /** Returns whether the copy now holds {@code column}, of which the caller expects to read {@code readCount} rows. */
    @SuppressWarnings("ReferenceEquality")
    public boolean tryRefresh(ColumnVersion column, int readCount) {
        State current = Objects.requireNonNull(state.get());
        ChangeLog.Position source = current.position;
        ChangeLog.Position target = column.getPosition();
        if (source == target || current == REFRESHING || target == null) {
            return source == target && target != null;
        }
        if (source != null && source.log() == target.log() && source.number() > target.number()) {
            return false;
        }
        long cost = estimateRefreshCost(source, target);
        boolean incremental = cost < postings.getSize();
        long upkeepCost = Math.max(0, target.changeCount() - lastChangeCount) / CHANGES_PER_READ;
        lastChangeCount = target.changeCount();
        missedSaving = Math.max(0, missedSaving + readCount - upkeepCost);
        if ((readCount < cost && missedSaving < AMORTIZATION_RATIO * cost)
                || !state.compareAndSet(current, REFRESHING)) {
            return false;
        }
        ChangeLog.Position result = null;
        try {
            if (source == null || !incremental || !tryApplyChanges(source, target, column)) {
                copyAllRows(column);
            }
            missedSaving = 0;
            result = target;
        } finally {
            state.set(new State(result));
        }
        return true;
    }

    private void copyAllRows(ColumnVersion column) {
        int[] docIds = new int[BATCH_SIZE];
        long[] values = new long[BATCH_SIZE];
        for (int start = 0; start < postings.getSize(); start += BATCH_SIZE) {
            int count = Math.min(BATCH_SIZE, postings.getSize() - start);
            postings.readDocIds(start, count, docIds);
            column.readValues(docIds, count, values);
            MemorySegment.copy(values, 0, words, JAVA_LONG_UNALIGNED, (long) start * Long.BYTES, count);
        }
    }

    /** Returns false if the log has dropped a change. */
    private boolean tryApplyChanges(ChangeLog.Position source, ChangeLog.Position target, ColumnVersion column) {
        int[] docIds = new int[BATCH_SIZE];
        int[] indexes = new int[BATCH_SIZE];
        int[] buffer = new int[BATCH_SIZE];
        long[] values = new long[BATCH_SIZE];
        return source.tryVisitChanges(target, docIds, count -> {
            postings.testFilter(docIds, count, indexes);
            int candidateCount = 0;
            for (int i = 0; i < count; i++) {
                docIds[candidateCount] = docIds[i];
                candidateCount += 1 + indexes[i];
            }
            postings.findIndexes(docIds, candidateCount, indexes, buffer);
            int matchCount = 0;
            for (int i = 0; i < candidateCount; i++) {
                docIds[matchCount] = docIds[i];
                indexes[matchCount] = indexes[i];
                matchCount += (indexes[i] - postings.getSize()) >>> (Integer.SIZE - 1);
            }
            column.readValues(docIds, matchCount, values);
            for (int i = 0; i < matchCount; i++) {
                words.setAtIndex(JAVA_LONG_UNALIGNED, indexes[i], values[i]);
            }
        });
    }

    /** Reads {@code column} for {@code count} postings from {@code startIndex}. Returns false, and leaves {@code values} undefined, unless the copy holds it. */
    @SuppressWarnings("ReferenceEquality")
    public boolean tryReadWords(ColumnVersion column, int startIndex, int count, long[] values) {
        State initial = Objects.requireNonNull(state.get());
        if (initial.position == null || initial.position != column.getPosition()) {
            return false;
        }
        MemorySegment.copy(words, JAVA_LONG_UNALIGNED, (long) startIndex * Long.BYTES, values, 0, count);
        VarHandle.acquireFence();
        return state.get() == initial;
    }
}
