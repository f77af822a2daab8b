package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.PathVersion;
import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.aggregation.AggregationCache.Entry;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.segment.Difference;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.segment.StateKey;
import dev.tidemark.query.aggregation.Aggregation;
import dev.tidemark.query.aggregation.BucketBudget;
import dev.tidemark.query.aggregation.DateHistogramAggregation;
import dev.tidemark.query.aggregation.PartialAggregate;
import dev.tidemark.query.dsl.ShardDependentQuery;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Computes aggregations over the matches of one query, in any number of segments of any shards. It takes a segment's part
 * from the {@link AggregationCache} where it can. Not thread-safe.
 */
public final class AggregationPass {
    /** Collecting fewer matches of a segment costs about as much as using a cached result. */
    private static final int MIN_CACHED_MATCH_COUNT = 1024;

    /** A larger result takes about as long to add as its matches take to collect. */
    private static final int MAX_CACHED_BYTES_PER_MATCH = 6;

    /** Testing a changed document against the query costs at least as much as collecting this many matches. */
    private static final int MATCHES_PER_TESTED_CHANGE = 6;

    /** The rows of a smaller batch are read with later ones, so that their cache misses overlap. */
    private static final int MIN_UNBUFFERED_COUNT = 32;

    private final List<Aggregation> aggregations;
    private final Query query;
    private final KeySources keySources;
    private final AggregationCache cache;
    private final AggregatorTree totals;

    /** Null unless the only aggregation is a plain date histogram. */
    private final @Nullable DateRuns dateRuns;

    /** Null if the cache is not used. */
    private final AggregationCache.@Nullable Search search;

    private final int[] block = new int[RowBlock.CAPACITY];

    /** {@code queryJson} is the source of {@code query}. */
    public AggregationPass(
            Query query,
            String queryJson,
            List<Aggregation> aggregations,
            AggregationContext context,
            BucketBudget budget,
            AggregationCache cache) {
        this.aggregations = aggregations;
        this.query = query;
        this.cache = cache;
        keySources = new KeySources(context);
        totals = new AggregatorTree(aggregations, keySources, budget);
        dateRuns = aggregations.size() == 1 && aggregations.getFirst() instanceof DateHistogramAggregation histogram
                ? DateRuns.createRuns(histogram)
                : null;
        String aggregationsJson = aggregations.stream()
                .map(aggregation -> aggregation.getSource())
                .toList()
                .toString();
        AggregationCache.Search candidate = new AggregationCache.Search(
                queryJson + aggregationsJson,
                context.hasRelativeDates()
                        ? Stream.concat(Stream.of(query), keySources.listFilters().stream())
                                .toList()
                        : List.of(),
                keySources.listNumberingIds());
        boolean cached = !context.hasRelativeBounds()
                && cache.admitSearch(candidate)
                && aggregations.stream().allMatch(Aggregation::isCacheable)
                && !ShardDependentQuery.hasShardDependentMatches(query);
        search = cached ? candidate : null;
        if (cached) {
            query.visit(keySources.readFields);
            keySources.listFilters().forEach(filter -> filter.visit(keySources.readFields));
        }
    }

    /**
     * Returns the collector for the matches of {@code segment}, which must be finished before the next call. Returns null
     * if the segment's part has been added without one.
     */
    public @Nullable SegmentCollector openSegment(CachedSegment segment) throws IOException {
        if (tryCountRuns(segment)) {
            return null;
        }
        SegmentState state = segment.getState();
        if (search == null || segment.isInMemory() || segment.getMaxDoc() < MIN_CACHED_MATCH_COUNT) {
            return new SegmentCollector(segment, null);
        }
        AggregationCache.Key key =
                new AggregationCache.Key(search, state.getKey().getLineageId());
        Entry stored = cache.findEntry(key);
        if (stored == null || stored.results() == null) {
            return new SegmentCollector(segment, stored == null ? key : null);
        }
        boolean newer = stored.lastState().isBefore(state.getKey());
        Entry entry = newer ? advanceEntry(key, stored, segment) : findCoveringEntry(stored, state.getKey());
        if (entry == null) {
            return new SegmentCollector(segment, newer ? key : null);
        }
        cache.countHit();
        totals.addResults(Objects.requireNonNull(entry.results()), entry.matchCount());
        return null;
    }

