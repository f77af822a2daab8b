package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Documents that match all required clauses and no prohibited one. An optional clause adds to their scores. */
final class BooleanPlan extends Plan {
    /** Not empty, and in their opening order. */
    private final List<Plan> required;

    private final List<Plan> scoring = new ArrayList<>();
    private final @Nullable Plan optional;
    private final List<Plan> prohibited;
    private final boolean onlyTerms;

    /** Whether the first required clause suits {@link EagerMatches}, and another clause is expensive to open. */
    private final boolean readsEagerly;

    BooleanPlan(List<Plan> required, @Nullable Plan optional, List<Plan> prohibited) {
        super(optional == null ? sumConstantScores(required) : Float.NaN);
        this.required = required;
        this.optional = optional == null ? null : TextShape.findTree(optional);
        this.prohibited = prohibited.isEmpty() ? prohibited : TextShape.listTrees(prohibited);
        required.sort(Comparator.comparing(Plan::getOpeningOrder));
        onlyTerms = optional == null && prohibited.isEmpty() && haveOnlyTerms(required);
        readsEagerly = !onlyTerms && required.getFirst().hasOnlyTerms();
        for (Plan clause : required) {
            if (clause.constantScore != 0) {
                scoring.add(clause);
            }
        }
    }

    private static float sumConstantScores(List<Plan> clauses) {
        double sum = 0;
        for (Plan clause : clauses) {
            sum += clause.constantScore;
        }
        return (float) sum;
    }

    @Override
    boolean hasOnlyTerms() {
        return onlyTerms;
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return required.getFirst().getOpeningOrder();
    }

    @Override
    public int getMinMatchCount() throws IOException {
        return required.size() == 1 && prohibited.isEmpty()
                ? required.getFirst().getMinMatchCount()
                : 0;
    }

    @Override
    public int countLiveMatches(CachedSegment segment) throws IOException {
        return required.size() == 1 && prohibited.isEmpty()
                ? required.getFirst().countLiveMatches(segment)
                : -1;
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        boolean distributes = minScore > 0 && (scoring.size() > 1 || optional != null);
        double requiredSum = distributes ? sumMaxScores(range) : 0;
        double sum = requiredSum + (distributes && optional != null ? optional.getMaxScore(range) : 0);
        Matcher matcher = openConjunction(required, range, leadCost, minScore, sum);
        if (matcher == null) {
            return null;
        }
        long cost = Math.min(leadCost, matcher.getCost());
        if (optional != null && minScore > 0) {
            double optionalMinScore = subtractScore(minScore, requiredSum);
            matcher = optionalMinScore > 0
                    ? optional.filterMatcher(matcher, range, optionalMinScore)
                    : maybeAddLead(matcher, optional, range, leadCost, minScore);
        }
        return matcher == null || prohibited.isEmpty() ? matcher : excludeProhibited(matcher, range, cost);
    }

    /** {@code maxSum} is the sum of all clauses' maximum scores, or 0 if only one is scored. */
    private @Nullable Matcher openConjunction(
            List<Plan> clauses, DocRange range, long leadCost, double minScore, double maxSum) throws IOException {
        Matcher matcher = null;
        long cost = leadCost;
        for (Plan clause : clauses) {
            double clauseMinScore = clause.constantScore == 0
                    ? 0
                    : subtractScore(minScore, maxSum > 0 ? sumOtherScores(maxSum, clause.getMaxScore(range)) : 0);
            Matcher next = clause.openMatcher(range, cost, clauseMinScore);
            if (next != null && readsEagerly && clause.equals(required.getFirst())) {
                next = EagerMatches.maybeReadMatches(clause, next, range, cost, clauseMinScore);
            }
            matcher = matcher == null || next == null ? next : ConjunctionMatcher.intersectMatchers(matcher, next);
            if (matcher == null) {
                return null;
            }
            cost = Math.min(cost, matcher.getCost());
        }
        return matcher;
    }

    /** A competitive document matches {@code addition}, or reaches {@code minScore} without it. Their union leads if it is much cheaper. */
    private @Nullable Matcher maybeAddLead(
            Matcher matcher, Plan addition, DocRange range, long leadCost, double minScore) throws IOException {
        if (Math.min(matcher.getCost(), range.end() - range.start()) > leadCost
                || matcher.getCost() < Workspace.BATCH_SIZE
                || workspace.repeatedOpeningDepth > 0) {
            return matcher;
        }
        workspace.repeatedOpeningDepth++;
        List<Matcher> leads = Stream.of(
                        openConjunction(scoring, range, leadCost, minScore, sumMaxScores(range)),
                        addition.openMatcher(range, leadCost, 0))
                .filter(Objects::nonNull)
                .toList();
        workspace.repeatedOpeningDepth--;
        Matcher union = DisjunctionMatcher.uniteMatchers(leads);
        if (union == null) {
            return null;
        }
        return union.getCost() < matcher.getCost() / 2 ? ConjunctionMatcher.intersectMatchers(union, matcher) : matcher;
    }

    /** Clauses on packed rows join the test of those rows. The others are tested together. */
    private @Nullable Matcher excludeProhibited(Matcher requiredMatcher, DocRange range, long leadCost)
            throws IOException {
        List<Matcher> exclusions = new ArrayList<>(2);
        List<Matcher> others = new ArrayList<>(prohibited.size());
        for (Plan clause : prohibited) {
            Matcher excluded = clause.openMatcher(range, leadCost, 0);
            if (excluded != null) {
                (excluded instanceof RowMatcher ? exclusions : others).add(excluded);
            }
        }
        Matcher union = DisjunctionMatcher.uniteMatchers(others);
        if (union != null) {
            exclusions.add(union);
        }
        Matcher matcher = requiredMatcher;
        for (int i = 0; i < exclusions.size() && matcher != null; i++) {
            matcher = ConjunctionMatcher.intersectMatchers(
                    matcher, exclusions.get(i).negateMatcher());
        }
        return matcher;
    }

    @Override
    float computeMaxScore(DocRange range) throws IOException {
        return (float) sumMaxScores(range) + (optional == null ? 0 : optional.getMaxScore(range));
    }

    private double sumMaxScores(DocRange range) throws IOException {
        double sum = 0;
        for (Plan clause : scoring) {
            sum += clause.getMaxScore(range);
        }
        return sum;
    }

    @Override
    BatchScorer createScorer(CachedSegment segment) throws IOException {
        List<BatchScorer> scorers = new ArrayList<>(scoring.size());
        for (Plan clause : scoring) {
            scorers.add(clause.openScorer(segment));
        }
        BatchScorer sum = scorers.size() == 1 ? scorers.getFirst() : new SumScorer(workspace, scorers);
        BatchScorer addition = optional == null ? null : optional.openOptionalScorer(segment);
        return addition == null ? sum : new SumScorer(workspace, List.of(sum, addition));
    }
}
