package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.mapping.NumericType;
import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A {@code terms} aggregation, with exact counts. A node first exports only its top buckets and a bound on the others;
 * the reduction reports when those bounds cannot prove the result.
 */
final class TermsAggregation extends BucketAggregation {
    private static final int MAX_REGEX_LENGTH = 1000;

    final String fieldName;
    final @Nullable String missingTerm;

    /** Whether this is the one aggregation of all matches, and needs only the terms with the highest counts. */
    final boolean acceptsRuns;

    /** Null for a keyword field. */
    private final @Nullable NumericValues numericInput;

    private final int size;
    private final long nodeSize;
    private final int minDocCount;
    private final BucketOrder order;
    private final Predicate<Object> keyFilter;
    private final boolean byCount;

    /** Whether the counts alone decide which buckets are in the result. */
    private final boolean selectsByCount;

    TermsAggregation(
            String name,
            JsonObjectReader parameters,
            @Nullable NumericValues numericInput,
            List<Aggregation> children,
            boolean topLevel) {
        super(name, children);
        this.numericInput = numericInput;
        fieldName = parameters.getString("field");
        missingTerm = parameters.findString("missing");
        size = parameters.getInt("size", 10, 1, Integer.MAX_VALUE);
        nodeSize = Math.max(parameters.getInt("shard_size", 1, 1, Integer.MAX_VALUE), 4L * size + 60);
        minDocCount = parameters.getInt("min_doc_count", 1, 1, Integer.MAX_VALUE);
        order = BucketOrder.parseOrder(parameters, children, true);
        byCount = order.criteria().getFirst().equals(BucketOrder.COUNT_DESCENDING)
                && order.criteria().stream().skip(1).allMatch(BucketOrder.KEY_ASCENDING::equals);
        selectsByCount = byCount
                && minDocCount == 1
                && parameters.findNode("include") == null
                && parameters.findNode("exclude") == null;
        acceptsRuns = selectsByCount && topLevel && children.isEmpty();
        keyFilter = parseKeyFilter(parameters, "include", true)
                .and(parseKeyFilter(parameters, "exclude", false).negate());
    }

    private Predicate<Object> parseKeyFilter(JsonObjectReader parameters, String key, boolean defaultResult) {
        JsonNode filter = parameters.findNode(key);
        if (filter == null) {
            return _ -> defaultResult;
        }
        if (filter.isArray()) {
            Set<Object> keys = new HashSet<>();
            parameters
                    .listStrings(key)
                    .forEach(value -> keys.add(numericInput == null ? value : numericInput.parseValue(value)));
            return keys::contains;
        }
        String regex = parameters.getString(key);
        if (numericInput != null || regex.length() > MAX_REGEX_LENGTH) {
            throw new IllegalArgumentException("a regular expression in [" + key
                    + "] needs a keyword field and at most " + MAX_REGEX_LENGTH + " characters");
        }
        try {
            RegExp expression = new RegExp(regex);
            measureExpandedLength(expression);
            CharacterRunAutomaton automaton = new CharacterRunAutomaton(
                    Operations.determinize(expression.toAutomaton(), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT));
            return term -> automaton.run((String) term);
        } catch (TooComplexToDeterminizeException e) {
            throw new IllegalArgumentException("the regular expression in [" + key + "] is too complex", e);
        }
    }

    /** Lucene expands every repetition before its work limit applies, so a short expression can exhaust the heap. */
    private static long measureExpandedLength(RegExp expression) {
        long first = expression.exp1 == null ? 1 : measureExpandedLength(expression.exp1);
        long second = expression.exp2 == null ? 0 : measureExpandedLength(expression.exp2);
        long length = switch (expression.kind) {
            case REGEXP_STRING -> Math.max(1, expression.s.length());
            case REGEXP_INTERVAL -> 2L * Integer.toString(expression.max).length() + expression.digits;
            case REGEXP_INTERSECTION -> first * second;
            case REGEXP_REPEAT_MIN -> first * (expression.min + 1L);
            case REGEXP_REPEAT_MINMAX -> first * Math.max(1, expression.max);
            default -> first + second;
        };
        if (length > MAX_REGEX_LENGTH) {
            throw new IllegalArgumentException("a regular expression must have at most " + MAX_REGEX_LENGTH
                    + " characters with its repetitions expanded");
        }
        return length;
    }