    private boolean tryCountRuns(CachedSegment segment) throws IOException {
        if (dateRuns == null) {
            return false;
        }
        DocRange range = keySources.context.findInterval(query, segment);
        SegmentResult result = range == null ? null : dateRuns.countLiveDocuments(range);
        if (result != null) {
            totals.addResults(
                    List.of(result),
                    IntStream.range(0, result.counts().getLength())
                            .mapToLong(result.counts()::getValue)
                            .sum());
        }
        return result != null;
    }

    private @Nullable Entry findCoveringEntry(Entry newest, StateKey state) {
        Entry entry = newest;
        while (entry != null && !entry.coversState(state, keySources.readFields::mayContainField)) {
            entry = entry.previous();
        }
        return entry;
    }

    /** Returns the entry for the later tick of {@code segment}, or null if the matches must be collected. */
    private @Nullable Entry advanceEntry(AggregationCache.Key key, Entry stored, CachedSegment segment)
            throws IOException {
        SegmentState state = segment.getState();
        Predicate<String> fieldFilter = keySources.readFields::mayContainField;
        if (state.getKey().countChanges(stored.lastState(), fieldFilter)
                > stored.matchCount() / MATCHES_PER_TESTED_CHANGE) {
            return null;
        }
        return switch (state.compareWith(stored.lastState(), fieldFilter)) {
            case Difference.Unchanged _ -> stored;
            case Difference.Changed changes -> applyChanges(key, stored, changes, segment);
            case Difference.Unknown _ -> null;
        };
    }

    /** Stores and returns the entry after {@code changes}, or returns null if it cannot be computed exactly. */
    private @Nullable Entry applyChanges(
            AggregationCache.Key key, Entry stored, Difference.Changed changes, CachedSegment segment)
            throws IOException {
        StateKey state = segment.getState().getKey();
        List<SegmentResult> results = Objects.requireNonNull(stored.results());
        AggregatorTree removed = collectMatches(segment.withEarlierState(changes.earlier()), changes.listDocIds());
        AggregatorTree added = collectMatches(segment, changes.updatedDocIds());
        if (removed == null && added == null) {
            // A document that was updated twice may have matched at a tick in between.
            boolean continuous = changes.earlier().equals(segment.getState());
            Entry entry = continuous
                    ? new Entry(stored.firstState(), state, stored.matchCount(), results, stored.previous())
                    : stored.createSuccessor(state, stored.matchCount(), results);
            cache.putEntry(key, entry);
            return entry;
        }
        results = removed == null ? results : removed.subtractFrom(results);
        if (results == null) {
            return null;
        }
        int matchCount = stored.matchCount() - (removed == null ? 0 : (int) removed.getDocCount());
        if (added != null) {
            added.addResults(results, matchCount);
            results = added.saveResults();
            matchCount = (int) added.getDocCount();
        }
        Entry entry = stored.createSuccessor(state, matchCount, results);
        cache.putEntry(
                key,
                added == null || isReusable(results, matchCount)
                        ? entry
                        : new Entry(state, state, matchCount, null, null));
        return entry;
    }

    private boolean isReusable(List<SegmentResult> results, int matchCount) {
        return keySources.hasReusableKeys()
                && SegmentResult.sumHeapBytes(results) <= (long) matchCount * MAX_CACHED_BYTES_PER_MATCH;
    }

    /** Returns null if none of the ascending {@code docIds}, which may be deleted, matches the query. */
    private @Nullable AggregatorTree collectMatches(CachedSegment segment, int[] docIds) throws IOException {
        if (docIds.length == 0) {
            return null;
        }
        CachedSegment.BatchFilter filter = keySources.context.openFilter(query, segment);
        AggregatorTree matches = null;
        for (int start = 0; start < docIds.length; start += block.length) {
            int length = Math.min(block.length, docIds.length - start);
            System.arraycopy(docIds, start, block, 0, length);
            int matchCount = filter.retainDocuments(block, length);
            if (matchCount > 0) {
                matches = matches == null ? totals.createEmptyCopy() : matches;
                matches.collectBlock(segment, block, matchCount);
            }
        }
        if (matches != null) {
            matches.finishSegment();
        }
        return matches;
    }

    public Query getQuery() {
        return query;
    }

    public long getMatchCount() {
        return totals.getDocCount();
    }

