package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.WordFilter;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.query.aggregation.BucketAggregation;
import dev.tidemark.query.aggregation.Buckets;
import dev.tidemark.query.aggregation.PartialAggregate;
import dev.tidemark.query.aggregation.TermList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Counts documents by parent bucket and key, and passes them to the sub-aggregations with their buckets' ordinals. */
final class BucketAggregator implements Aggregator {
    private static final long[] ONLY_KEY = {0};

    private final BucketAggregation aggregation;
    private final KeySource keySource;
    private final AggregatorTree tree;
    private final List<Aggregator> children;
    private final BucketTable table = new BucketTable();
    private long[] docCounts = new long[0];
    private @Nullable KeyReader reader;

    /** Counts the current segment's blocks that are entirely in parent 0. */
    private @Nullable KeyCounter counter;

    /** Whether {@link #keys} has the results of {@link #counter}. */
    private boolean drainsCounter;

    // The arguments of the running call of collectBlock.
    private @Nullable CachedSegment segment;
    private int[] blockDocIds = new int[0];
    private int @Nullable [] blockParents;

    private final RowBlock keys = new RowBlock(this::consumeKeys);
    private final int[] ordinals = new int[RowBlock.CAPACITY];
    private final int[] scratch = new int[RowBlock.CAPACITY];

    BucketAggregator(BucketAggregation aggregation, AggregatorTree tree) {
        this.aggregation = aggregation;
        this.tree = tree;
        keySource = tree.keySources.getKeySource(aggregation);
        children =
                aggregation.getChildren().stream().map(tree::createAggregator).toList();
    }

    @Override
    public void collectBlock(CachedSegment blockSegment, int[] docIds, int @Nullable [] parents, int count)
            throws IOException {
        if (reader == null) {
            reader = keySource.openSegment(blockSegment);
            counter = parents == null && children.isEmpty()
                    ? reader.createCounter(RowBlock.estimateMatchCount(docIds, count, blockSegment.getMaxDoc()))
                    : null;
        }
        if (counter != null && parents == null) {
            counter.countDocuments(docIds, count, keys.values);
            return;
        }
        segment = blockSegment;
        blockDocIds = docIds;
        blockParents = parents;
        reader.readKeys(docIds, count, keys);
        keys.flushValues();
    }

    @Override
    public @Nullable WordCounter openWordCounter(CachedSegment wordSegment, ColumnVersion column, long matchCount)
            throws IOException {
        WordFilter filter = keySource.findWordFilter(wordSegment, column);
        if (filter != null) {
            WordCounter childCounter = Aggregator.openWordCounters(children, wordSegment, column, matchCount);
            return childCounter == null
                    ? null
                    : (words, count) -> countFilteredWords(words, count, filter, childCounter);
        }
        if (!children.isEmpty()) {
            return null;
        }
        reader = keySource.openSegment(wordSegment);
        counter = reader.createCounter(matchCount);
        return counter == null ? null : counter.findWordCounter(column);
    }

    /** Only parent 0 reaches a filter with a counter, so its only bucket is 0 too. */
    private void countFilteredWords(long[] words, int count, WordFilter filter, WordCounter childCounter)
            throws IOException {
        Workspace.Pool<long[]> arrays = Workspace.getCurrent().longs;
        long[] matches = arrays.acquireElement();
        System.arraycopy(words, 0, matches, 0, count);
        int matchCount = filter.retainWords(matches, count);
        if (matchCount > 0) {
            assignOrdinals(null, ONLY_KEY, 1, ordinals);
            docCounts[0] += matchCount;
            childCounter.countWords(matches, matchCount);
        }
        arrays.releaseElement();
    }

    private void consumeKeys() throws IOException {
        if (!drainsCounter) {
            countKeys();
            return;
        }
        assignOrdinals(null, keys.values, keys.count, ordinals);
        for (int i = 0; i < keys.count; i++) {
            docCounts[ordinals[i]] += keys.rows[i];
        }
    }