    @Override
    String getTypeName() {
        return numericInput == null ? "sterms" : numericInput.type().isFloatingPoint() ? "dterms" : "lterms";
    }

    @Override
    SegmentCollector openSegment(CachedSegment segment, BucketBudget budget) throws IOException {
        if (numericInput == null) {
            return new KeywordCollector(this, segment, budget);
        }
        SubAggregations.BucketCollector collector = children.openSegment(segment, budget);
        NumericValues.Reader reader = numericInput.openReader(segment);
        return (docId, accumulator) -> {
            int valueCount = reader.readValues(docId);
            for (int i = 0; i < valueCount; i++) {
                if (i == 0 || reader.values[i] != reader.values[i - 1]) {
                    collector.collectDocument(docId, getOrCreateBucket(accumulator, reader.values[i], budget));
                }
            }
        };
    }

    @Override
    PartialAggregate exportPartial(Accumulator accumulator, boolean complete, boolean exhaustive) {
        String firstCriterion = order.criteria().getFirst();

        Accumulator.Buckets collected = (Accumulator.Buckets) accumulator;
        // One bucket beyond the exported ones gives the bound on the omitted counts.
        long neededCount =
                selectsByCount && (complete || !exhaustive) ? (complete ? size : nodeSize) + 1 : Long.MAX_VALUE;
        long unlistedCount = 0;
        if (collected.hasTermRuns()) {
            TermRun run = collected.takeMergedRun();
            if (neededCount == Long.MAX_VALUE) {
                return new PartialAggregate(null, List.of(), 0, 0, run);
            }
            unlistedCount = run.selectTopTerms(
                    neededCount, (term, docCount) -> collected.buckets.put(term, Accumulator.Bucket.ofCount(docCount)));
        } else if (collected.termCounts != null) {
            unlistedCount = collected.termCounts.moveToBuckets(collected.buckets, neededCount);
        }
        List<Map.Entry<Object, Accumulator.Bucket>> buckets = new ArrayList<>(collected.buckets.entrySet());
        buckets.removeIf(
                bucket -> !keyFilter.test(bucket.getKey()) || (complete && bucket.getValue().docCount < minDocCount));
        Comparator<Map.Entry<Object, Accumulator.Bucket>> byKey = Map.Entry.comparingByKey(BucketOrder::compareKeys);
        long keptCount = buckets.size();
        // Buckets under min_doc_count are not part of sum_other_doc_count, and only their merged counts identify them.
        if (byCount && (complete || (!exhaustive && minDocCount == 1))) {
            keptCount = Math.min(keptCount, complete ? size : nodeSize);
            selectTop(
                    buckets,
                    (int) keptCount,
                    Comparator.<Map.Entry<Object, Accumulator.Bucket>>comparingLong(
                                    bucket -> -bucket.getValue().docCount)
                            .thenComparing(byKey));
        } else if (firstCriterion.startsWith("_key ") && minDocCount == 1) {
            // A key among the first of all nodes is among the first of each node that has it.
            keptCount = Math.min(keptCount, size);
            selectTop(
                    buckets,
                    (int) keptCount,
                    firstCriterion.equals(BucketOrder.KEY_DESCENDING) ? byKey.reversed() : byKey);
        }
        LongSummaryStatistics omitted = buckets.stream()
                .skip(keptCount)
                .mapToLong(bucket -> bucket.getValue().docCount)
                .summaryStatistics();
        return new PartialAggregate(
                null,
                exportBuckets(buckets.subList(0, (int) keptCount), complete, exhaustive),
                omitted.getSum() + unlistedCount,
                byCount && !complete ? Math.max(0, omitted.getMax()) : 0,
                null);
    }

