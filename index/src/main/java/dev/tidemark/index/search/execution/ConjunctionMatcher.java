package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.ColumnVersion;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Documents that match all clauses. The cheapest clause leads, and the others test its batches. */
final class ConjunctionMatcher extends Matcher {
    /**
     * If the lead has a match among each so many documents, clauses are intersected 64 documents at a time. A batch at this
     * spacing must fit in a {@link WindowBitSet}.
     */
    private static final int MAX_DENSE_SPACING = 120;

    /** By ascending {@link #getTestRank}. Clauses on the same rows are one {@link RowMatcher}. */
    private final Matcher[] clauses;

    // The intersection of the clauses that are intervals.
    private final int start;
    private final int end;

    /** The first clause, or the {@link RowMatcher}. */
    private Matcher lead;

    private boolean omitsDeletedDocuments;

    /** Null unless the first clause applies this one while it leads. */
    private @Nullable Matcher delegatedRows;

    private ConjunctionMatcher(Matcher[] clauses, Matcher cheapest, int start, int end) {
        super(cheapest.workspace, Math.min(cheapest.getCost(), end - start));
        this.clauses = clauses;
        lead = cheapest;
        this.start = start;
        this.end = end;
    }

    /** Returns null if no document can match both. */
    static @Nullable Matcher intersectMatchers(Matcher left, Matcher right) {
        int start = Math.max(left.getStart(), right.getStart());
        int end = Math.min(left.getEnd(), right.getEnd());
        if (start >= end) {
            return null;
        }
        Matcher[] clauses = mergeByRank(left.listConjuncts(), right.listConjuncts());
        if (clauses.length == 0) {
            return new IntervalMatcher(left.workspace, start, end);
        }
        RowMatcher rows = findRows(clauses);
        return new ConjunctionMatcher(
                clauses, rows != null && rows.getCost() < clauses[0].getCost() ? rows : clauses[0], start, end);
    }

    private static @Nullable RowMatcher findRows(Matcher[] clauses) {
        for (Matcher clause : clauses) {
            if (clause instanceof RowMatcher rows) {
                return rows;
            }
        }
        return null;
    }

    private static Matcher[] mergeByRank(Matcher[] left, Matcher[] right) {
        if (left.length == 0 || right.length == 0) {
            return left.length == 0 ? right : left;
        }
        Matcher[] merged = new Matcher[left.length + right.length];
        int count = 0;
        for (int leftIndex = 0, rightIndex = 0; leftIndex + rightIndex < merged.length; ) {
            boolean leftFirst = rightIndex == right.length
                    || (leftIndex < left.length && left[leftIndex].getTestRank() <= right[rightIndex].getTestRank());
            Matcher next = leftFirst ? left[leftIndex++] : right[rightIndex++];
            if (count > 0
                    && merged[count - 1] instanceof RowMatcher rows
                    && next instanceof RowMatcher otherRows
                    && rows.sharesRows(otherRows)) {
                merged[count - 1] = rows.addClauses(otherRows);
            } else {
                merged[count++] = next;
            }
        }
        return count == merged.length ? merged : Arrays.copyOf(merged, count);
    }

    @Override
    Matcher[] listConjuncts() {
        return clauses;
    }

    @Override
    int getStart() {
        return start;
    }

    @Override
    int getEnd() {
        return end;
    }

    @Override
    double estimateSelectivity(int maxDoc) {
        double product = 1;
        for (Matcher clause : clauses) {
            product *= clause.estimateSelectivity(maxDoc);
        }
        return product;
    }

    @Override
    public double planLead(DocRange range, long neededMatchCount) throws IOException {
        int maxDoc = range.segment().getMaxDoc();
        double readRatio = estimateReadRatio(range, neededMatchCount);
        RowMatcher rows = findRows(clauses);
        double firstNanos = Math.min(clauses[0].getCost(), maxDoc)
                * readRatio
                * (rows == null ? clauses[0].estimateCandidateNanos() : clauses[0].estimateCandidateNanos(rows));
        if (rows == null || readRatio == 0) {
            omitsDeletedDocuments = rows == null && clauses[0].tryFilterRows(readRatio, null);
            return firstNanos;
        }
        double testNanos =
                clauses.length == 1 ? 0 : rows.estimateSelectivity(maxDoc) * maxDoc * readRatio * Costs.CANDIDATE_NANOS;
        double rivalNanos = rows.equals(clauses[0]) ? Double.POSITIVE_INFINITY : firstNanos;
        double rowNanos = testNanos + rows.chooseSource(clipRange(range), readRatio, rivalNanos - testNanos);
        lead = rowNanos < rivalNanos ? rows : clauses[0];
        delegatedRows = !lead.equals(rows) && lead.tryFilterRows(readRatio, rows) ? rows : null;
        omitsDeletedDocuments = lead.equals(rows)
                || delegatedRows != null
                || rows.planTests(estimateCandidateCount(rows, maxDoc), true);
        return Math.min(rowNanos, rivalNanos);
    }