    private void countKeys() throws IOException {
        // One document can be in very many buckets.
        tree.context.checkDeadline();
        int count = keys.count;
        if (blockParents == null
                && children.isEmpty()
                && Arrays.equals(keys.values, 0, count - 1, keys.values, 1, count)) {
            assignOrdinals(null, keys.values, 1, ordinals);
            docCounts[ordinals[0]] += count;
            return;
        }
        assignOrdinals(blockParents == null ? null : selectRows(blockParents), keys.values, count, ordinals);
        boolean singleBucket = table.bucketCount == 1;
        if (singleBucket) {
            docCounts[0] += count;
        } else {
            for (int i = 0; i < count; i++) {
                docCounts[ordinals[i]]++;
            }
        }
        if (!children.isEmpty()) {
            int[] docIds = selectRows(blockDocIds);
            for (Aggregator child : children) {
                child.collectBlock(Objects.requireNonNull(segment), docIds, singleBucket ? null : ordinals, count);
            }
        }
    }

    private void assignOrdinals(int @Nullable [] parents, long[] bucketKeys, int count, int[] result) {
        int previousCount = table.bucketCount;
        table.assignOrdinals(parents, bucketKeys, count, result);
        if (table.bucketCount > previousCount) {
            // Each sub-aggregation's state takes about as much memory as a bucket.
            tree.addBuckets((table.bucketCount - previousCount) * (1L + children.size()));
            if (table.bucketCount > docCounts.length) {
                docCounts = Arrays.copyOf(docCounts, table.keys.length);
            }
        }
    }

    /** Returns the element of {@code valuesByRow} for each key. The next call overwrites the result. */
    private int[] selectRows(int[] valuesByRow) {
        for (int i = 0; i < keys.count; i++) {
            scratch[i] = valuesByRow[keys.rows[i]];
        }
        return scratch;
    }

    @Override
    public void finishSegment() throws IOException {
        if (counter != null) {
            table.reserveBuckets(counter.countKeys());
            drainsCounter = true;
            counter.drainCounts(keys);
            drainsCounter = false;
        }
        reader = null;
        counter = null;
        for (Aggregator child : children) {
            child.finishSegment();
        }
    }

    @Override
    public SegmentResult saveResult() {
        return new SegmentResult(
                table.hasOnlyParentZero() ? null : Arrays.copyOf(table.parents, table.bucketCount),
                new CompactLongs(table.keys, table.bucketCount),
                new CompactLongs(docCounts, table.bucketCount),
                new double[0],
                children.stream().map(Aggregator::saveResult).toList());
    }

    @Override
    public void addResult(SegmentResult result, int[] parents) {
        int bucketCount = result.keys().getLength();
        int[] childParents = new int[children.isEmpty() ? 0 : bucketCount];
        Arrays.fill(childParents, -1);
        for (int bucket = 0; bucket < bucketCount; ) {
            int count = 0;
            // A bucket that deletions or updates have emptied must not count against the limit.
            for (; bucket < bucketCount && count < RowBlock.CAPACITY; bucket++) {
                if (result.counts().getValue(bucket) > 0) {
                    scratch[count] = parents[result.getParent(bucket)];
                    keys.values[count] = result.keys().getValue(bucket);
                    keys.rows[count++] = bucket;
                }
            }
            assignOrdinals(parents.length == 1 && parents[0] == 0 ? null : scratch, keys.values, count, ordinals);
            for (int i = 0; i < count; i++) {
                docCounts[ordinals[i]] += result.counts().getValue(keys.rows[i]);
                if (childParents.length > 0) {
                    childParents[keys.rows[i]] = ordinals[i];
                }
            }
        }
        for (int i = 0; i < children.size(); i++) {
            children.get(i).addResult(result.children().get(i), childParents);
        }
    }

