package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Wildcards;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.filter.TokenFilter;

/** Includes or excludes the JSON properties that match {@code filter_path} patterns. Immutable. */
final class PathFilter extends TokenFilter {
    /** Each property of the response can be compared with every segment. */
    private static final int MAX_SEGMENT_COUNT = 1024;

    /** The segments of each pattern that remain to be matched below the current property. */
    private final Set<List<String>> patterns;

    private final boolean inclusive;

    PathFilter(Set<List<String>> patterns, boolean inclusive) {
        this.patterns = patterns;
        this.inclusive = inclusive;
    }

    /** Returns the filters of a {@code filter_path} value, in the order in which they apply. */
    static List<PathFilter> parseFilters(String filterPath) {
        if (filterPath
                        .chars()
                        .filter(character -> character == ',' || character == '.')
                        .count()
                >= MAX_SEGMENT_COUNT) {
            throw ApiException.illegalArgument("[filter_path] has more than " + MAX_SEGMENT_COUNT + " path segments");
        }
        List<PathFilter> filters = new ArrayList<>();
        for (boolean inclusive : new boolean[] {false, true}) {
            Set<List<String>> patterns = new LinkedHashSet<>();
            for (String pattern : filterPath.split("\\s*,\\s*", -1)) {
                if (!pattern.isEmpty() && pattern.startsWith("-") != inclusive) {
                    patterns.add(Stream.of(pattern.substring(inclusive ? 0 : 1).split("(?<!\\\\)\\.", -1))
                            .map(segment -> segment.replace("\\.", "."))
                            .toList());
                }
            }
            if (!patterns.isEmpty()) {
                filters.add(new PathFilter(patterns, inclusive));
            }
        }
        return filters;
    }

    @Override
    public @Nullable TokenFilter includeProperty(String name) {
        Set<List<String>> remaining = new LinkedHashSet<>();
        for (List<String> pattern : patterns) {
            int position = 0;
            while (position < pattern.size() - 1 && pattern.get(position).equals("**")) {
                remaining.add(pattern.subList(position++, pattern.size()));
            }
            if (Wildcards.matchesWildcard(pattern.get(position), name)) {
                remaining.add(pattern.subList(position + 1, pattern.size()));
            }
        }
        if (remaining.contains(List.<String>of())) {
            return inclusive ? INCLUDE_ALL : null;
        }
        if (remaining.isEmpty()) {
            return inclusive ? null : INCLUDE_ALL;
        }
        return new PathFilter(remaining, inclusive);
    }

    @Override
    public boolean includeEmptyArray(boolean contentsFiltered) {
        return !inclusive && !contentsFiltered;
    }

    @Override
    public boolean includeEmptyObject(boolean contentsFiltered) {
        return !inclusive && !contentsFiltered;
    }

    @Override
    protected boolean _includeScalar() {
        return !inclusive;
    }
}