    /** Moves the first {@code count} elements under {@code comparator} to the front, in any order, in linear time. */
    private static <T> void selectTop(List<T> elements, int count, Comparator<T> comparator) {
        if (count < elements.size()) {
            @SuppressWarnings("unchecked")
            T[] array = (T[]) elements.toArray();
            ArrayUtil.select(array, 0, array.length, count, comparator);
            Collections.copy(elements, Arrays.asList(array));
        }
    }

    @Override
    ObjectNode reducePartials(List<PartialAggregate> nodePartials, AggregationReducer reducer) {
        List<PartialAggregate> partials = nodePartials.stream().anyMatch(partial -> partial.termRun() != null)
                ? List.of(mergeExhaustivePartials(nodePartials))
                : nodePartials;
        Collection<MergedBucket> merged = mergeBuckets(partials).values();
        List<MergedBucket> selected = merged.stream()
                .filter(bucket -> bucket.docCount >= minDocCount)
                .sorted(order.comparator())
                .limit(size)
                .toList();
        long maxOmittedCount =
                partials.stream().mapToLong(PartialAggregate::maxOmittedCount).sum();
        long entryCount = selected.size() < size ? minDocCount : selected.getLast().docCount;
        // The result is exact if no bucket with an uncertain count, seen or unseen, can reach the selected ones.
        if (maxOmittedCount > 0
                && (maxOmittedCount >= entryCount
                        || merged.stream()
                                .anyMatch(bucket -> bucket.coveredOmittedCount < maxOmittedCount
                                        && bucket.docCount + maxOmittedCount - bucket.coveredOmittedCount
                                                >= entryCount))) {
            reducer.markInexact();
        }
        long otherCount =
                partials.stream().mapToLong(PartialAggregate::omittedDocCount).sum()
                        + merged.stream()
                                .mapToLong(bucket -> bucket.docCount)
                                .filter(count -> count >= minDocCount)
                                .sum()
                        - selected.stream().mapToLong(bucket -> bucket.docCount).sum();
        ObjectNode result = Json.MAPPER
                .createObjectNode()
                .put("doc_count_error_upper_bound", 0)
                .put("sum_other_doc_count", otherCount);
        ArrayNode buckets = result.putArray("buckets");
        selected.forEach(bucket -> renderBucket(bucket, renderKey(bucket.key, buckets.addObject()), reducer));
        return result;
    }

    /** A node sends a run only in an exhaustive search, in which every node sends all of its terms. */
    private PartialAggregate mergeExhaustivePartials(List<PartialAggregate> partials) {
        List<TermRun> runs = new ArrayList<>();
        for (PartialAggregate partial : partials) {
            runs.add(
                    partial.termRun() != null
                            ? partial.termRun()
                            : TermRun.fromCounts(partial.buckets().stream()
                                    .collect(Collectors.toMap(
                                            bucket -> (String) bucket.getKey(),
                                            PartialAggregate.Bucket::docCount,
                                            Long::sum))));
        }
        List<PartialAggregate.Bucket> buckets = new ArrayList<>();
        long omittedCount = TermRun.mergeRuns(runs)
                .selectTopTerms(
                        size,
                        (term, docCount) -> buckets.add(new PartialAggregate.Bucket(term, 0, docCount, List.of())));
        return new PartialAggregate(null, buckets, omittedCount, 0, null);
    }

    private ObjectNode renderKey(Object key, ObjectNode json) {
        if (numericInput == null) {
            return json.put("key", (String) key);
        }
        NumericType type = numericInput.type();
        if (type.isFloatingPoint()) {
            return json.put("key", type.decodeDouble((Long) key));
        }
        numericInput.putFormattedValue(json.put("key", (Long) key), "key", type.decodeDouble((Long) key));
        return json;
    }
}