    @Override
    public @Nullable SegmentResult subtractFrom(SegmentResult result, int[] parents) {
        long[] remainingCounts = new long[result.keys().getLength()];
        int[] childParents = new int[remainingCounts.length];
        for (int i = 0; i < remainingCounts.length; i++) {
            int ordinal = table.findOrdinal(
                    parents[result.getParent(i)], result.keys().getValue(i));
            remainingCounts[i] = result.counts().getValue(i) - (ordinal < 0 ? 0 : docCounts[ordinal]);
            childParents[i] = ordinal;
        }
        List<SegmentResult> childResults = SegmentResult.createResults(
                children.size(),
                i -> children.get(i).subtractFrom(result.children().get(i), childParents));
        return childResults == null
                ? null
                : new SegmentResult(
                        result.parents(),
                        result.keys(),
                        new CompactLongs(remainingCounts, remainingCounts.length),
                        result.statistics(),
                        childResults);
    }

    @Override
    public PartialAggregate exportPartial(int[] parents, boolean complete, boolean exhaustive) {
        LongFunction<BytesRef> termLookup = keySource instanceof TermKeys termKeys ? termKeys.createTermLookup() : null;
        Buckets buckets = new Buckets(table.keys, docCounts, termLookup);
        int[][] ordinalsByRow = groupByParent(parents);
        int[] bucketOffsets = new int[parents.length + 1];
        long[] omittedDocCounts = new long[parents.length];
        long[] maxOmittedCounts = new long[parents.length];
        IntArrayList selected = new IntArrayList();
        for (int row = 0; row < parents.length; row++) {
            BucketAggregation.Selection selection =
                    aggregation.selectBuckets(buckets, ordinalsByRow[row], complete, exhaustive);
            selected.add(selection.ordinals(), 0, selection.ordinals().length);
            bucketOffsets[row + 1] = selected.size();
            omittedDocCounts[row] = selection.omittedDocCount();
            maxOmittedCounts[row] = selection.maxOmittedCount();
        }
        int[] exported = selected.toArray();
        long[] exportedCounts = new long[exported.length];
        long[] exportedKeys = new long[exported.length];
        for (int i = 0; i < exported.length; i++) {
            exportedCounts[i] = docCounts[exported[i]];
            exportedKeys[i] = table.keys[exported[i]];
        }
        return new PartialAggregate(
                exportedCounts,
                new double[0],
                bucketOffsets,
                termLookup == null ? exportedKeys : new long[0],
                termLookup == null ? null : copyTerms(exportedKeys, termLookup),
                omittedDocCounts,
                maxOmittedCounts,
                children.stream()
                        .map(child -> child.exportPartial(exported, complete, exhaustive))
                        .toList());
    }

    /** Returns for each of {@code parents} the ordinals of its buckets. */
    private int[][] groupByParent(int[] parents) {
        int parentCount = Arrays.stream(parents).max().orElse(-1) + 1;
        int[] remainingCounts = new int[parentCount];
        for (int ordinal = 0; ordinal < table.bucketCount; ordinal++) {
            if (table.parents[ordinal] < parentCount) {
                remainingCounts[table.parents[ordinal]]++;
            }
        }
        int[][] byParent = new int[parentCount][];
        int[][] byRow = new int[parents.length][];
        for (int row = 0; row < parents.length; row++) {
            byRow[row] = new int[remainingCounts[parents[row]]];
            byParent[parents[row]] = byRow[row];
        }
        for (int ordinal = table.bucketCount - 1; ordinal >= 0; ordinal--) {
            int parent = table.parents[ordinal];
            if (parent < parentCount && byParent[parent] != null) {
                byParent[parent][--remainingCounts[parent]] = ordinal;
            }
        }
        return byRow;
    }

    private TermList copyTerms(long[] bucketKeys, LongFunction<BytesRef> termLookup) {
        long byteCount = 0;
        for (long key : bucketKeys) {
            byteCount += termLookup.apply(key).length;
        }
        tree.context.addBytes(byteCount);
        byte[] bytes = new byte[Math.toIntExact(byteCount)];
        int[] offsets = new int[bucketKeys.length + 1];
        for (int i = 0; i < bucketKeys.length; i++) {
            BytesRef term = termLookup.apply(bucketKeys[i]);
            System.arraycopy(term.bytes, term.offset, bytes, offsets[i], term.length);
            offsets[i + 1] = offsets[i] + term.length;
        }
        return new TermList(bytes, offsets);
    }
}
