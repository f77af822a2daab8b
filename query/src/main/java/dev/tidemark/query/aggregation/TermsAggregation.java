package dev.tidemark.query.aggregation;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.query.dsl.FieldPatterns;
import dev.tidemark.query.dsl.JsonQueries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * A {@code terms} aggregation, with exact counts. A node first exports only its top buckets and a bound on the others;
 * the reduction reports when those bounds cannot prove the result.
 */
public final class TermsAggregation extends BucketAggregation {

    private static final int MAX_REGEX_GROUP_COUNT = 128;

    /** Standard deviations by which a bucket of the result may fall below its expected count on one node. */
    private static final int COUNT_MARGIN = 4;

    /** A node omits no bucket above this ratio of the count that enters its own top buckets. */
    private static final double MAX_OMITTED_COUNT_RATIO = 1.0 / 3;

    /** If a node must export this ratio of its buckets, their counts are too even to rule out the others. */
    private static final double MAX_EXPORTED_RATIO = 0.25;

    private final String fieldName;
    private final @Nullable String missingTerm;

    /** Null for a keyword field. */
    private final @Nullable NumericValues numericInput;

    private final int size;
    private final int minNodeSize;
    private final int minDocCount;
    private final BucketOrder order;
    /** Tests a key in the form of {@link Buckets#getKey}; null without {@code include} and {@code exclude}. */
    private final @Nullable Predicate<Object> keyFilter;

    private final boolean byCount;

    TermsAggregation(
            String name,
            JsonObjectReader parameters,
            String fieldName,
            @Nullable NumericValues numericInput,
            List<Aggregation> children,
            Consumer<KeyPattern> patternSink) {
        super(name, children);
        this.numericInput = numericInput;
        this.fieldName = fieldName;
        missingTerm = parameters.findString("missing");
        size = parameters.getInt("size", 10, 1, Integer.MAX_VALUE);
        minNodeSize = parameters.getInt("shard_size", 1, 1, Integer.MAX_VALUE);
        minDocCount = parameters.getInt("min_doc_count", 1, 1, Integer.MAX_VALUE);
        parameters.getChoice("shard_min_doc_count", "0");
        parameters.getChoice("show_term_doc_count_error", "false");
        order = BucketOrder.parseOrder(parameters, children, true);
        byCount = order.criteria().getFirst().equals(BucketOrder.COUNT_DESCENDING)
                && order.criteria().stream().skip(1).allMatch(BucketOrder.KEY_ASCENDING::equals);
        keyFilter = parameters.findNode("include") == null && parameters.findNode("exclude") == null
                ? null
                : parseKeyFilter(parameters, "include", true, patternSink)
                        .and(parseKeyFilter(parameters, "exclude", false, patternSink)
                                .negate());
    }

    private Predicate<Object> parseKeyFilter(
            JsonObjectReader parameters, String key, boolean defaultResult, Consumer<KeyPattern> patternSink) {
        JsonNode filter = parameters.findNode(key);
        // As in OpenSearch, an empty list of numbers is no filter.
        if (filter == null || (numericInput != null && filter.isArray() && filter.isEmpty())) {
            return _ -> defaultResult;
        }
        if (filter.isArray()) {
            Set<Object> keys = new HashSet<>();
            parameters
                    .listStrings(key)
                    .forEach(value ->
                            keys.add(numericInput == null ? new BytesRef(value) : numericInput.parseValue(value)));
            return keys::contains;
        }
        String regex = parameters.getString(key);
        if (numericInput != null || regex.length() > KeyPattern.MAX_LENGTH) {
            throw new IllegalArgumentException("a regular expression in [" + key
                    + "] needs a keyword field and at most " + KeyPattern.MAX_LENGTH + " characters");
        }
        // Lucene's parser recurses  for each level of parentheses.
        if (regex.chars().filter(character -> character == '(').count() > MAX_REGEX_GROUP_COUNT) {
            throw new IllegalArgumentException("the regular expression in [" + key + "] has more than "
                    + MAX_REGEX_GROUP_COUNT + " opening parentheses");
        }
        KeyPattern pattern = new KeyPattern(key, regex);
        patternSink.accept(pattern);
        return term -> pattern.matchesTerm((BytesRef) term);
    }

    public String getFieldName() {
        return fieldName;
    }

    public @Nullable String getMissingTerm() {
        return missingTerm;
    }

    public @Nullable NumericValues getNumericInput() {
        return numericInput;
    }

    @Override
    String getTypeName() {
        return numericInput == null ? "sterms" : numericInput.type().isFloatingPoint() ? "dterms" : "lterms";
    }

