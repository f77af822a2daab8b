package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Terms of one field that are scored as one term, with the sum of their frequencies. */
final class SynonymPlan extends Plan {
    private final List<TermPlan> terms;
    private final Plan union;
    private final float weight;

    /** All {@code terms} have {@code weight}. */
    SynonymPlan(List<TermPlan> terms, float weight) {
        super(Float.NaN);
        this.terms = terms;
        this.weight = weight;
        union = new DisjunctionPlan(List.copyOf(terms), 1, 1, true);
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return OpeningOrder.TERM;
    }

    @Override
    public int getMinMatchCount() throws IOException {
        return union.getMinMatchCount();
    }

    /** BM25 is concave in the frequency, so the sum of the terms' own scores is an upper bound. */
    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        return union.openMatcher(range, leadCost, subtractScore(minScore, getRoundingError()));
    }

    @Override
    float computeMaxScore(DocRange range) throws IOException {
        return (float) Math.min(weight, union.getMaxScore(range) + getRoundingError());
    }

    @Override
    @Nullable
    BatchScorer createOptionalScorer(CachedSegment segment) throws IOException {
        List<TermPlan.ImpactReader> readers = new ArrayList<>();
        for (TermPlan term : terms) {
            TermPlan.ImpactReader reader = term.openImpacts(segment);
            if (reader != null) {
                readers.add(reader);
            }
        }
        if (readers.isEmpty()) {
            return null;
        }
        TermWeight scoring = terms.getFirst().getWeight();
        return (docIds, count, _, scores) -> {
            int[] sums = workspace.ints.acquireElement();
            int[] batchIndexes = workspace.ints.acquireElement();
            int[] impacts = workspace.ints.acquireElement();
            Arrays.fill(sums, 0, count, 0);
            for (TermPlan.ImpactReader reader : readers) {
                int matchCount = reader.readImpacts(docIds, count, batchIndexes, impacts);
                for (int i = 0; i < matchCount; i++) {
                    sums[batchIndexes[i]] = (sums[batchIndexes[i]] & ~0xFF) + impacts[i];
                }
            }
            scoring.computeScores(sums, count, scores);
            workspace.ints.releaseElement();
            workspace.ints.releaseElement();
            workspace.ints.releaseElement();
        };
    }

    private double getRoundingError() {
        return ROUNDING_MARGIN * weight * terms.size();
    }
}
