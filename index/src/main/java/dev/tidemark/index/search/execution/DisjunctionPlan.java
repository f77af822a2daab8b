package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Documents that match at least {@code minClauseCount} clauses. The score is the best clause's, plus {@code tieBreaker}
 * times the others'. That is {@code dis_max}, and with a tie breaker of 1 the {@code should} clauses of a {@code bool}.
 */
final class DisjunctionPlan extends Plan {
    /** Choosing a lead opens each clause three times, which multiplies in nested plans. Deeper ones only count clauses. */
    private static final int MAX_REPEATED_OPENING_DEPTH = 2;

    /** A cheaper lead does not pay for opening the other clauses again. */
    private static final int MIN_COST_FOR_SECOND_LEAD = 8192;

    /** Scoring a document costs about as much as testing this many postings against a minimum score. */
    private static final int POSTINGS_PER_SCORED_DOCUMENT = 8;

    private final List<Plan> clauses;
    private final int minClauseCount;
    private final float tieBreaker;

    DisjunctionPlan(List<Plan> clauses, int minClauseCount, float tieBreaker, boolean scored) {
        super(scored ? Float.NaN : 0);
        this.clauses = TextShape.listTrees(clauses);
        this.minClauseCount = minClauseCount;
        this.tieBreaker = tieBreaker;
    }

    @Override
    boolean hasOnlyTerms() {
        return haveOnlyTerms(clauses);
    }

    @Override
    OpeningOrder getOpeningOrder() {
        OpeningOrder last = OpeningOrder.TERM;
        for (Plan clause : clauses) {
            OpeningOrder order = clause.getOpeningOrder();
            last = order.compareTo(last) > 0 ? order : last;
        }
        return last;
    }

    @Override
    public int getMinMatchCount() throws IOException {
        int count = 0;
        for (int i = 0; minClauseCount == 1 && i < clauses.size(); i++) {
            count = Math.max(count, clauses.get(i).getMinMatchCount());
        }
        return count;
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        double[] minScores = new double[clauses.size()];
        double[] leadMinScores = minScore > 0 ? distributeMinScore(range, minScore, minScores) : minScores;
        if (minClauseCount == 1) {
            return addRequiredFilters(openUnion(range, leadCost, minScore, leadMinScores), range, minScores);
        }
        if (workspace.repeatedOpeningDepth == MAX_REPEATED_OPENING_DEPTH) {
            List<Matcher> counted = openClauses(range, leadCost, minScores);
            return counted.size() < minClauseCount
                    ? null
                    : new CountingMatcher(counted, minClauseCount, Integer.MAX_VALUE, Matcher.VERIFICATION_COST);
        }
        workspace.repeatedOpeningDepth++;
        Matcher matcher = createMatcherWithLead(range, leadCost, minScores, leadMinScores);
        workspace.repeatedOpeningDepth--;
        return matcher;
    }

    /**
     * {@code leadMinScores} omit the weakest clauses, whose scores then lower the minimum of the others. If one of those is far more
     * frequent than all other clauses, it gets all of {@code minScore} instead, and the others list all their matches.
     */
    private @Nullable Matcher openUnion(DocRange range, long leadCost, double minScore, double[] leadMinScores)
            throws IOException {
        List<Matcher> matchers = new ArrayList<>(clauses.size());
        int costliestIndex = -1;
        long maxCost = MIN_COST_FOR_SECOND_LEAD;
        for (int i = 0; i < leadMinScores.length; i++) {
            Matcher matcher = clauses.get(i).openMatcher(range, leadCost, leadMinScores[i]);
            if (matcher != null) {
                matchers.add(matcher);
                costliestIndex = matcher.getCost() > maxCost ? i : costliestIndex;
                maxCost = Math.max(maxCost, matcher.getCost());
            }
        }
        if (costliestIndex >= 0
                && leadMinScores[costliestIndex] < minScore
                && maxCost <= leadCost
                && workspace.repeatedOpeningDepth == 0) {
            double[] minScores = new double[clauses.size()];
            minScores[costliestIndex] = Double.POSITIVE_INFINITY;
            workspace.repeatedOpeningDepth++;
            List<Matcher> others = openClauses(range, leadCost, minScores);
            if (others.stream().mapToLong(Matcher::getCost).sum() < maxCost / POSTINGS_PER_SCORED_DOCUMENT) {
                matchers = others;
                Optional.ofNullable(clauses.get(costliestIndex).openMatcher(range, leadCost, minScore))
                        .ifPresent(matchers::add);
            }
            workspace.repeatedOpeningDepth--;
        }
        return DisjunctionMatcher.uniteMatchers(matchers);
    }