    /** Estimates the documents of the whole segment that pass the clauses before {@code tested}. */
    private double estimateCandidateCount(Matcher tested, int maxDoc) {
        double count = maxDoc;
        for (int i = 0; !clauses[i].equals(tested); i++) {
            count *= clauses[i].estimateSelectivity(maxDoc);
        }
        return count;
    }

    private DocRange clipRange(DocRange range) {
        return new DocRange(range.segment(), Math.max(start, range.start()), Math.min(end, range.end()));
    }

    @Override
    public boolean isStreamed() {
        return lead.isStreamed();
    }

    @Override
    boolean omitsDeletedDocuments() {
        return omitsDeletedDocuments;
    }

    @Override
    public int countLiveMatches(DocRange range, long limit) throws IOException {
        if (start >= range.end() || range.start() >= end) {
            return -1;
        }
        return clauses.length == 1
                ? lead.countLiveMatches(clipRange(range), limit)
                : super.countLiveMatches(range, limit);
    }

    @Override
    boolean isStateless() {
        return Stream.of(clauses).allMatch(Matcher::isStateless);
    }

    /** The other clauses test each partition from its start. */
    @Override
    public List<Lead> listPartitions() throws IOException {
        if (!lead.equals(clauses[0]) && clauses[0].getCost() < VERIFICATION_COST) {
            // The ranking would probe the postings for most rows again.
            return List.of();
        }
        List<Lead> partitions = lead.listPartitions();
        for (int i = 0; i < clauses.length && partitions.size() > 1; i++) {
            if (!isAppliedBy(lead, clauses[i]) && !clauses[i].isStateless()) {
                return List.of();
            }
        }
        return partitions.stream().<Lead>map(Partition::new).toList();
    }

    private final class Partition implements Lead {
        private final Lead source;

        Partition(Lead source) {
            this.source = source;
        }

        @Override
        public int findWindowEnd(int from, int maxCount) throws IOException {
            return findSourceWindowEnd(source, from, maxCount);
        }

        @Override
        public boolean tryVisitWords(int from, int to, ColumnVersion column, UnorderedScan.WordVisitor visitor)
                throws IOException {
            return Stream.of(clauses).allMatch(clause -> isAppliedBy(lead, clause))
                    && (from >= end
                            || to <= start
                            || source.tryVisitWords(Math.max(from, start), Math.min(to, end), column, visitor));
        }

        @Override
        public int readMatches(int from, int to, int[] docIds) throws IOException {
            return from >= end || to <= start
                    ? 0
                    : testClauses(
                            0, lead, docIds, source.readMatches(Math.max(from, start), Math.min(to, end), docIds));
        }
    }

    @Override
    public int findWindowEnd(int from, int maxCount) throws IOException {
        return findSourceWindowEnd(lead, from, maxCount);
    }

    private int findSourceWindowEnd(Lead source, int from, int maxCount) throws IOException {
        int windowEnd = from >= end ? end : source.findWindowEnd(Math.max(from, start), maxCount);
        return windowEnd >= end ? Integer.MAX_VALUE : windowEnd;
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        if (from >= end || to <= start) {
            return 0;
        }
        int windowStart = Math.max(from, start);
        int windowEnd = Math.min(to, end);
        int markedCount = 0;
        while (lead.canMarkMatches() && markedCount < clauses.length && clauses[markedCount].canMarkMatches()) {
            markedCount++;
        }
        if (markedCount < 2 || !clauses[0].isDense(windowStart, windowEnd, MAX_DENSE_SPACING)) {
            return testClauses(0, lead, docIds, lead.readMatches(windowStart, windowEnd, docIds));
        }
        WindowBitSet intersection = workspace.bitSets.acquireElement();
        WindowBitSet operand = workspace.bitSets.acquireElement();
        intersection.addMatches(clauses[0], windowStart, windowEnd);
        for (int i = 1; i < markedCount; i++) {
            workspace.maybeCheckDeadline();
            intersection.retainMatches(clauses[i], windowStart, windowEnd, operand);
        }
        int count = intersection.drainMatches(windowStart, windowEnd, docIds);
        workspace.bitSets.releaseElement();
        workspace.bitSets.releaseElement();
        return testClauses(markedCount, lead, docIds, count);
    }

    @Override
    public int retainMatches(int[] docIds, int count) throws IOException {
        boolean inside = docIds[0] >= start && docIds[count - 1] < end;
        return testClauses(
                0,
                this,
                docIds,
                inside ? count : new IntervalMatcher(workspace, start, end).retainMatches(docIds, count));
    }

    /** Returns whether the documents that {@code source} lists are known to match {@code clause}. */
    private boolean isAppliedBy(Matcher source, Matcher clause) {
        return clause.equals(source) || (clause.equals(delegatedRows) && source.equals(lead));
    }

    private int testClauses(int firstClause, Matcher source, int[] docIds, int count) throws IOException {
        int retainedCount = count;
        for (int i = firstClause; i < clauses.length && retainedCount > 0; i++) {
            workspace.maybeCheckDeadline();
            retainedCount =
                    isAppliedBy(source, clauses[i]) ? retainedCount : clauses[i].retainMatches(docIds, retainedCount);
        }
        return retainedCount;
    }
}
