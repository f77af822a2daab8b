package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.LengthNormalization;
import dev.tidemark.index.search.cache.PostingList;
import dev.tidemark.index.search.cache.ShardTerm;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** A term. A segment without a cached copy of the field reads Lucene's postings. */
final class TermPlan extends Plan {
    private final ShardTerm term;
    private final @Nullable IOSupplier<TermWeight> weightFactory;

    /** Computed on first use, since it needs the term's live documents counted, and many shards have no match. */
    private @Nullable TermWeight weight;

    /** {@code value} is the boost times the inverse document frequency. */
    record TermWeight(float value, LengthNormalization normalization) {}

    /** Reads, for each document of a batch, the term's frequency above the norm byte; 0 without the term. */
    interface ImpactReader {
        void readImpacts(int[] docIds, int count, int[] impacts) throws IOException;
    }

    /** {@code weightFactory} is null if the term is not scored. */
    TermPlan(ShardTerm term, @Nullable IOSupplier<TermWeight> weightFactory) {
        super(weightFactory == null ? 0 : Float.NaN);
        this.term = term;
        this.weightFactory = weightFactory;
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
        PostingList postings = term.findCachedList(segment);
        if (postings != null) {
            return new TermMatcher(
                    workspace,
                    postings,
                    minScore > 0
                            ? postings.findMinImpact(
                                    getWeight().normalization(), getWeight().value(), minScore)
                            : 0);
        }
        int docFreq = term.getDocFreq(segment);
        return docFreq == 0
                ? null
                : new IteratorMatcher(workspace, docFreq, () -> term.openPostings(segment, PostingsEnum.NONE));
    }

    @Override
    float computeMaxScore(DocRange range) throws IOException {
        PostingList postings = term.findCachedList(range.segment());
        if (postings != null) {
            return LengthNormalization.computeScore(
                    getWeight().value(), postings.getMaxFactor(getWeight().normalization()));
        }
        return term.getDocFreq(range.segment()) == 0 ? 0 : getWeight().value();
    }

    @Override
    @Nullable
    BatchScorer createOptionalScorer(CachedSegment segment) throws IOException {
        PostingList postings = term.findCachedList(segment);
        if (postings == null) {
            ImpactReader impacts = openImpacts(segment);
            return impacts == null ? null : createImpactScorer(impacts);
        }
        float[] factors = postings.getFactors(getWeight().normalization());
        return (docIds, count, _, scores) -> {
            int[] impactNumbers = workspace.ints.acquireElement();
            if (postings.readImpacts(docIds, count, workspace.impactTable, impactNumbers)) {
                for (int i = 0; i < count; i++) {
                    scores[i] = factors[impactNumbers[i]];
                }
                convertFactors(getWeight().value(), scores, count);
            } else {
                Arrays.fill(scores, 0, count, 0);
            }
            workspace.ints.releaseElement();
        };
    }

    /** Scores the frequencies of {@code reader} with this plan's weight. */
    BatchScorer createImpactScorer(ImpactReader reader) throws IOException {
        LengthNormalization lengths = getWeight().normalization();
        return (docIds, count, _, scores) -> {
            int[] impacts = workspace.ints.acquireElement();
            reader.readImpacts(docIds, count, impacts);
            for (int i = 0; i < count; i++) {
                scores[i] = lengths.computeFactor(impacts[i] >>> Byte.SIZE, impacts[i]);
            }
            convertFactors(getWeight().value(), scores, count);
            workspace.ints.releaseElement();
        };
    }

    /** Returns null if {@code segment} lacks the term. */
    @Nullable
    ImpactReader openImpacts(CachedSegment segment) throws IOException {
        PostingList postings = term.findCachedList(segment);
        if (postings == null) {
            return term.getDocFreq(segment) == 0 ? null : new LuceneImpactReader(segment);
        }
        return (docIds, count, impacts) -> {
            boolean present = postings.readImpacts(docIds, count, workspace.impactTable, impacts);
            for (int i = 0; i < count; i++) {
                impacts[i] = present ? postings.getImpact(impacts[i]) : 0;
            }
        };
    }

    /** A loop of its own, which the compiler vectorizes. */
    private static void convertFactors(float weight, float[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = LengthNormalization.computeScore(weight, values[i]);
        }
    }

    private TermWeight getWeight() throws IOException {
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
        public void readImpacts(int[] docIds, int count, int[] impacts) throws IOException {
            if (postings == null) {
                postings = term.openPostings(segment, PostingsEnum.FREQS);
                norms = segment.getReader().getNormValues(term.getFieldName());
            }
            int current = postings.docID();
            for (int i = 0; i < count; i++) {
                current = current < docIds[i] ? postings.advance(docIds[i]) : current;
                impacts[i] = current == docIds[i]
                        ? (postings.freq() << Byte.SIZE) | CachedSegment.readNorm(norms, current)
                        : 0;
            }
        }
    }
}