    /** Returns the result of one of the aggregations. See {@link Aggregator#exportPartial} for the flags. */
    public PartialAggregate exportPartial(Aggregation aggregation, boolean complete, boolean exhaustive) {
        return totals.exportPartial(aggregations.indexOf(aggregation), complete, exhaustive);
    }

    /** Takes all live matches of one segment, in ascending order between restarts. */
    public final class SegmentCollector {
        private final CachedSegment segment;

        /** Null unless the segment's results may be stored. */
        private final AggregationCache.@Nullable Key key;

        /** Chosen at the first block: the totals, or a tree for this segment alone. */
        private @Nullable AggregatorTree target;

        // Both are null unless the first column of the rows has all that the aggregations need.
        private @Nullable ColumnVersion wordColumn;
        private @Nullable WordCounter wordCounter;

        private int blockLength;

        private SegmentCollector(CachedSegment segment, AggregationCache.@Nullable Key key) {
            this.segment = segment;
            this.key = key;
        }

        /**
         * Returns the column for {@link #collectWords}, if all aggregations can count about {@code matchCount} matches from that. It must
         * precede the first match.
         */
        public @Nullable ColumnVersion findWordColumn(long matchCount) throws IOException {
            openTarget(matchCount);
            return wordColumn;
        }

        private AggregatorTree openTarget(long matchCount) throws IOException {
            AggregatorTree tree =
                    key != null && matchCount >= MIN_CACHED_MATCH_COUNT ? totals.createEmptyCopy() : totals;
            target = tree;
            PathVersion paths = matchCount < block.length ? null : segment.findPaths();
            if (paths != null) {
                ColumnVersion column = paths.getRows().columns().getFirst();
                wordCounter = tree.openWordCounter(segment, column, matchCount);
                wordColumn = wordCounter == null ? null : column;
            }
            return tree;
        }

        /** Takes matches in any order, as their words in the result of {@link #findWordColumn}. */
        public void collectWords(long[] words, int count) throws IOException {
            if (count > 0) {
                Objects.requireNonNull(wordCounter).countWords(words, count);
            }
        }

        public void collectDocuments(int[] docIds, int count) throws IOException {
            if (wordColumn != null && count >= MIN_UNBUFFERED_COUNT) {
                countWords(wordColumn, docIds, count);
                return;
            }
            for (int start = 0; start < count; ) {
                int length = Math.min(count - start, block.length - blockLength);
                System.arraycopy(docIds, start, block, blockLength, length);
                start += length;
                blockLength += length;
                if (blockLength == block.length) {
                    flushBlock();
                }
            }
        }

        private void countWords(ColumnVersion column, int[] docIds, int count) throws IOException {
            Workspace workspace = Workspace.getCurrent();
            long[] words = workspace.longs.acquireElement();
            workspace.readWords(column, docIds, count, words);
            collectWords(words, count);
            workspace.longs.releaseElement();
        }

        private void flushBlock() throws IOException {
            AggregatorTree tree = target;
            if (tree == null) {
                tree = openTarget(
                        blockLength < block.length
                                ? blockLength
                                : RowBlock.estimateMatchCount(block, blockLength, segment.getMaxDoc()));
            }
            if (wordColumn == null) {
                tree.collectBlock(segment, block, blockLength);
            } else {
                countWords(wordColumn, block, blockLength);
            }
            blockLength = 0;
        }

        /** Lets the doc ids start anew. */
        public void restartSegment() throws IOException {
            if (blockLength > 0) {
                flushBlock();
            }
            if (target != null && wordCounter == null) {
                target.finishSegment();
            }
        }

        /** Must follow the last match. */
        public void finish() throws IOException {
            if (blockLength > 0) {
                flushBlock();
            }
            if (target != null) {
                target.finishSegment();
                if (key != null && !target.equals(totals)) {
                    storeResults(key, target);
                }
            }
        }

        private void storeResults(AggregationCache.Key entryKey, AggregatorTree tree) {
            List<SegmentResult> results = tree.saveResults();
            int matchCount = (int) tree.getDocCount();
            totals.addResults(results, matchCount);
            StateKey state = segment.getState().getKey();
            cache.putEntry(
                    entryKey,
                    new Entry(state, state, matchCount, isReusable(results, matchCount) ? results : null, null));
        }
    }
}
