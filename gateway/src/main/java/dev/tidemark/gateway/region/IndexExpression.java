package dev.tidemark.gateway.region;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Wildcards;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.http.RestRequest;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A comma-separated list of index names, aliases and wildcard patterns. After a pattern, an element that starts with a minus excludes.
 *
 * @param ignoresUnavailable whether a name that matches no index is skipped
 * @param allowsNoIndexes whether a pattern, or the whole expression, may match no index
 * @param expandsWildcards whether patterns match open indexes, which all indexes are
 */
public record IndexExpression(
        String text, boolean ignoresUnavailable, boolean allowsNoIndexes, boolean expandsWildcards) {
    private static final String ALL = "_all";
    private static final int MAX_ELEMENT_COUNT = 1_000;

    /** Parses the path variable {@code variableName}, without which the expression selects all indexes. */
    public static IndexExpression parseRequest(RestRequest request, String variableName) {
        String text = Objects.requireNonNullElse(request.findPathVariable(variableName), ALL);
        if (text.chars().filter(character -> character == ',').count() >= MAX_ELEMENT_COUNT) {
            throw ApiException.illegalArgument("an index list has at most " + MAX_ELEMENT_COUNT + " elements");
        }
        return new IndexExpression(
                text,
                request.getBoolean("ignore_unavailable", false),
                request.getBoolean("allow_no_indices", true),
                request.getParameter("expand_wildcards", IndexExpression::includesOpenIndexes, true));
    }

    private static boolean includesOpenIndexes(String stateList) {
        List<String> states = List.of(stateList.split(",", -1));
        if (!List.of("open", "closed", "hidden", "none", "all").containsAll(states)) {
            throw new IllegalArgumentException("expected a list of [open], [closed], [hidden], [none] and [all]");
        }
        return states.contains("open") || states.contains("all");
    }

    /** Returns each selected index once, sorted by name, or throws status 404. */
    public List<IndexMetadata> selectIndexes(Catalog catalog) {
        SortedMap<String, IndexMetadata> selected = new TreeMap<>();
        boolean followsPattern = false;
        for (String element : (text.equals(ALL) ? "*" : text).split(",", -1)) {
            if (followsPattern && element.startsWith("-")) {
                selected.values().removeAll(listMatches(catalog, element.substring(1)));
                continue;
            }
            boolean isPattern = element.contains("*");
            followsPattern |= isPattern;
            List<IndexMetadata> matches = isPattern && !expandsWildcards ? List.of() : listMatches(catalog, element);
            if (matches.isEmpty() && !(isPattern ? allowsNoIndexes : ignoresUnavailable)) {
                throw ApiException.indexNotFound(isPattern ? text : element);
            }
            matches.forEach(index -> selected.put(index.name(), index));
        }
        if (selected.isEmpty() && !allowsNoIndexes) {
            throw ApiException.indexNotFound(text);
        }
        return List.copyOf(selected.values());
    }

    private static List<IndexMetadata> listMatches(Catalog catalog, String pattern) {
        Wildcards.CompiledPattern compiled = Wildcards.compilePattern(pattern);
        return catalog.indexes().stream()
                .filter(index -> Stream.concat(Stream.of(index.name()), index.aliases().stream())
                        .anyMatch(compiled::matchesText))
                .toList();
    }
}
