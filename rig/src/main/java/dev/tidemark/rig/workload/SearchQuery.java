package dev.tidemark.rig.workload;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One search of a workload, with what a checker needs to judge its hits.
 *
 * @param repeated true if drawn from the pool, false if it never repeats
 * @param hitPredicate false for a listing that must not be a hit
 * @param otherMembers further members of the request as JSON, each with a leading comma
 * @param hasBrandFacet whether the response has an aggregation {@code brands} whose counts add up to the total
 */
public record SearchQuery(
        Kind kind,
        boolean repeated,
        String queryJson,
        Predicate<Listing> hitPredicate,
        HitSort sort,
        int from,
        String otherMembers,
        boolean hasBrandFacet) {
    public static final int HIT_COUNT = 24;

    public enum Workload {
        STANDARD,
        MARKETPLACE;

        public List<Kind> listKinds() {
            return Stream.of(Kind.values())
                    .filter(kind -> kind.workload == this)
                    .toList();
        }
    }

    /** The query classes, with their share of their workload's searches. */
    public enum Kind {
        TWO_WORDS_BY_SCORE(Workload.STANDARD, 45),
        WORD_BY_DATE(Workload.STANDARD, 20),
        CATEGORY_BY_DATE(Workload.STANDARD, 20),
        WORD_BY_PRICE(Workload.STANDARD, 10),
        BRAND_FACET(Workload.STANDARD, 5),
        TEXT_AND(Workload.MARKETPLACE, 25),
        TEXT_OR(Workload.MARKETPLACE, 15),
        FUNCTION_SCORE(Workload.MARKETPLACE, 15),
        TEXT_SORTED(Workload.MARKETPLACE, 10),
        GEO(Workload.MARKETPLACE, 10),
        BROWSE(Workload.MARKETPLACE, 15),
        FACETS(Workload.MARKETPLACE, 10);

        final Workload workload;
        final int percent;

        Kind(Workload workload, int percent) {
            this.workload = workload;
            this.percent = percent;
        }

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Both bounds are inclusive. */
    record Range(long min, long max) {
        boolean containsValue(long value) {
            return value >= min && value <= max;
        }
    }

    SearchQuery withQuery(Clause query, HitSort newSort) {
        return new SearchQuery(
                kind, repeated, query.json(), query.predicate(), newSort, from, otherMembers, hasBrandFacet);
    }

    public String toJson() {
        return "{\"size\":" + HIT_COUNT + (from > 0 ? ",\"from\":" + from : "") + ",\"query\":" + queryJson
                + sort.json() + otherMembers + "}";
    }
}
