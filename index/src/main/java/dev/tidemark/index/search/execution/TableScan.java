package dev.tidemark.index.search.execution;

/** Leads through all rows of the table. */
record TableScan(RowFilter filter) implements Lead {
    @Override
    public int readMatches(int from, int to, int[] docIds) {
        return filter.scanSlots(from, to - from, docIds);
    }

    @Override
    public int countLiveMatches(DocRange range, long limit) {
        return filter.countSlots(range.start(), range.end(), limit);
    }
}
