package dev.tidemark.gateway.changes;

import dev.tidemark.core.Checksums;
import dev.tidemark.core.Json;
import dev.tidemark.query.SourceFilter;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The fields of an index that a region shows at one position. Immutable.
 *
 * @param restrictions each excluded pattern and each list of included patterns, in a form that ignores their order and their filter
 * @param fingerprint a checksum of {@code restrictions}; never {@link #UNKNOWN_FINGERPRINT}
 */
record SourceVisibility(List<SourceFilter> filters, SortedSet<String> restrictions, long fingerprint) {
    static final long UNKNOWN_FINGERPRINT = 0;
    static final SourceVisibility ALL = fromFilters(List.of());

    static SourceVisibility fromFilters(List<SourceFilter> filters) {
        SortedSet<String> restrictions = new TreeSet<>();
        for (SourceFilter filter : filters) {
            filter.excludes().forEach(pattern -> restrictions.add("-" + pattern));
            if (!filter.includes().isEmpty()) {
                restrictions.add("+" + Json.MAPPER.writeValueAsString(new TreeSet<>(filter.includes())));
            }
        }
        byte[] bytes = Json.MAPPER.writeValueAsBytes(restrictions);
        return new SourceVisibility(filters, restrictions, 1L << 32 | Checksums.computeCrc32c(bytes, 0, bytes.length));
    }

    /** Returns true only if every field that {@code other} hides is hidden here too. */
    boolean hidesAllOf(SourceVisibility other) {
        return restrictions.containsAll(other.restrictions);
    }
}
