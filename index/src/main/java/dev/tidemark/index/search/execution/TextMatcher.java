package dev.tidemark.index.search.execution;

import dev.tidemark.index.combined.PostingArray;
import dev.tidemark.index.combined.PostingRows;
import dev.tidemark.index.search.execution.SegmentText.Term;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The matches of a {@link SegmentText}. It leads through a sequence of lists, until the remaining ones have too few terms or too low a
 * score, as the MaxScore algorithm does. A document is found in the first list that has it, so each list is tested only against later ones.
 */
final class TextMatcher extends Matcher {
    private static final int ALL_FIELDS = -1;

    /** The estimated share of a term's postings that can reach a minimum score. */
    private static final double PRUNED_PASS_RATIO = 0.25;

    /** Under a minimum score, testing the rows first pays only if at most this share of them passes. */
    private static final double MAX_PRUNED_SELECTIVITY = 0.9;

    /** Reads {@code list} for the documents that have {@code term} in {@code field}, and otherwise only {@code slots}. */
    private record Scan(Term term, int field, PostingArray list, long slots) {}

    private final SegmentText text;
    private final DocRange range;
    private final double minScore;
    private final List<Scan> scans;

    /** Opened on first use, by descending size if each posting is a match. */
    private final List<PostingScan> leads = new ArrayList<>(0);

    private @Nullable Matcher union;
    private @Nullable TextFilter testFilter;
    private boolean filtersRows;

    private TextMatcher(SegmentText text, DocRange range, double minScore, List<Scan> scans) {
        super(text.workspace, sumSizes(scans));
        this.text = text;
        this.range = range;
        this.minScore = minScore;
        this.scans = scans;
    }

    /** Returns null if no document can reach {@code minScore}. */
    static @Nullable Matcher openMatcher(SegmentText text, DocRange range, double minScore) throws IOException {
        List<Scan> scans = listTermScans(text);
        if (minScore > 0) {
            scans = new ArrayList<>();
            for (long slots : text.listSlotGroups()) {
                scans.addAll(chooseFieldScans(text, slots, minScore));
            }
        }
        return scans.isEmpty() ? null : new TextMatcher(text, range, minScore, scans);
    }

    private static long sumSizes(List<Scan> scans) {
        long sum = 0;
        for (Scan scan : scans) {
            sum += scan.list.getSize();
        }
        return sum;
    }

    private static List<Scan> listTermScans(SegmentText text) {
        List<Scan> scans = new ArrayList<>();
        long slots = text.findAllSlots();
        for (int i = 0; i <= text.terms.size() - text.shape.minTermCount(); i++) {
            Term term = text.rarestFirst.get(i);
            scans.add(new Scan(term, ALL_FIELDS, term.getUnion(), slots));
            slots &= ~text.getSlots(term);
        }
        return scans;
    }

    /** Returns the shorter of two sequences: the rarest terms first, or the lists with the most score per posting first. */
    private static List<Scan> chooseFieldScans(SegmentText text, long slots, double minScore) throws IOException {
        record Candidate(Scan scan, int termRank, double postingsPerScore) {}
        List<Candidate> candidates = new ArrayList<>();
        for (int rank = 0; rank < text.terms.size(); rank++) {
            Term term = text.rarestFirst.get(rank);
            for (int field = 0; field < text.shape.getFieldCount(); field++) {
                long slot = slots & (1L << text.getSlot(term, field));
                if (slot != 0) {
                    PostingArray list = text.findShortestList(term, slot);
                    candidates.add(new Candidate(
                            new Scan(term, field, list, slot),
                            rank,
                            list.getSize() / (double) text.findMaxScore(term, slot)));
                }
            }
        }
        List<Scan> best = List.of();
        for (int order = 0; order < 2; order++) {
            candidates.sort(
                    order == 0
                            ? Comparator.comparingDouble(Candidate::postingsPerScore)
                            : Comparator.comparingInt(Candidate::termRank));
            List<Scan> scans = new ArrayList<>();
            long remaining = slots;
            for (Candidate candidate : candidates) {
                if (text.countTerms(remaining) < text.shape.minTermCount() || text.sumMaxScores(remaining) < minScore) {
                    break;
                }
                Scan scan = candidate.scan;
                scans.add(new Scan(scan.term, scan.field, scan.list, remaining));
                remaining &= ~scan.slots;
            }
            best = order == 0 || sumSizes(scans) < sumSizes(best) ? scans : best;
        }
        return best;
    }

    /** Returns whether each posting of each scan is a match. */
    private boolean listsUnions() {
        return minScore == 0 && text.shape.minTermCount() == 1;
    }

    private List<PostingScan> getLeads() throws IOException {
        if (leads.isEmpty()) {
            for (Scan scan : scans.reversed()) {
                leads.add(listsUnions() ? new UnionScan(workspace, scan.list) : openScan(scan));
            }
            workspace.usedMethods.add(AccessMethod.COMBINED_POSTINGS);
        }
        return leads;
    }

