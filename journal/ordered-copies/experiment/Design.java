/** The rows by doc id, and one copy of them in each {@link Listings.Order}. */
interface Design {
    /** The rows at one tick. */
    interface Snapshot {
        /** Passes the rows of the first {@code count} of {@code search.docIds}, which ascend, to {@code search}. */
        void readDocuments(int count, Search search);

        /** Passes at least the rows with a code in the inclusive range, until {@link Search#isComplete}. */
        void scanCopy(Listings.Order order, long minCode, long maxCode, boolean descending, Search search);
    }

    void applyTick(Workload.Tick tick);

    Snapshot getSnapshot();

    /** Returns the CPU time of background work per write, once that has ended. */
    default double finishBackgroundNanos() {
        return 0;
    }

    String describeState();
}