    /** A clause with a constant score is required once the sum of the others cannot compete, and may lead more cheaply than {@code union}. */
    private @Nullable Matcher addRequiredFilters(@Nullable Matcher union, DocRange range, double[] minScores)
            throws IOException {
        Matcher matcher = union;
        for (int i = 0; tieBreaker == 1 && i < minScores.length && matcher != null; i++) {
            if (minScores[i] > 0 && clauses.get(i).hasConstantScore()) {
                matcher = clauses.get(i).filterMatcher(matcher, range, 0);
            }
        }
        return matcher;
    }

    private @Nullable Matcher createMatcherWithLead(
            DocRange range, long leadCost, double[] minScores, double[] leadMinScores) throws IOException {
        Matcher union = DisjunctionMatcher.uniteMatchers(openClauses(range, leadCost, leadMinScores));
        if (union == null) {
            return null;
        }

        List<Matcher> leads = openClauses(range, leadCost, minScores);
        if (leads.size() < minClauseCount) {
            return null;
        }
        // Every match has one of the cheapest clauses, since the other clauses are too few.
        leads.sort(Comparator.comparingLong(Matcher::getCost));
        Matcher cheapest = DisjunctionMatcher.uniteMatchers(leads.subList(0, leads.size() - minClauseCount + 1));
        Matcher lead = cheapest != null && cheapest.getCost() < union.getCost() ? cheapest : union;
        List<Matcher> counted = openClauses(range, Math.min(leadCost, lead.getCost()), minScores);
        if (lead.equals(cheapest)
                && leads.size() == minClauseCount + 1
                && lead.getCost() <= leadCost
                && hasOnlyTerms()) {
            counted.sort(Comparator.comparingLong(Matcher::getCost));
            return matchAllButOne(leads, counted);
        }
        return counted.isEmpty()
                ? null
                : ConjunctionMatcher.intersectMatchers(
                        lead,
                        new CountingMatcher(counted, minClauseCount, Integer.MAX_VALUE, Matcher.VERIFICATION_COST));
    }

    /**
     * A match has the cheapest clause and all but one of the others, or all of the others. Most documents fail the first test of the latter.
     * Both arguments have the same clauses, by ascending cost.
     */
    private @Nullable Matcher matchAllButOne(List<Matcher> matchers, List<Matcher> copies) {
        Matcher withCheapest = ConjunctionMatcher.intersectMatchers(
                matchers.getFirst(),
                new CountingMatcher(
                        matchers.subList(1, matchers.size()),
                        minClauseCount - 1,
                        Integer.MAX_VALUE,
                        Matcher.VERIFICATION_COST));
        Matcher others = copies.get(1);
        for (int i = 2; i < copies.size() && others != null; i++) {
            others = ConjunctionMatcher.intersectMatchers(others, copies.get(i));
        }
        return DisjunctionMatcher.uniteMatchers(
                Stream.of(withCheapest, others).filter(Objects::nonNull).toList());
    }

    /**
     * Computes the score that a competitive document needs in each clause that it matches, or under a low tie breaker in
     * its best clause. Returns the scores of which it reaches at least one.
     */
    private double[] distributeMinScore(DocRange range, double minScore, double[] minScores) throws IOException {
        if (tieBreaker == 0) {
            Arrays.fill(minScores, minScore);
            return minScores;
        }
        ScoreLimits limits = new ScoreLimits(clauses, range);
        double sum = 0;
        for (int i = 0; i < minScores.length; i++) {
            sum += limits.getMaxScore(i);
        }
        boolean summed = tieBreaker > 0.5;
        double[] leadMinScores = summed ? limits.computeLimits(minScore) : minScores;
        for (int i = 0; i < minScores.length; i++) {
            minScores[i] =
                    subtractScore(minScore, (summed ? 1 : tieBreaker) * sumOtherScores(sum, limits.getMaxScore(i)));
            leadMinScores[i] = limits.getMaxScore(i) == 0 ? minScore : Math.max(leadMinScores[i], minScores[i]);
        }
        return leadMinScores;
    }

