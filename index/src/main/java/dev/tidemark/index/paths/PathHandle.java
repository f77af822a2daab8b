package dev.tidemark.index.paths;

import dev.tidemark.index.combined.CombinedTerms;
import dev.tidemark.index.segment.SegmentState;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A state's reference to its {@link PathVersion}, which builds, evictions and expiry replace. Thread-safe. */
public final class PathHandle {
    /** Smaller credits are sampled, so that search threads rarely write to shared memory. */
    private static final int CREDIT_QUANTUM_NANOS = 1 << 20;

    // The estimated saving of one use of a column: opening doc values, and reads in proportion to the segment's size.
    private static final int COLUMN_OPENING_NANOS = 2000;
    private static final int ROWS_PER_SAVED_NANOSECOND = 64;

    private final AccessPaths owner;
    private final long tickNumber;
    private volatile @Nullable PathVersion version;
    private volatile boolean expired;

    PathHandle(AccessPaths owner, long tickNumber, @Nullable PathVersion version) {
        this.owner = owner;
        this.tickNumber = tickNumber;
        this.version = version;
    }

    /** The result is valid until the caller's lease, which it opened before this call, is closed. */
    public @Nullable PathVersion findVersion() {
        owner.getUsage().recordSearch();
        PathVersion current = version;
        if (current != null) {
            CopyLeases.checkLeaseIsOpen();
        }
        return current;
    }

    /** Like {@link #findVersion} for one field, which it credits. */
    public @Nullable Column findColumn(SegmentState state, String fieldName) {
        long credit = sampleCredit(COLUMN_OPENING_NANOS + (long) owner.getRowCount() / ROWS_PER_SAVED_NANOSECOND);
        if (credit > 0) {
            owner.getUsage().addCredit(new PathKey(PathKey.Kind.FIELD, fieldName), credit);
        }
        PathVersion current = findVersion();
        Column column = current == null ? null : current.findColumn(fieldName);
        if (column == null
                && owner.getUsage() instanceof PathUsage.Frozen frozen
                && !state.hasUpdates(DerivedFields.getSourceName(fieldName))) {
            PathVersion newest = frozen.findLiveVersion();
            return newest == null ? null : newest.findUnchangedColumn(fieldName);
        }
        return column;
    }

    /** The result is valid until the caller's lease is closed. A point in time shares the postings of the writer's segment. */
    public @Nullable CombinedTerms findCombinedTerms(PathKey path) {
        AccessPaths paths = owner.getUsage() instanceof PathUsage.Frozen frozen ? frozen.findLivePaths() : owner;
        if (paths == null) {
            return null;
        }
        paths.getUsage().recordSearch();
        CopyLeases.checkLeaseIsOpen();
        return paths.getCombinedPaths().findTerms(path);
    }

    /** Returns the argument of {@link CombinedTerms#computeBand}, or -1 if the segment is too small for combined postings. */
    public int getRarePostingCount() {
        return owner.allowsCombinedTerms() ? owner.getRarePostingCount() : -1;
    }

    /** Records that {@code path} has saved a search {@code savedNanos} in this segment, or would have. */
    public void addCredit(PathKey path, long savedNanos) {
        long credit = sampleCredit(savedNanos);
        if (credit > 0) {
            owner.getUsage().addCredit(path, credit);
        }
    }

    private static long sampleCredit(long savedNanos) {
        return ThreadLocalRandom.current().nextInt(CREDIT_QUANTUM_NANOS) < savedNanos
                ? Math.max(savedNanos, CREDIT_QUANTUM_NANOS)
                : 0;
    }

    /** Returns the number of later ticks that have changed the rows, and whose changes a read must undo. */
    public long getTickDistance() {
        return owner.getNewestHandle().tickNumber - tickNumber;
    }

    /** Returns whether the state needs another handle from {@link AccessPathManager#getHandle}. */
    public boolean isExpired() {
        return expired;
    }

    long getTickNumber() {
        return tickNumber;
    }

    /** Unlike {@link #findVersion}, it does not count as a search. */
    @Nullable
    PathVersion peekVersion() {
        return version;
    }

    void setVersion(@Nullable PathVersion version) {
        this.version = version;
    }

    void expireVersion() {
        version = null;
        expired = true;
    }
}