    @Override
    JsonNode createBucketFilter(ResultBucket bucket) {
        JsonNode key = bucket.getProperty("key");
        if (numericInput != null) {
            long value = numericInput.type().isFloatingPoint()
                    ? numericInput.type().encodeDouble(key.asDouble())
                    : key.asLong();
            return new ValueFilter(numericInput).addRange(value, value).createQuery();
        }
        List<JsonNode> alternatives = new ArrayList<>();
        if (!fieldName.equals(FieldPatterns.ABSENT_FIELD)) {
            alternatives.add(JsonQueries.createKeyQuery(fieldName, List.of(key)));
        }
        if (key.asString().equals(missingTerm)) {
            alternatives.add(ValueFilter.createMissingQuery(fieldName));
        }
        return JsonQueries.createDisjunction(alternatives);
    }

    @Override
    public Selection selectBuckets(Buckets buckets, int[] ordinals, boolean complete, boolean exhaustive) {
        int[] candidates = complete && minDocCount > 1 ? buckets.filterByCount(ordinals, minDocCount) : ordinals;
        if (keyFilter != null) {
            candidates = Arrays.stream(candidates)
                    .filter(ordinal -> keyFilter.test(buckets.getKey(ordinal)))
                    .toArray();
        }
        String firstCriterion = order.criteria().getFirst();
        int[] selected = candidates;
        long maxOmittedCount = 0;
        if (byCount && complete) {
            selected = Buckets.selectFirst(
                    buckets.filterByCount(candidates, buckets.findCountAtRank(candidates, size)),
                    size,
                    (left, right) -> {
                        int result = -buckets.compareCounts(left, right);
                        return result == 0 ? buckets.compareKeys(left, right) : result;
                    });
        } else if (byCount && !exhaustive && minDocCount == 1) {
            // Buckets under a higher min_doc_count are not in sum_other_doc_count, and only merged counts identify
            // them.
            long minCount = computeMinExportedCount(buckets, candidates);
            int[] highest = buckets.filterByCount(candidates, minCount);
            if (highest.length < candidates.length * MAX_EXPORTED_RATIO) {
                selected = highest;
                maxOmittedCount = minCount - 1;
            }
        } else if (firstCriterion.startsWith("_key ") && minDocCount == 1) {
            // A key among the first of all nodes is among the first of each node that has it.
            int sign = firstCriterion.equals(BucketOrder.KEY_DESCENDING) ? -1 : 1;
            selected = Buckets.selectFirst(candidates, size, (left, right) -> sign * buckets.compareKeys(left, right));
        }
        return new Selection(selected, buckets.sumCounts(candidates) - buckets.sumCounts(selected), maxOmittedCount);
    }

    /**
     * Returns a count below which buckets are unlikely to be needed to prove the merged result. Ids are hashed to shards,
     * so a node's counts are Poisson samples of the merged counts.
     */
    private long computeMinExportedCount(Buckets buckets, int[] ordinals) {
        double entryCount = (double) buckets.findCountAtRank(ordinals, size);
        long minCount = (long)
                Math.min(entryCount * MAX_OMITTED_COUNT_RATIO, entryCount - COUNT_MARGIN * Math.sqrt(entryCount));
        return minNodeSize > size ? Math.min(minCount, buckets.findCountAtRank(ordinals, minNodeSize)) : minCount;
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        MergedBuckets merged = new MergedBuckets(partials, 0, reducer);
        Buckets buckets = merged.buckets;
        int[] candidates = buckets.filterByCount(merged.listOrdinals(), minDocCount);
        int[] selected = order.selectFirst(merged, candidates, size);
        if (!isExact(merged, selected.length < size ? minDocCount : buckets.docCounts()[selected[size - 1]])) {
            reducer.markInexact();
            return;
        }
        reducer.generator
                .writeNumberProperty("doc_count_error_upper_bound", 0)
                .writeNumberProperty(
                        "sum_other_doc_count",
                        merged.omittedDocCount + buckets.sumCounts(candidates) - buckets.sumCounts(selected));
        writeBuckets(merged, selected, null, i -> writeKey(buckets.getKey(selected[i]), reducer.generator), reducer);
    }

    /** Returns whether no bucket with an uncertain count, exported or not, can reach {@code entryCount}. */
    private static boolean isExact(MergedBuckets merged, long entryCount) {
        if (merged.maxOmittedCount == 0) {
            return true;
        }
        for (int ordinal : merged.listOrdinals()) {
            long uncertainty = merged.maxOmittedCount - merged.coveredOmittedCounts[ordinal];
            if (uncertainty > 0 && merged.buckets.docCounts()[ordinal] + uncertainty >= entryCount) {
                return false;
            }
        }
        return merged.maxOmittedCount < entryCount;
    }

    private void writeKey(Object key, JsonGenerator generator) {
        if (numericInput == null) {
            generator.writeStringProperty("key", ((BytesRef) key).utf8ToString());
        } else if (numericInput.type().isFloatingPoint()) {
            generator.writeNumberProperty("key", numericInput.type().decodeDouble((Long) key));
        } else {
            numericInput.writeFormattedValue(
                    generator.writeNumberProperty("key", (Long) key),
                    "key",
                    numericInput.type().decodeDouble((Long) key));
        }
    }
}
