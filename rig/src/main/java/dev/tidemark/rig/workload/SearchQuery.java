package dev.tidemark.rig.workload;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One search of the workload. Words and categories contain no character that JSON escapes.
 *
 * @param repeated true if drawn from the pool, false if it never repeats
 */
public record SearchQuery(
        Kind kind,
        boolean repeated,
        List<String> titleWords,
        @Nullable String category,
        @Nullable Range prices,
        @Nullable Range createdMillis) {
    public static final int HIT_COUNT = 24;

    /** The query classes, with their share of all searches. */
    public enum Kind {
        TWO_WORDS_BY_SCORE(45),
        WORD_BY_DATE(20),
        CATEGORY_BY_DATE(20),
        WORD_BY_PRICE(10),
        BRAND_FACET(5);

        final int percent;

        Kind(int percent) {
            this.percent = percent;
        }

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Both bounds are inclusive. */
    public record Range(long min, long max) {
        boolean containsValue(long value) {
            return value >= min && value <= max;
        }
    }

    public String toJson() {
        List<String> filters = new ArrayList<>();
        if (category != null) {
            filters.add("{\"term\":{\"category\":\"" + category + "\"}}");
        }
        if (prices != null) {
            filters.add("{\"range\":{\"price\":{\"gte\":" + prices.min() + ",\"lte\":" + prices.max() + "}}}");
        }
        if (createdMillis != null) {
            filters.add("{\"range\":{\"created\":{\"gte\":\"" + Instant.ofEpochMilli(createdMillis.min())
                    + "\",\"lte\":\"" + Instant.ofEpochMilli(createdMillis.max()) + "\"}}}");
        }
        String match = titleWords.isEmpty()
                ? ""
                : "{\"match\":{\"title\":{\"query\":\"" + String.join(" ", titleWords) + "\",\"operator\":\"and\"}}}";
        String suffix = switch (kind) {
            case TWO_WORDS_BY_SCORE -> "";
            case WORD_BY_DATE, CATEGORY_BY_DATE -> ",\"sort\":[{\"created\":\"desc\"}]";
            case WORD_BY_PRICE -> ",\"sort\":[{\"price\":\"asc\"}]";
            case BRAND_FACET -> ",\"aggs\":{\"brands\":{\"terms\":{\"field\":\"brand\"}}}";
        };
        return "{\"size\":" + HIT_COUNT + ",\"query\":{\"bool\":{\"must\":[" + match + "],\"filter\":["
                + String.join(",", filters) + "]}}" + suffix + "}";
    }

    public boolean matchesListing(Listing listing) {
        return Arrays.asList(listing.title().split(" ", -1)).containsAll(titleWords)
                && (category == null || category.equals(listing.category()))
                && (prices == null || prices.containsValue(listing.price()))
                && (createdMillis == null || createdMillis.containsValue(getCreatedMillis(listing)));
    }

    /** Returns a value that must not decrease from one hit to the next. */
    public double getSortKey(Listing listing, double score) {
        return switch (kind) {
            case TWO_WORDS_BY_SCORE, BRAND_FACET -> -score;
            case WORD_BY_DATE, CATEGORY_BY_DATE -> (double) -getCreatedMillis(listing);
            case WORD_BY_PRICE -> listing.price();
        };
    }

    private static long getCreatedMillis(Listing listing) {
        return Instant.parse(listing.created()).toEpochMilli();
    }
}
