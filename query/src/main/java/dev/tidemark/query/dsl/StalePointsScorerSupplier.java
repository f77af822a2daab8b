package dev.tidemark.query.dsl;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.util.DocIdSetBuilder;
import org.jspecify.annotations.Nullable;

/** Tests the doc values of an attribute with updates: of the stored points' matches and the updated documents, if those are few. */
final class StalePointsScorerSupplier extends ScorerSupplier {
    /** Gathering a candidate costs about as much as testing this many documents. */
    private static final int TESTS_PER_CANDIDATE = 2;

    private final ColumnCondition condition;
    private final LeafReader segment;
    private final @Nullable ScorerSupplier storedMatches;
    private final DocIdSetIterator updatedDocuments;
    private final float score;

    StalePointsScorerSupplier(
            ColumnCondition condition,
            LeafReader segment,
            @Nullable ScorerSupplier storedMatches,
            DocIdSetIterator updatedDocuments,
            float score) {
        this.condition = condition;
        this.segment = segment;
        this.storedMatches = storedMatches;
        this.updatedDocuments = updatedDocuments;
        this.score = score;
    }

    @Override
    public long cost() {
        return Math.min(segment.maxDoc(), updatedDocuments.cost() + (storedMatches == null ? 0 : storedMatches.cost()));
    }

    @Override
    public Scorer get(long leadCost) throws IOException {
        DocIdSetIterator candidates = cost() <= Math.min(leadCost, segment.maxDoc() / TESTS_PER_CANDIDATE)
                ? gatherCandidates()
                : DocIdSetIterator.all(segment.maxDoc());
        SortedNumericDocValues values = DocValues.getSortedNumeric(segment, condition.fieldName());
        return new ConstantScoreScorer(score, ScoreMode.COMPLETE, new TwoPhaseIterator(candidates) {
            @Override
            public boolean matches() throws IOException {
                int valueCount = values.advanceExact(candidates.docID()) ? values.docValueCount() : 0;
                for (int i = 0; i < valueCount; i++) {
                    if (condition.containsValue(values.nextValue())) {
                        return true;
                    }
                }
                return false;
            }

            @Override
            public float matchCost() {
                return 4;
            }
        });
    }

    private DocIdSetIterator gatherCandidates() throws IOException {
        DocIdSetBuilder candidates = new DocIdSetBuilder(segment.maxDoc());
        candidates.add(updatedDocuments);
        if (storedMatches != null) {
            candidates.add(storedMatches.get(Long.MAX_VALUE).iterator());
        }
        return candidates.build().iterator();
    }
}
