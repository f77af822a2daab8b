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
    private static final int RECENT_SCORE_COUNT = 2 * Workspace.BATCH_SIZE;

    private final IOSupplier<LiveSearcher.LeafWeight> weightFactory;
    private final List<Plan> preconditions;
    private LiveSearcher.@Nullable LeafWeight weight;
    private boolean testsLast;

    /** The scores of the latest matches, by doc id modulo the length, so that a phrase's positions are read only once. */
    private float[] recentScores = new float[0];

    /** For each of those, the result of {@link #encodeKey}. */
    private long[] recentKeys = new long[0];

    /**
     * Creates a plan whose scorers see only the documents that match all {@code preconditions}, if there are any. The
     * score of a precondition that is scored must be an upper bound of the query's.
     */
    LucenePlan(IOSupplier<LiveSearcher.LeafWeight> weightFactory, List<Plan> preconditions, float constantScore) {
        super(constantScore);
        this.weightFactory = weightFactory;
        this.preconditions = preconditions;
    }

    /** Makes this plan test only what the other required clauses have left, whatever its scorer's cost. Returns it. */
    LucenePlan testLast() {
        testsLast = true;
        return this;
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return preconditions.isEmpty() ? OpeningOrder.LUCENE : OpeningOrder.TERM;
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        if (preconditions.isEmpty() && !testsLast) {
            ScorerSupplier supplier = openSupplier(range.segment());
            if (supplier == null) {
                return null;
            }
            long cost = supplier.cost();
            return new IteratorMatcher(
                    workspace, cost, () -> openIterator(range.segment(), supplier.get(Math.min(cost, leadCost))));
        }
        IOSupplier<DocIdSetIterator> opener = () -> {
            ScorerSupplier supplier = openSupplier(range.segment());
            return supplier == null ? DocIdSetIterator.empty() : openIterator(range.segment(), supplier.get(0));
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
                for (int i = 0; i < count; i++) {
                    int slot = selectSlot(docIds[i]);
                    boolean recent = slot < recentKeys.length && recentKeys[slot] == encodeKey(segment, docIds[i]);
                    scores[i] = recent ? recentScores[slot] : computeScore(docIds[i]);
                }
            }

            private float computeScore(int docId) throws IOException {
                workspace.checkDeadline();
                if (scorer == null) {
                    scorer = Objects.requireNonNull(openSupplier(segment)).get(0);
                }
                scorer.iterator().advance(docId);
                return scorer.score();
            }
        };
    }

    private DocIdSetIterator openIterator(CachedSegment segment, Scorer scorer) {
        TwoPhaseIterator twoPhase = scorer.twoPhaseIterator();
        if (twoPhase == null || hasConstantScore()) {
            return twoPhase == null ? scorer.iterator() : TwoPhaseIterator.asDocIdSetIterator(twoPhase);
        }
        return TwoPhaseIterator.asDocIdSetIterator(new TwoPhaseIterator(twoPhase.approximation()) {
            @Override
            public boolean matches() throws IOException {
                boolean matches = twoPhase.matches();
                if (matches) {
                    recordScore(segment, scorer.docID(), scorer.score());
                }
                return matches;
            }

            @Override
            public float matchCost() {
                return twoPhase.matchCost();
            }
        });
    }

    private void recordScore(CachedSegment segment, int docId, float score) {
        if (recentKeys.length == 0) {
            recentScores = new float[RECENT_SCORE_COUNT];
            recentKeys = new long[RECENT_SCORE_COUNT];
        }
        recentKeys[selectSlot(docId)] = encodeKey(segment, docId);
        recentScores[selectSlot(docId)] = score;
    }

    private static int selectSlot(int docId) {
        return docId % RECENT_SCORE_COUNT;
    }

    private static long encodeKey(CachedSegment segment, int docId) {
        return ((segment.getIndex() + 1L) << Integer.SIZE) | docId;
    }

    private @Nullable ScorerSupplier openSupplier(CachedSegment segment) throws IOException {
        workspace.checkDeadline();
        if (weight == null) {
            weight = weightFactory.get();
        }
        return weight.openSupplier(segment);
    }
}
