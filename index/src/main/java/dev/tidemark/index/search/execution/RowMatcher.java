package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.rows.PackedField;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.index.rows.SlotTable;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.dsl.NumericRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The conjunction of clauses on packed fields. It tests a batch by reading each row once, and leads through the cheapest
 * {@link RowSource} of any clause.
 */
final class RowMatcher extends Matcher {
    private static final RowSource TABLE = new RowSource.Table();

    private final CachedSegment segment;
    private final RowTable.Version rows;

    /** By ascending selectivity. */
    private final List<RowClause> clauses;

    /** The result of {@link #chooseSource}. */
    private record Choice(RowSource source, DocRange range) {}

    /** The clauses that {@code batchFilter} omits. */
    private final List<Matcher> probes = new ArrayList<>(0);

    private @Nullable Choice choice;
    private @Nullable Lead lead;
    private @Nullable RowFilter batchFilter;

    RowMatcher(Workspace workspace, CachedSegment segment, RowTable.Version rows, List<RowClause> clauses) {
        super(workspace, estimateCost(rows, clauses));
        this.segment = segment;
        this.rows = rows;
        this.clauses = clauses;
    }

    private static long estimateCost(RowTable.Version rows, List<RowClause> clauses) {
        double nanos = estimateNanos(TABLE, rows, clauses, 1);
        for (RowClause clause : clauses) {
            for (RowSource source : clause.sources()) {
                nanos = source instanceof RowSource.AbsentCopy
                        ? nanos
                        : Math.min(nanos, estimateNanos(source, rows, clauses, 1));
            }
        }
        return 1 + (long) Math.max(rows.rowCount() * multiplySelectivities(clauses), nanos / Costs.CANDIDATE_NANOS);
    }

    private static double multiplySelectivities(List<RowClause> clauses) {
        double product = 1;
        for (RowClause clause : clauses) {
            product *= clause.selectivity();
        }
        return product;
    }

    /** Estimates the time to list the matches among a share {@code readRatio} of the doc ids. */
    private static double estimateNanos(
            RowSource source, RowTable.Version rows, List<RowClause> clauses, double readRatio) {
        return switch (source) {
            case RowSource.Table _ -> rows.rowCount() * readRatio * Costs.ROW_SCAN_NANOS;
            case RowSource.Index index ->
                index.isStreamed()
                        ? index.rowCount() * readRatio * Costs.CANDIDATE_NANOS
                        : Costs.POINTS_OPENING_NANOS + index.rowCount() * (Costs.SORT_NANOS + Costs.CANDIDATE_NANOS);
            case RowSource.Copy copy ->
                estimateCopyNanos(
                        copy.rowCount(), copy.streamed(), rows.rowCount() * multiplySelectivities(clauses), readRatio);
            case RowSource.AbsentCopy copy ->
                estimateCopyNanos(
                        copy.rowCount(), copy.streamed(), rows.rowCount() * multiplySelectivities(clauses), readRatio);
        };
    }

    /** It assumes that the copy has every tested column: one that it lacks is credited, and then added. */
    private static double estimateCopyNanos(long rowCount, boolean streamed, double matchCount, double readRatio) {
        double scanNanos = rowCount * Costs.ROW_SCAN_NANOS;
        return Costs.COPY_OPENING_NANOS
                + (streamed ? scanNanos * readRatio : scanNanos + matchCount * Costs.SORT_NANOS);
    }

    /** A build may replace the table, and its layout, between the openings of two clauses. */
    boolean sharesRows(RowMatcher other) {
        return rows.equals(other.rows);
    }

    RowMatcher addClauses(RowMatcher other) {
        List<RowClause> merged = new ArrayList<>(clauses);
        for (RowClause clause : other.clauses) {
            addClause(merged, clause);
        }
        merged.sort(Comparator.comparingDouble(RowClause::selectivity));
        return new RowMatcher(workspace, segment, rows, merged);
    }

