package dev.tidemark.index.search.execution;

import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.ShardTerm;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** A term. A segment in memory or in an older format reads it through Lucene's cursors. */
final class TermPlan extends Plan {
    private final ShardTerm term;
    private final @Nullable IOSupplier<TermWeight> weightFactory;

    /** Computed on first use, since it needs the term's live documents counted, and many shards have no match. */
    private @Nullable TermWeight weight;

    interface ImpactReader {
        /** Writes the index in the batch and the impact of each document that has the term, and returns their number. */
        int readImpacts(int[] docIds, int count, int[] batchIndexes, int[] impacts) throws IOException;
    }

    /** {@code weightFactory} is null if the term is not scored. */
    TermPlan(ShardTerm term, @Nullable IOSupplier<TermWeight> weightFactory) {
        super(weightFactory == null ? 0 : Float.NaN);
        this.term = term;
        this.weightFactory = weightFactory;
    }

    @Override
    boolean hasOnlyTerms() {
        return true;
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return OpeningOrder.TERM;
    }

    @Override
    public int countLiveMatches(CachedSegment segment) throws IOException {
        return term.countLiveDocuments(segment);
    }

    @Override
    public int getMinMatchCount() throws IOException {
        return weightFactory == null ? 0 : term.countLiveDocuments();
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        CachedSegment segment = range.segment();
        MappedPostings postings = term.findMappedPostings(segment);
        if (postings != null) {
            return new TermMatcher(workspace, postings, minScore > 0 ? getWeight() : null, minScore);
        }
        int docFreq = term.getDocFreq(segment);
        return docFreq == 0
                ? null
                : new IteratorMatcher(workspace, docFreq, () -> term.openPostings(segment, PostingsEnum.NONE));
    }

    @Override
    float computeMaxScore(DocRange range) throws IOException {
        MappedPostings postings = term.findMappedPostings(range.segment());
        if (postings != null) {
            return getWeight().computeScore(postings.getMaxImpact());
        }
        return term.getDocFreq(range.segment()) == 0 ? 0 : getWeight().value();
    }

    @Override
    @Nullable
    BatchScorer createOptionalScorer(CachedSegment segment) throws IOException {
        ImpactReader reader = openImpacts(segment);
        if (reader == null) {
            return null;
        }
        TermWeight scoring = getWeight();
        return (docIds, count, _, scores) -> {
            int[] batchIndexes = workspace.ints.acquireElement();
            int[] impacts = workspace.ints.acquireElement();
            float[] matchScores = workspace.floats.acquireElement();
            int matchCount = reader.readImpacts(docIds, count, batchIndexes, impacts);
            scoring.computeScores(impacts, matchCount, matchCount == count ? scores : matchScores);
            if (matchCount < count) {
                Arrays.fill(scores, 0, count, 0);
                for (int i = 0; i < matchCount; i++) {
                    scores[batchIndexes[i]] = matchScores[i];
                }
            }
            workspace.floats.releaseElement();
            workspace.ints.releaseElement();
            workspace.ints.releaseElement();
        };
    }

    /** Returns null if {@code segment} lacks the term. */
    @Nullable
    ImpactReader openImpacts(CachedSegment segment) throws IOException {
        MappedPostings postings = term.findMappedPostings(segment);
        if (postings == null) {
            return term.getDocFreq(segment) == 0 ? null : new LuceneImpactReader(segment);
        }
        return new TermMatcher(workspace, postings)::readImpacts;
    }

    ShardTerm getTerm() {
        return term;
    }

    TermWeight getWeight() throws IOException {
        if (weight == null) {
            weight = Objects.requireNonNull(weightFactory).get();
        }
        return weight;
    }

    private final class LuceneImpactReader implements ImpactReader {
        private final CachedSegment segment;
        private @Nullable PostingsEnum postings;
        private @Nullable NumericDocValues norms;

        LuceneImpactReader(CachedSegment segment) {
            this.segment = segment;
        }

        @Override
        public int readImpacts(int[] docIds, int count, int[] batchIndexes, int[] impacts) throws IOException {
            if (postings == null) {
                postings = term.openPostings(segment, PostingsEnum.FREQS);
                norms = segment.getReader().getNormValues(term.getFieldName());
            }
            int current = postings.docID();
            int matchCount = 0;
            for (int i = 0; i < count; i++) {
                current = current < docIds[i] ? postings.advance(docIds[i]) : current;
                if (current == docIds[i]) {
                    batchIndexes[matchCount] = i;
                    impacts[matchCount++] =
                            MappedPostings.encodeImpact(postings.freq(), CachedSegment.readNorm(norms, current));
                }
            }
            return matchCount;
        }
    }
}