    private Matcher getUnion() throws IOException {
        if (union == null) {
            union = Objects.requireNonNull(DisjunctionMatcher.uniteMatchers(List.copyOf(getLeads())));
        }
        return union;
    }

    private FilteredScan openScan(Scan scan) throws IOException {
        TextFilter.LeadImpacts impacts = scan.field == ALL_FIELDS
                ? null
                : new TextFilter.LeadImpacts(
                        scan.list,
                        scan.term.getColumn(scan.list, scan.field),
                        text.getWeight(scan.term, scan.field),
                        text.findMaxScore(scan.term, scan.slots & ~(1L << text.getSlot(scan.term, scan.field))));
        return new FilteredScan(
                text, scan.term, scan.list, new TextFilter(text, scan.slots, scan.term, minScore), impacts, range);
    }

    @Override
    double estimateCandidateNanos() {
        return Costs.FILTERED_CANDIDATE_NANOS;
    }

    /** It assumes that the terms are independent. */
    @Override
    double estimateSelectivity(int maxDoc) {
        double[] probabilities = new double[text.shape.minTermCount() + 1];
        probabilities[0] = 1;
        for (Term term : text.terms) {
            for (int count = probabilities.length - 1; count > 0; count--) {
                probabilities[count] += (probabilities[count - 1] - probabilities[count])
                        * term.getUnion().getSize()
                        / maxDoc;
            }
        }
        return Math.min(probabilities[probabilities.length - 1], super.estimateSelectivity(maxDoc));
    }

    @Override
    public double planLead(DocRange leadRange, long neededMatchCount) throws IOException {
        double readRatio = estimateReadRatio(leadRange, neededMatchCount);
        tryFilterRows(readRatio, null);
        return getCost() * readRatio * estimateCandidateNanos();
    }

    /** Estimates the share of the postings whose rows are needed. */
    private double estimatePassRatio() {
        if (text.shape.minTermCount() > 1) {
            int maxDoc = range.segment().getMaxDoc();
            return estimateSelectivity(maxDoc) * maxDoc / getCost();
        }
        return minScore > 0 ? PRUNED_PASS_RATIO : 1;
    }

    @Override
    double estimateCandidateNanos(RowMatcher rows) {
        double tableRatio = rows.testsOnlyFirstColumn() ? 0 : rows.estimateFirstColumnSelectivity();
        double readCount = 0;
        for (Scan scan : scans) {
            PostingRows copy = text.shape.minTermCount() > 1 ? null : scan.list.findRows();
            double tableCount = scan.list.getSize() * estimatePassRatio();
            readCount += copy == null
                    ? tableCount
                    : Math.min(tableCount, copy.estimateRefreshCost(rows.getFirstColumn()) + tableCount * tableRatio);
        }
        return estimateCandidateNanos() + readCount / getCost() * Costs.ROW_READ_NANOS;
    }

    @Override
    boolean tryFilterRows(double readRatio, @Nullable RowMatcher rows) throws IOException {
        double selectivity = rows == null ? 1 : rows.estimateFirstColumnSelectivity();
        // The probes for further required terms drop more postings than the rows, in less time.
        if (filtersRows || text.shape.minTermCount() > 1 || (minScore > 0 && selectivity > MAX_PRUNED_SELECTIVITY)) {
            return filtersRows;
        }
        RowFilter filter =
                rows == null ? RowFilter.findLivenessFilter(workspace, range.segment()) : rows.createLiveFilter();
        for (int i = 0; filter != null && i < scans.size(); i++) {
            Scan scan = scans.reversed().get(i);
            filtersRows |=
                    getLeads().get(i).tryRefreshRows(filter, scan.list.getSize() * readRatio * estimatePassRatio());
        }
        for (int i = 0; filtersRows && i < leads.size(); i++) {
            leads.get(i).rowFilter = filter;
        }
        return filtersRows;
    }

    @Override
    boolean omitsDeletedDocuments() {
        return filtersRows;
    }

    @Override
    public List<Lead> listPartitions() throws IOException {
        List<UnionScan> unions =
                listsUnions() ? getLeads().stream().map(UnionScan.class::cast).toList() : List.of();
        List<Lead> partitions = new ArrayList<>(unions.size());
        for (int i = 0; i < unions.size(); i++) {
            partitions.add(unions.get(i).excludeScans(unions.subList(0, i)));
        }
        return partitions;
    }

    @Override
    boolean isStateless() {
        return true;
    }

    @Override
    public int findWindowEnd(int from, int maxCount) throws IOException {
        return getUnion().findWindowEnd(from, maxCount);
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        return getUnion().readMatches(from, to, docIds);
    }

    @Override
    public int retainMatches(int[] docIds, int count) throws IOException {
        if (testFilter == null) {
            testFilter = new TextFilter(text, text.findAllSlots(), null, minScore);
        }
        int candidateCount = testFilter.retainCandidates(docIds, workspace.ints.acquireElement(), count, null);
        workspace.ints.releaseElement();
        return text.retainMatches(docIds, candidateCount, SegmentText.NO_TERM);
    }
}
