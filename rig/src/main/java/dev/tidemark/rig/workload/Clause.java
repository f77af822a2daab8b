package dev.tidemark.rig.workload;

import dev.tidemark.rig.workload.SearchQuery.Range;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A query clause as JSON, and the listings that it matches. Values contain no character that JSON escapes. */
record Clause(String json, Predicate<Listing> predicate) {
    /** Exceeds the error of a coordinate's encoding and of the haversine formula. */
    static final double DISTANCE_TOLERANCE_METERS = 1;

    static Clause createCategory(String category) {
        return new Clause(
                "{\"term\":{\"category\":\"" + category + "\"}}",
                listing -> listing.category().equals(category));
    }

    static Clause createTerms(String field, List<String> values, Function<Listing, String> getter) {
        return new Clause(
                "{\"terms\":{\"" + field + "\":[\"" + String.join("\",\"", values) + "\"]}}",
                listing -> values.contains(getter.apply(listing)));
    }

    static Clause createPriceRange(Range prices) {
        return new Clause(
                "{\"range\":{\"price\":{\"gte\":" + prices.min() + ",\"lte\":" + prices.max() + "}}}",
                listing -> prices.containsValue(listing.price()));
    }

    static Clause createMinViews(int minViews) {
        return new Clause(
                "{\"range\":{\"views\":{\"gte\":" + minViews + "}}}", listing -> listing.countViews() >= minViews);
    }

    static Clause createDateRange(Range createdMillis) {
        return new Clause(
                "{\"range\":{\"created\":{\"gte\":\"" + Instant.ofEpochMilli(createdMillis.min()) + "\",\"lte\":\""
                        + Instant.ofEpochMilli(createdMillis.max()) + "\"}}}",
                listing -> createdMillis.containsValue(listing.parseCreatedMillis()));
    }

    static Clause createDistance(Listing.Location center, int radiusKm) {
        return new Clause(
                "{\"geo_distance\":{\"distance\":\"" + radiusKm + "km\",\"location\":" + center.toJson() + "}}",
                listing -> center.computeDistanceMeters(listing.location())
                        <= radiusKm * 1000.0 + DISTANCE_TOLERANCE_METERS);
    }

    static Clause createTitleMatch(List<String> words) {
        return new Clause(
                "{\"match\":{\"title\":{\"query\":\"" + String.join(" ", words) + "\",\"operator\":\"and\"}}}",
                listing -> Arrays.asList(listing.title().split(" ", -1)).containsAll(words));
    }

    /** Returns a {@code multi_match} with the members {@code options}, which make it require {@code requiredCount} words. */
    static Clause createText(List<String> words, boolean crossFields, String options, int requiredCount) {
        Predicate<String> matchesText = text -> words.stream()
                        .filter(Arrays.asList(text.split(" ", -1))::contains)
                        .count()
                >= requiredCount;
        return new Clause(
                "{\"multi_match\":{\"query\":\"" + String.join(" ", words)
                        + "\",\"fields\":[\"title^3\",\"description\"],\"type\":\""
                        + (crossFields ? "cross_fields" : "best_fields") + "\"" + options + "}}",
                listing -> crossFields
                        ? matchesText.test(listing.title() + " " + listing.description())
                        : matchesText.test(listing.title()) || matchesText.test(listing.description()));
    }

    static Clause createBool(List<Clause> must, List<Clause> filter, List<Clause> mustNot) {
        return new Clause(
                "{\"bool\":{\"must\":" + formatArray(must) + ",\"filter\":" + formatArray(filter)
                        + (mustNot.isEmpty() ? "" : ",\"must_not\":" + formatArray(mustNot)) + "}}",
                listing -> must.stream().allMatch(clause -> clause.predicate.test(listing))
                        && filter.stream().allMatch(clause -> clause.predicate.test(listing))
                        && mustNot.stream().noneMatch(clause -> clause.predicate.test(listing)));
    }

    private static String formatArray(List<Clause> clauses) {
        return clauses.stream().map(Clause::json).collect(Collectors.joining(",", "[", "]"));
    }
}
