package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's reusable arrays, which stay in its processor's cache, and the deadline of its current search.
 */
public final class Workspace {
    /** The length of the arrays that hold one element per document of a batch. */
    public static final int BATCH_SIZE = 2048;

    private static final int CLAUSES_PER_DEADLINE_CHECK = 16;
    /** An estimate for a matcher or scorer, with the buffers of its postings. */
    private static final int HEAP_BYTES_PER_OPENED_CLAUSE = 1024;

    private static final ThreadLocal<Workspace> CURRENT = ThreadLocal.withInitial(Workspace::new);

    public final Pool<int[]> ints = new Pool<>(() -> new int[BATCH_SIZE]);
    public final Pool<float[]> floats = new Pool<>(() -> new float[BATCH_SIZE]);
    public final Pool<long[]> longs = new Pool<>(() -> new long[BATCH_SIZE]);
    final Pool<double[]> doubles = new Pool<>(() -> new double[BATCH_SIZE]);
    final Pool<WindowBitSet> bitSets = new Pool<>(WindowBitSet::new);
    final Pool<DocIdUnion> unions = new Pool<>(DocIdUnion::new);

    /** The methods that this thread has used, by which a test shows that it covers them all. */
    public final Set<AccessMethod> usedMethods = EnumSet.noneOf(AccessMethod.class);

    final RowBatch rowBatch = new RowBatch(usedMethods);

    final RareTerms rareTerms = new RareTerms();

    /** One bit for each row of a batch. */
    final long[] matchBits = new long[BATCH_SIZE / Long.SIZE];

    /** The number of {@link DisjunctionPlan}s on the stack that open their clauses several times. */
    int repeatedOpeningDepth;

    private Runnable deadlineCheck = () -> {};
    private LongConsumer memoryReserver = _ -> {};
    private long reservedBytes;
    private int openingDepth;
    private long openedClauseCount;
    private int clauseCount;

    private Workspace() {}

    public static Workspace getCurrent() {
        return CURRENT.get();
    }

    /** Grows to the depth of the deepest query. */
    public static final class Pool<T> {
        private final List<T> elements = new ArrayList<>();
        private final Supplier<T> factory;
        private int usedCount;

        private Pool(Supplier<T> factory) {
            this.factory = factory;
        }

        /** The content of an array is undefined. */
        public T acquireElement() {
            if (usedCount == elements.size()) {
                elements.add(factory.get());
            }
            return elements.get(usedCount++);
        }

        /** Releases the element that was acquired last. */
        public void releaseElement() {
            usedCount--;
        }
    }

    /** As {@link CachedSegment#findColumn}, but the result reads the documents that a copy has just listed from that copy. */
    public @Nullable Column findColumn(CachedSegment segment, String fieldName) throws IOException {
        Column column = segment.findColumn(fieldName);
        return column == null || segment.isInMemory() ? column : rowBatch.wrapColumn(segment, fieldName, column);
    }

    /** Reads {@code column} of a table, from a copy or a recent batch where it can. The first {@code count} {@code docIds} never fall. */
    public void readWords(ColumnVersion column, int[] docIds, int count, long[] words) {
        rowBatch.readWords(column, docIds, count, words);
    }

    /** Calls {@link Column#retainRange} with an array of this workspace. */
    public int retainRange(Column column, int[] docIds, int count, long lowest, long highest) {
        int retainedCount = column.retainRange(docIds, count, lowest, highest, longs.acquireElement());
        longs.releaseElement();
        return retainedCount;
    }

    public void checkDeadline() {
        deadlineCheck.run();
    }

    /** Precedes one clause's work on one batch, so that a query with many clauses also ends on time. */
    public void maybeCheckDeadline() {
        if (++clauseCount % CLAUSES_PER_DEADLINE_CHECK == 0) {
            deadlineCheck.run();
        }
    }

    /** Counts memory that is about to be used and is discarded before the next such use, so that only the peak counts. */
    public void reserveTransientBytes(long byteCount) {
        if (byteCount > reservedBytes) {
            memoryReserver.accept(byteCount - reservedBytes);
            reservedBytes = byteCount;
        }
    }

    /** Precedes the opening of a matcher or scorer. Nested plans can open one clause many times. */
    void enterClause() {
        openedClauseCount = openingDepth++ == 0 ? 1 : openedClauseCount + 1;
        reserveTransientBytes(openedClauseCount * HEAP_BYTES_PER_OPENED_CLAUSE);
        maybeCheckDeadline();
    }

    void exitClause() {
        openingDepth--;
    }

    /** Drops the references to the data of the search, after which its plans are invalid. */
    public void finishSearch() {
        rowBatch.clearDocuments();
        rareTerms.freeMemory();
    }

    /** Also releases what a failed search has left acquired. Either argument throws to end the search. */
    public void startSearch(Runnable newDeadlineCheck, LongConsumer newMemoryReserver) {
        finishSearch();
        memoryReserver = newMemoryReserver;
        reservedBytes = 0;
        openingDepth = 0;
        repeatedOpeningDepth = 0;
        deadlineCheck = newDeadlineCheck;
        ints.usedCount = 0;
        floats.usedCount = 0;
        longs.usedCount = 0;
        doubles.usedCount = 0;
        unions.usedCount = 0;
        if (bitSets.usedCount > 0) {
            bitSets.usedCount = 0;
            bitSets.elements.clear();
        }
    }
}
