package dev.tidemark.mapping;

import dev.tidemark.core.Wildcards;
import dev.tidemark.core.Wildcards.CompiledPattern;
import java.util.List;
import java.util.stream.Stream;

/** The patterns of a mapping's {@code _source}, compiled once, because every update matches its paths against them. Immutable. */
final class HiddenPaths {
    private final List<CompiledPattern> includes;
    private final List<CompiledPattern> excludes;

    HiddenPaths(List<String> includes, List<String> excludes) {
        this.includes = compilePatterns(includes);
        this.excludes = compilePatterns(excludes);
    }

    /** Returns whether the filter omits a scalar at {@code path}. */
    boolean containsPath(String path) {
        return matchesPath(excludes, path) || !(includes.isEmpty() || matchesPath(includes, path));
    }

    /** A pattern selects the descendants of its matches too. */
    private static List<CompiledPattern> compilePatterns(List<String> patterns) {
        return patterns.stream()
                .flatMap(pattern -> Stream.of(pattern, pattern + ".*"))
                .map(Wildcards::compilePattern)
                .toList();
    }

    private static boolean matchesPath(List<CompiledPattern> patterns, String path) {
        return patterns.stream().anyMatch(pattern -> pattern.matchesText(path));
    }
}