    private List<Matcher> openClauses(DocRange range, long leadCost, double[] minScores) throws IOException {
        List<Matcher> matchers = new ArrayList<>(clauses.size());
        for (int i = 0; i < minScores.length; i++) {
            Matcher matcher = clauses.get(i).openMatcher(range, leadCost, minScores[i]);
            if (matcher != null) {
                matchers.add(matcher);
            }
        }
        return matchers;
    }

    @Override
    float computeMaxScore(DocRange range) throws IOException {
        double sum = 0;
        float best = 0;
        for (Plan clause : clauses) {
            float maximum = clause.getMaxScore(range);
            sum += maximum;
            best = Math.max(best, maximum);
        }
        if (tieBreaker == 0 || tieBreaker == 1) {
            return tieBreaker == 0 ? best : (float) sum;
        }
        return Math.nextUp(combineScores(best, sum));
    }

    @Override
    float getSecondMaxScore(DocRange range) throws IOException {
        float best = 0;
        float second = 0;
        for (int i = 0; tieBreaker == 0 && i < clauses.size(); i++) {
            float maximum = clauses.get(i).getMaxScore(range);
            second = Math.max(second, Math.min(best, maximum));
            best = Math.max(best, maximum);
        }
        return second;
    }

    @Override
    @Nullable
    BatchScorer createOptionalScorer(CachedSegment segment) throws IOException {
        return minClauseCount == 1 ? createScorer(segment) : super.createOptionalScorer(segment);
    }

    @Override
    BatchScorer createScorer(CachedSegment segment) throws IOException {
        List<BatchScorer> scorers = new ArrayList<>(clauses.size());
        float[] maxScores = new float[clauses.size()];
        for (Plan clause : clauses) {
            BatchScorer scorer = clause.openOptionalScorer(segment);
            if (scorer != null) {
                maxScores[scorers.size()] = tieBreaker == 0 ? clause.getMaxScore(DocRange.ofSegment(segment)) : 0;
                scorers.add(scorer);
            }
        }
        if (scorers.size() == 1) {
            return scorers.getFirst();
        }
        if (tieBreaker == 0) {
            return createMaximumScorer(scorers, maxScores);
        }
        return tieBreaker == 1 ? new SumScorer(workspace, scorers) : createTieBreakingScorer(scorers);
    }

    private BatchScorer createMaximumScorer(List<BatchScorer> scorers, float[] maxScores) {
        return (docIds, count, minScore, scores) -> {
            float[] clauseScores = workspace.floats.acquireElement();
            Arrays.fill(scores, 0, count, 0);
            for (int clause = 0; clause < scorers.size(); clause++) {
                if (maxScores[clause] >= minScore) {
                    workspace.maybeCheckDeadline();
                    scorers.get(clause).computeScores(docIds, count, minScore, clauseScores);
                    for (int i = 0; i < count; i++) {
                        scores[i] = Math.max(scores[i], clauseScores[i]);
                    }
                }
            }
            workspace.floats.releaseElement();
        };
    }

    private BatchScorer createTieBreakingScorer(List<BatchScorer> scorers) {
        return (docIds, count, _, scores) -> {
            float[] clauseScores = workspace.floats.acquireElement();
            double[] sums = workspace.doubles.acquireElement();
            Arrays.fill(scores, 0, count, 0);
            Arrays.fill(sums, 0, count, 0);
            for (BatchScorer scorer : scorers) {
                workspace.maybeCheckDeadline();
                scorer.computeScores(docIds, count, 0, clauseScores);
                for (int i = 0; i < count; i++) {
                    scores[i] = Math.max(scores[i], clauseScores[i]);
                    sums[i] += clauseScores[i];
                }
            }
            for (int i = 0; i < count; i++) {
                scores[i] = combineScores(scores[i], sums[i]);
            }
            workspace.doubles.releaseElement();
            workspace.floats.releaseElement();
        };
    }

    private float combineScores(float best, double sum) {
        return (float) (best + (sum - best) * tieBreaker);
    }
}
