package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One clause of a query in one shard. All pruning by score happens when a matcher is opened, so a search reopens its
 * matcher as its threshold rises. Not thread-safe.
 */
public abstract class Plan {
    /** A relative error that covers the rounding of any sum of scores. */
    static final double ROUNDING_MARGIN = 1e-6;

    final Workspace workspace = Workspace.getCurrent();

    /** NaN unless every match has this score; 0 if the clause is not scored. */
    final float constantScore;

    /** Required clauses are opened in this order, so that those with a choice of methods know the lead's cost. */
    enum OpeningOrder {
        TERM,
        TERM_SET,
        COLUMN,
        LUCENE
    }

    Plan(float constantScore) {
        this.constantScore = constantScore;
    }

    public final @Nullable Float findConstantScore() {
        return hasConstantScore() ? constantScore : null;
    }

    final boolean hasConstantScore() {
        return !Float.isNaN(constantScore);
    }

    /**
     * Returns null if nothing in {@code range} can match. The result is valid only within that range.
     *
     * @param leadCost an upper estimate of the documents that the result has to test, unless it leads itself
     * @param minScore matches with a lower score may be omitted
     */
    public final @Nullable Matcher openMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        workspace.enterClause();
        Matcher matcher = minScore > 0 && getMaxScore(range) < minScore
                ? null
                : createMatcher(range, leadCost, hasConstantScore() ? 0 : minScore);
        workspace.exitClause();
        return matcher;
    }

    /** Returns the matches of {@code lead} that also match this plan. */
    public final @Nullable Matcher filterMatcher(Matcher lead, DocRange range, double minScore) throws IOException {
        Matcher filter = openMatcher(range, Math.min(lead.getCost(), range.end() - range.start()), minScore);
        return filter == null ? null : ConjunctionMatcher.intersectMatchers(lead, filter);
    }

    /** Returns a finite upper bound of the scores in {@code range}. */
    public final float getMaxScore(DocRange range) throws IOException {
        return hasConstantScore() ? constantScore : Math.min(computeMaxScore(range), Float.MAX_VALUE);
    }

    /**
     * Returns a score above which a matcher for {@code range} needs only its strongest clause, or 0. It guides pruning, and
     * cannot change a result.
     */
    float getSecondMaxScore(DocRange range) throws IOException {
        return 0;
    }

    /** Returns a scorer for documents that match. */
    public final BatchScorer openScorer(CachedSegment segment) throws IOException {
        workspace.enterClause();
        BatchScorer scorer = hasConstantScore()
                ? (_, count, _, scores) -> Arrays.fill(scores, 0, count, constantScore)
                : createScorer(segment);
        workspace.exitClause();
        return scorer;
    }

    /** Returns a scorer for any documents, which gives 0 to those that do not match; or null if all get 0. */
    final @Nullable BatchScorer openOptionalScorer(CachedSegment segment) throws IOException {
        workspace.enterClause();
        BatchScorer scorer = constantScore == 0 ? null : createOptionalScorer(segment);
        workspace.exitClause();
        return scorer;
    }

    @Nullable
    BatchScorer createOptionalScorer(CachedSegment segment) throws IOException {
        Matcher matcher = openMatcher(DocRange.ofSegment(segment), 0, 0);
        if (matcher == null) {
            return null;
        }
        BatchScorer scorer = openScorer(segment);
        return (docIds, count, minScore, scores) -> {
            int[] matches = workspace.ints.acquireElement();
            int[] indexes = workspace.ints.acquireElement();
            float[] matchScores = workspace.floats.acquireElement();
            int matchCount = matcher.selectMatches(docIds, count, matches, indexes);
            if (matchCount > 0) {
                scorer.computeScores(matches, matchCount, minScore, matchScores);
            }
            Arrays.fill(scores, 0, count, 0);
            for (int i = 0; i < matchCount; i++) {
                scores[indexes[i]] = matchScores[i];
            }
            workspace.floats.releaseElement();
            workspace.ints.releaseElement();
            workspace.ints.releaseElement();
        };
    }

    /** Returns the number of live matches, or -1 unless that is much cheaper than reading them. */
    public int countLiveMatches(CachedSegment segment) throws IOException {
        return -1;
    }

    /** Returns a lower bound of the live matches in the shard, from the statistics that scoring has needed. */
    public int getMinMatchCount() throws IOException {
        return 0;
    }

    /** Returns whether the plan only combines terms, so that scoring a document that another clause excludes cannot fail. */
    boolean hasOnlyTerms() {
        return false;
    }

    static boolean haveOnlyTerms(List<Plan> plans) {
        for (Plan plan : plans) {
            if (!plan.hasOnlyTerms()) {
                return false;
            }
        }
        return true;
    }

    abstract OpeningOrder getOpeningOrder();

    abstract @Nullable Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException;

    /** Only called without a constant score. */
    float computeMaxScore(DocRange range) throws IOException {
        return Float.MAX_VALUE;
    }

    /** Only called without a constant score. */
    BatchScorer createScorer(CachedSegment segment) throws IOException {
        BatchScorer scorer = openOptionalScorer(segment);
        return scorer == null ? (_, count, _, scores) -> Arrays.fill(scores, 0, count, 0) : scorer;
    }

    /** Returns the score that one clause needs to reach {@code minScore}, if the others add at most {@code otherScore}. */
    static double subtractScore(double minScore, double otherScore) {
        return Math.max(0, otherScore == 0 ? minScore : minScore * (1 - ROUNDING_MARGIN) - otherScore);
    }

    /** Returns an upper bound of the sum of all summands but {@code summand}. */
    static double sumOtherScores(double sum, float summand) {
        return sum * (1 + ROUNDING_MARGIN) - summand;
    }
}