    private static void addClause(List<RowClause> merged, RowClause clause) {
        for (int i = 0; i < merged.size(); i++) {
            RowClause intersection = merged.get(i).intersectRange(clause);
            if (intersection != null) {
                merged.set(i, intersection);
                return;
            }
        }
        merged.add(clause);
    }

    @Override
    public NumericRange findRequiredRange(String fieldName) {
        long lowest = Long.MIN_VALUE;
        long highest = Long.MAX_VALUE;
        for (RowClause clause : clauses) {
            NumericRange range = clause.fieldName().equals(fieldName) ? clause.findRange() : null;
            if (range != null) {
                lowest = Math.max(lowest, range.lowest());
                highest = Math.min(highest, range.highest());
            }
        }
        return new NumericRange(fieldName, lowest, highest);
    }

    @Override
    Matcher negateMatcher() {
        RowClause clause = clauses.getFirst();
        if (clauses.size() > 1 || clause.conditions().size() > 1) {
            return super.negateMatcher();
        }
        RowCondition negation = clause.conditions().getFirst().negateCondition();
        return new RowMatcher(
                workspace,
                segment,
                rows,
                List.of(new RowClause(clause.fieldName(), List.of(negation), 1 - clause.selectivity(), List.of())));
    }

    @Override
    long getTestRank() {
        return ROW_TEST_RANK;
    }

    @Override
    double estimateSelectivity(int maxDoc) {
        return multiplySelectivities(clauses);
    }

    @Override
    public double planLead(DocRange range, long neededMatchCount) {
        return chooseSource(range, estimateReadRatio(range, neededMatchCount), Double.POSITIVE_INFINITY);
    }

    /**
     * Chooses how to list the matches among a share {@code readRatio} of the doc ids, and returns the estimated time. It credits the
     * copy that is, or would be, the cheapest source, unless another lead takes only {@code rivalNanos}.
     */
    double chooseSource(DocRange range, double readRatio, double rivalNanos) {
        RowSource best = TABLE;
        double bestNanos = estimateNanos(TABLE, rows, clauses, readRatio);
        double secondNanos = rivalNanos;
        PathKey absentPath = null;
        double absentNanos = rivalNanos;
        for (RowClause clause : clauses) {
            for (RowSource source : clause.sources()) {
                double nanos = estimateNanos(source, rows, clauses, readRatio);
                if (source instanceof RowSource.AbsentCopy copy) {
                    absentPath = nanos < absentNanos ? copy.path() : absentPath;
                    absentNanos = Math.min(absentNanos, nanos);
                } else {
                    secondNanos = Math.min(secondNanos, Math.max(bestNanos, nanos));
                    best = nanos < bestNanos ? source : best;
                    bestNanos = Math.min(bestNanos, nanos);
                }
            }
        }
        if (absentPath != null && absentNanos < bestNanos) {
            segment.addCredit(absentPath, (long) (Math.min(bestNanos, rivalNanos) - absentNanos));
        }
        if (best instanceof RowSource.Copy copy && bestNanos < secondNanos) {
            segment.addCredit(copy.path(), (long) (secondNanos - bestNanos));
            creditColumns(copy, copy.streamed() ? readRatio : 1);
        }
        choice = new Choice(best, range);
        return bestNanos;
    }

    private void creditColumns(RowSource.Copy copy, double readRatio) {
        String keyFieldName = copy.path().fieldName();
        for (RowClause clause : clauses) {
            if (!clause.fieldName().equals(keyFieldName)) {
                segment.addCredit(new PathKey(PathKey.Kind.COPY_COLUMN, clause.fieldName(), keyFieldName), (long)
                        (copy.rowCount() * readRatio * Costs.ROW_READ_NANOS));
            }
        }
    }

    private Choice getChoice() {
        if (choice == null) {
            planLead(DocRange.ofSegment(segment), Long.MAX_VALUE);
        }
        return Objects.requireNonNull(choice);
    }

