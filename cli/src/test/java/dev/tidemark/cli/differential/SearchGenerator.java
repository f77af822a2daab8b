package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Composes search bodies for a {@link GeneratedIndex} from every {@link SearchFeature}. */
final class SearchGenerator {
    private final RandomJson random;
    private final List<SearchFeature> features;

    SearchGenerator(GeneratedIndex index) {
        random = index.getRandom();
        features = List.of(
                new ValueQueryFeature(index, random),
                new TextQueryFeature(index, random),
                new BooleanQueryFeature(random),
                new AggregationFeature(index, random),
                new FilterAggregationFeature(random),
                new RankingFeature(index, random),
                new SearchBoxFeature(index, random),
                new ResultPageFeature(index, random),
                new HitOptionsFeature(index, random));
    }

    ObjectNode createSearch() {
        ObjectNode search = createObject(
                "query", random.maybe(90, createQuery(random.nextInt(4))),
                "post_filter", random.maybe(10, createQuery(1)));
        if (random.nextBoolean(35)) {
            addAggregations(search, 2);
        }
        features.forEach(feature -> feature.addOptions(search));
        return search;
    }

    /** Creates a query with at most {@code depth} levels of compound queries. */
    ObjectNode createQuery(int depth) {
        return depth > 0 && random.nextBoolean(55)
                ? runGenerator(feature -> feature.listCompoundQueries(() -> createQuery(depth - 1)))
                : runGenerator(SearchFeature::listLeafQueries);
    }

    private void addAggregations(ObjectNode parent, int depth) {
        for (int i = random.nextSkewedInt(3); i >= 0; i--) {
            boolean hasBuckets = random.nextBoolean(30 + 20 * depth);
            ObjectNode aggregation = hasBuckets
                    ? runGenerator(feature -> feature.listBucketAggregations(() -> createQuery(1)))
                    : runGenerator(SearchFeature::listMetricAggregations);
            if (hasBuckets && depth > 0 && random.nextBoolean(35)) {
                addAggregations(aggregation, depth - 1);
            }
            parent.withObjectProperty("aggs").set("aggregation" + i, aggregation);
        }
    }

    private ObjectNode runGenerator(Function<SearchFeature, List<Supplier<ObjectNode>>> generators) {
        return random.pickElement(
                        features.stream().map(generators).flatMap(List::stream).toList())
                .get();
    }

    /** Returns an optional value for a query's {@code boost}. */
    static Object createBoost(RandomJson random) {
        return random.maybe(15, random.pickOne(0, 0.5, 1, 2, 3.7));
    }

    static Object createMinimumShouldMatch(RandomJson random) {
        return random.maybe(20, random.pickOne(0, 1, 2, 3, "-1", "50%", "75%", "-25%", "100%", "2<-1", "1<50% 3<-1"));
    }
}
