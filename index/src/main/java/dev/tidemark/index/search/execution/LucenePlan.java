package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.LiveSearcher;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Any other query, executed by its own Lucene scorers. Its weight is created on first use. */
final class LucenePlan extends Plan {
    private final IOSupplier<LiveSearcher.LeafWeight> weightFactory;
    private final List<Plan> preconditions;
    private LiveSearcher.@Nullable LeafWeight weight;

    /**
     * Creates a plan whose scorers see only the documents that match all {@code preconditions}, if there are any. The
     * score of a precondition that is scored must be an upper bound of the query's.
     */
    LucenePlan(IOSupplier<LiveSearcher.LeafWeight> weightFactory, List<Plan> preconditions, float constantScore) {
        super(constantScore);
        this.weightFactory = weightFactory;
        this.preconditions = preconditions;
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return preconditions.isEmpty() ? OpeningOrder.LUCENE : OpeningOrder.TERM;
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        if (preconditions.isEmpty()) {
            ScorerSupplier supplier = openSupplier(range.segment());
            if (supplier == null) {
                return null;
            }
            long cost = supplier.cost();
            return new IteratorMatcher(workspace, cost, () -> openIterator(supplier.get(Math.min(cost, leadCost))));
        }
        IOSupplier<DocIdSetIterator> opener = () -> {
            ScorerSupplier supplier = openSupplier(range.segment());
            return supplier == null ? DocIdSetIterator.empty() : openIterator(supplier.get(0));
        };
        Matcher matcher = new IteratorMatcher(workspace, Matcher.VERIFICATION_COST, opener);
        for (int i = 0; i < preconditions.size() && matcher != null; i++) {
            Plan precondition = preconditions.get(i);
            matcher = precondition.filterMatcher(matcher, range, precondition.hasConstantScore() ? 0 : minScore);
        }
        return matcher;
    }

    @Override
    float computeMaxScore(DocRange range) throws IOException {
        float maximum = Float.MAX_VALUE;
        for (Plan precondition : preconditions) {
            maximum = precondition.hasConstantScore() ? maximum : Math.min(maximum, precondition.getMaxScore(range));
        }
        return maximum;
    }

    @Override
    BatchScorer createScorer(CachedSegment segment) {
        return new BatchScorer() {
            private @Nullable Scorer scorer;

            @Override
            public void computeScores(int[] docIds, int count, double minScore, float[] scores) throws IOException {
                if (scorer == null) {
                    scorer = Objects.requireNonNull(openSupplier(segment)).get(0);
                }
                DocIdSetIterator iterator = scorer.iterator();
                for (int i = 0; i < count; i++) {
                    workspace.checkDeadline();
                    iterator.advance(docIds[i]);
                    scores[i] = scorer.score();
                }
            }
        };
    }

    private static DocIdSetIterator openIterator(Scorer scorer) {
        TwoPhaseIterator twoPhase = scorer.twoPhaseIterator();
        return twoPhase == null ? scorer.iterator() : TwoPhaseIterator.asDocIdSetIterator(twoPhase);
    }

    private @Nullable ScorerSupplier openSupplier(CachedSegment segment) throws IOException {
        workspace.checkDeadline();
        if (weight == null) {
            weight = weightFactory.get();
        }
        return weight.openSupplier(segment);
    }
}
