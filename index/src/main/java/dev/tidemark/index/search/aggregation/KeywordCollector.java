package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.HeapColumn;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/** Collects one segment for a {@code terms} aggregation on a keyword field. Not thread-safe. */
final class KeywordCollector implements Aggregation.SegmentCollector {
    private final TermsAggregation aggregation;
    private final BucketBudget budget;
    private final SubAggregations.BucketCollector collector;
    private final TermDictionary dictionary;

    /** The heap copy of the ordinals. Without one, they come from {@code docValues}. */
    private final @Nullable HeapColumn column;

    private final SortedSetDocValues docValues;

    /** Empty until decoding a term for each document has cost more than this array will. */
    private int[] countsByOrdinal = new int[0];

    KeywordCollector(TermsAggregation aggregation, CachedSegment segment, BucketBudget budget) throws IOException {
        this.aggregation = aggregation;
        this.budget = budget;
        String fieldName = aggregation.fieldName;
        collector = aggregation.children.openSegment(segment, budget);
        dictionary = new TermDictionary(segment.getReader(), fieldName, TermNumbering.ofField(fieldName));
        column = segment.findColumn(fieldName);
        docValues =
                column == null ? DocValues.getSortedSet(segment.getReader(), fieldName) : DocValues.emptySortedSet();
    }

    @Override
    public void collectDocument(int docId, Accumulator accumulator) throws IOException {
        if (column != null) {
            collectOrdinal(docId, column.readValue(docId, -1), accumulator);
        } else if (docValues.advanceExact(docId)) {
            for (int remaining = docValues.docValueCount(); remaining > 0; remaining--) {
                collectOrdinal(docId, docValues.nextOrd(), accumulator);
            }
        } else {
            collectOrdinal(docId, -1, accumulator);
        }
    }

    @Override
    public void collectDocuments(int[] docIds, int count, Accumulator accumulator) throws IOException {
        if (column == null) {
            Aggregation.SegmentCollector.super.collectDocuments(docIds, count, accumulator);
            return;
        }
        int[] ordinals = new int[count];
        // A loop of its own lets the cache misses overlap.
        for (int i = 0; i < count; i++) {
            ordinals[i] = (int) column.readValue(docIds[i], -1);
        }
        Accumulator.Buckets buckets = (Accumulator.Buckets) accumulator;
        if (buckets.termCounts == null && aggregation.children.list().isEmpty()) {
            buckets.termCounts = new TermCounts(dictionary.numbering, budget);
        }
        TermCounts counts = buckets.termCounts;
        boolean countable = counts != null && counts.numbering.id == dictionary.numbering.id;
        int[] numbers = new int[count];
        for (int i = 0; i < count; i++) {
            numbers[i] = countable ? dictionary.findNumber(ordinals[i]) : TermNumbering.NO_NUMBER;
        }
        int numberCount = 0;
        for (int i = 0; i < count; i++) {
            if (numbers[i] == TermNumbering.NO_NUMBER) {
                collectOrdinal(docIds[i], ordinals[i], accumulator);
            } else {
                numbers[numberCount++] = numbers[i];
            }
        }
        if (counts != null) {
            counts.addDocuments(numbers, numberCount);
        }
    }

    @Override
    public void finishSegment(Accumulator accumulator) throws IOException {
        if (countsByOrdinal.length == 0) {
            return;
        }
        Accumulator.Buckets buckets = (Accumulator.Buckets) accumulator;
        budget.checkCapacity(
                Arrays.stream(countsByOrdinal).filter(count -> count > 0).count() - buckets.buckets.size());
        buckets.addTermRun(dictionary.createRun(countsByOrdinal), budget);
    }

    /** {@code ordinal} is negative for a document without a value. */
    private void collectOrdinal(int docId, long ordinal, Accumulator accumulator) throws IOException {
        if (ordinal >= 0 && countsByOrdinal.length > 0) {
            countsByOrdinal[(int) ordinal]++;
            return;
        }
        String term = ordinal < 0 ? aggregation.missingTerm : dictionary.getTerm(ordinal);
        if (term != null) {
            collector.collectDocument(docId, aggregation.getOrCreateBucket(accumulator, term, budget));
        }
        if (aggregation.acceptsRuns && countsByOrdinal.length == 0 && dictionary.hasManyUncachedLookups()) {
            countsByOrdinal = new int[dictionary.getTermCount()];
        }
    }
}
