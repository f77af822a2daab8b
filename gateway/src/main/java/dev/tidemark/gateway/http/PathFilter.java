package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Wildcards;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.filter.TokenFilter;

/** Includes or excludes the JSON properties that match {@code filter_path} patterns. Immutable. */
final class PathFilter extends TokenFilter {
    /** Each property of the response can be compared with every segment. */
    private static final int MAX_SEGMENT_COUNT = 1024;

    /** One segment of a pattern, with those after it. It is compared by identity, so that a lookup takes constant time. */
    private static final class Segment {
        final Wildcards.CompiledPattern pattern;
        final boolean matchesAnyDepth;
        final @Nullable Segment next;

        Segment(String text, @Nullable Segment next) {
            pattern = Wildcards.compilePattern(text.replace("\\.", "."));
            matchesAnyDepth = text.equals("**");
            this.next = next;
        }
    }

    /** The segments that remain to be matched below the current property. */
    private final Set<Segment> patterns;

    private final boolean inclusive;

    private PathFilter(Set<Segment> patterns, boolean inclusive) {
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
            Set<Segment> patterns = new LinkedHashSet<>();
            for (String pattern : filterPath.split("\\s*,\\s*", -1)) {
                if (!pattern.isEmpty() && pattern.startsWith("-") != inclusive) {
                    patterns.add(parseSegments(pattern.substring(inclusive ? 0 : 1)));
                }
            }
            if (!patterns.isEmpty()) {
                filters.add(new PathFilter(patterns, inclusive));
            }
        }
        return filters;
    }

    private static Segment parseSegments(String pattern) {
        String[] texts = pattern.split("(?<!\\\\)\\.", -1);
        Segment first = new Segment(texts[texts.length - 1], null);
        for (int i = texts.length - 2; i >= 0; i--) {
            if (!(first.matchesAnyDepth && texts[i].equals("**"))) {
                first = new Segment(texts[i], first);
            }
        }
        return first;
    }

    @Override
    public @Nullable TokenFilter includeProperty(String name) {
        Set<Segment> remaining = new LinkedHashSet<>();
        for (Segment first : patterns) {
            Segment segment = first;
            if (first.matchesAnyDepth && first.next != null) {
                remaining.add(first);
                segment = first.next;
            }
            if (segment.pattern.matchesText(name)) {
                if (segment.next == null) {
                    return inclusive ? INCLUDE_ALL : null;
                }
                remaining.add(segment.next);
            }
        }
        if (remaining.isEmpty()) {
            return inclusive ? null : INCLUDE_ALL;
        }
        return new PathFilter(remaining, inclusive);
    }

    @Override
    protected boolean _includeScalar() {
        return !inclusive;
    }
}