    @Override
    public boolean isStreamed() {
        return switch (getChoice().source()) {
            case RowSource.Index index -> index.isStreamed();
            case RowSource.Copy copy -> copy.streamed();
            case RowSource.Table _, RowSource.AbsentCopy _ -> true;
        };
    }

    @Override
    boolean omitsDeletedDocuments() {
        return true;
    }

    @Override
    public int findWindowEnd(int from, int maxCount) throws IOException {
        return getLead().findWindowEnd(from, maxCount);
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        return getLead().readMatches(from, to, docIds);
    }

    @Override
    public int countLiveMatches(DocRange range, long limit) throws IOException {
        if ((range.end() - range.start()) * multiplySelectivities(clauses) < MIN_COUNTED_MATCH_COUNT) {
            return -1;
        }
        planLead(range, limit);
        return isStreamed() && !(getChoice().source() instanceof RowSource.Index)
                ? getLead().countLiveMatches(range, limit)
                : -1;
    }

    @Override
    public List<Lead> listPartitions() throws IOException {
        return getChoice().source() instanceof RowSource.Copy copy && copy.streamed()
                ? getLead().listPartitions()
                : List.of();
    }

    @Override
    boolean isStateless() {
        return probes.stream().allMatch(Matcher::isStateless) && batchFilter != null;
    }

    @Override
    public @Nullable WordFilter findWordFilter(ColumnVersion column) {
        RowFilter filter = createTableFilter();
        return filter.testsOnly(column) ? filter::retainWords : null;
    }

    private RowFilter createTableFilter() {
        RowFilter filter = new RowFilter(workspace, rows, null);
        clauses.forEach(clause -> clause.conditions().forEach(filter::addCondition));
        return filter;
    }

    /** Estimates the share of the rows that pass the clauses on the first column. */
    double estimateFirstColumnSelectivity() {
        double product = 1;
        for (RowClause clause : clauses) {
            product *= clause.conditions().getFirst().field().columnIndex() == 0 ? clause.selectivity() : 1;
        }
        return product;
    }

    ColumnVersion getFirstColumn() {
        return rows.columns().getFirst();
    }

    boolean testsOnlyFirstColumn() {
        return clauses.stream()
                .allMatch(clause -> clause.conditions().getFirst().field().columnIndex() == 0);
    }

    /** Returns a filter of the table, which also drops deleted documents. */
    RowFilter createLiveFilter() {
        RowFilter filter = createTableFilter();
        filter.addCondition(RowCondition.LIVE);
        return filter;
    }

    private Lead getLead() throws IOException {
        if (lead == null) {
            RowSource source = getChoice().source();
            lead = switch (source) {
                case RowSource.Copy copy
                when copy.streamed() -> new GroupScan(workspace, rows, copy, createFilter(copy.slots(), source, true));
                case RowSource.Copy copy ->
                    new SortedSlices(
                            workspace,
                            rows,
                            copy,
                            createFilter(copy.slots(), TABLE, true),
                            getChoice().range());
                case RowSource.Index index -> openIndex(index);
                case RowSource.Table _, RowSource.AbsentCopy _ -> new TableScan(createFilter(null, TABLE, true));
            };
            workspace.usedMethods.add(source.getMethod());
        }
        return lead;
    }

    private Lead openIndex(RowSource.Index index) throws IOException {
        Matcher candidates = openPostings(index);
        RowFilter filter = createFilter(null, index, false);
        return new Lead() {
            @Override
            public int findWindowEnd(int from, int maxCount) throws IOException {
                return candidates.findWindowEnd(from, maxCount);
            }

            @Override
            public int readMatches(int from, int to, int[] docIds) throws IOException {
                return filter.retainDocuments(
                        docIds, segment.retainLiveDocuments(docIds, candidates.readMatches(from, to, docIds)));
            }
        };
    }

    /** The filter omits the clause of {@code exactSource}, which lists only matches of that clause. */
    private RowFilter createFilter(SlotTable.@Nullable Version copy, RowSource exactSource, boolean liveOnly) {
        RowFilter filter = new RowFilter(workspace, rows, copy);
        for (RowClause clause : clauses) {
            if (!clause.sources().contains(exactSource)) {
                clause.conditions().forEach(filter::addCondition);
            }
        }
        if (liveOnly) {
            filter.addCondition(RowCondition.LIVE);
        }
        return filter;
    }

    /**
     * Prepares {@link #retainMatches} for another lead, which leaves about {@code candidateCount} documents in the whole segment.
     * A clause is probed in its postings if that saves more than it costs in reads of rows. Returns whether the test
     * drops deleted documents, which it does if it {@code mayOmitDeleted} and reads their liveness bits anyway.
     */
    boolean planTests(double candidateCount, boolean mayOmitDeleted) throws IOException {
        RowFilter filter = new RowFilter(workspace, rows, null);
        boolean readsRows = false;
        for (RowClause clause : clauses) {
            readsRows |= clause.findPostings() == null;
        }
        boolean readsLiveness = false;
        double count = candidateCount;
        for (RowClause clause : clauses) {
            RowSource.Index postings = clause.findPostings();
            double savedNanos = count * Costs.ROW_READ_NANOS * (readsRows ? 1 - clause.selectivity() : 1);
            if (postings != null && estimateProbeNanos(postings, count) < savedNanos) {
                probes.add(openPostings(postings));
                count *= clause.selectivity();
            } else {
                clause.conditions().forEach(filter::addCondition);
                readsRows = true;
                readsLiveness |= mayOmitDeleted
                        && clause.conditions().getFirst().field().columnIndex() == PackedField.LIVENESS.columnIndex();
            }
        }
        if (readsLiveness) {
            filter.addCondition(RowCondition.LIVE);
        }
        batchFilter = filter;
        return readsLiveness;
    }

    private double estimateProbeNanos(RowSource.Index postings, double candidateCount) {
        double byteCount =
                Math.min(2.5 * postings.rowCount(), (double) postings.listCount() * rows.rowCount() / Byte.SIZE);
        // Unless a list is a bitmap, a probe reads its directory first.
        int readCount = byteCount < 2.5 * postings.rowCount() ? 1 : 2;
        return postings.listCount() * (Costs.LIST_OPENING_NANOS + candidateCount * readCount * Costs.PROBE_NANOS)
                + byteCount * Costs.VERIFIED_BYTE_NANOS;
    }

    private Matcher openPostings(RowSource.Index index) throws IOException {
        return Objects.requireNonNullElse(index.opener().get(), new IntervalMatcher(workspace, 0, 0));
    }

    @Override
    public int retainMatches(int[] docIds, int count) throws IOException {
        RowFilter filter = getBatchFilter(docIds, count);
        int retainedCount = count;
        for (int i = 0; i < probes.size() && retainedCount > 0; i++) {
            retainedCount = probes.get(i).retainMatches(docIds, retainedCount);
        }
        return filter.retainDocuments(docIds, retainedCount);
    }

    @Override
    void countMatches(int[] docIds, int count, int[] matchCounts) throws IOException {
        if (getBatchFilter(docIds, count).isEmpty() && probes.size() == 1) {
            probes.getFirst().countMatches(docIds, count, matchCounts);
        } else {
            super.countMatches(docIds, count, matchCounts);
        }
    }

    /** Unless the tests have been planned, the density of the first batch stands for that of all. */
    private RowFilter getBatchFilter(int[] docIds, int count) throws IOException {
        if (batchFilter == null) {
            double density = (count - 1.0) / (docIds[count - 1] - docIds[0] + 1);
            planTests(workspace.rowBatch.listsDocument(rows, docIds[0]) ? 0 : density * rows.rowCount(), false);
        }
        return Objects.requireNonNull(batchFilter);
    }
}
