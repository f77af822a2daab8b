package dev.tidemark.query.dsl;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.graph.GraphTokenStreamFiniteStrings;

/**
 * Converts a token graph to phrases that together match its paths. The graph is split into sections where all paths meet. Tokens at the
 * same position of a section stay alternatives within one phrase, so only synonyms of several words multiply the phrases.
 */
final class PhraseGraph {
    private PhraseGraph() {}

    /** With {@code hasRemovedTokens}, an empty term is a gap, as in a {@link RestoredGraph}. */
    static List<Phrase> listPhrases(TokenStream tokens, boolean hasRemovedTokens) throws IOException {
        tokens.reset();
        GraphTokenStreamFiniteStrings graph = new GraphTokenStreamFiniteStrings(tokens);
        int[] boundaries = graph.articulationPoints();
        List<Phrase> phrases = List.of(new Phrase(List.of(), List.of()));
        for (int i = 0; i <= boundaries.length; i++) {
            List<Phrase> suffixes = readSection(
                    graph.getFiniteStrings(i == 0 ? 0 : boundaries[i - 1], i == boundaries.length ? -1 : boundaries[i]),
                    i == 0);
            // Each term of a span query is a clause.
            checkClauseCount(countTerms(phrases) * suffixes.size() + countTerms(suffixes) * phrases.size());
            phrases = phrases.stream()
                    .flatMap(prefix -> suffixes.stream().map(suffix -> concatenatePhrases(prefix, suffix)))
                    .toList();
        }
        return hasRemovedTokens
                ? phrases.stream()
                        .map(PhraseGraph::removeEmptyTerms)
                        .filter(phrase -> !phrase.terms().isEmpty())
                        .distinct()
                        .toList()
                : phrases;
    }

    private static Phrase removeEmptyTerms(Phrase phrase) {
        List<Integer> indexes = listIndexesOfTerms(phrase);
        return new Phrase(
                indexes.stream().map(phrase.terms()::get).toList(),
                indexes.stream().map(phrase.positions()::get).toList());
    }

    private static List<Integer> listIndexesOfTerms(Phrase phrase) {
        return IntStream.range(0, phrase.terms().size())
                .filter(index -> phrase.terms().get(index).getFirst().length > 0)
                .boxed()
                .toList();
    }

    private static List<Phrase> readSection(Iterator<TokenStream> paths, boolean isFirst) throws IOException {
        Map<List<List<Integer>>, List<Phrase>> pathsByPositions = new LinkedHashMap<>();
        for (int pathCount = 1; paths.hasNext(); pathCount++) {
            checkClauseCount(pathCount);
            Phrase path = readPath(paths.next());
            pathsByPositions
                    .computeIfAbsent(List.of(path.positions(), listIndexesOfTerms(path)), _ -> new ArrayList<>())
                    .add(path);
        }
        return pathsByPositions.values().stream()
                .flatMap(group -> mergePaths(group, isFirst).stream())
                .toList();
    }

    private static Phrase readPath(TokenStream path) throws IOException {
        TermToBytesRefAttribute term = path.getAttribute(TermToBytesRefAttribute.class);
        PositionIncrementAttribute increment = path.getAttribute(PositionIncrementAttribute.class);
        Phrase phrase = new Phrase(new ArrayList<>(), new ArrayList<>());
        for (int position = -1; path.incrementToken(); ) {
            position += increment.getPositionIncrement();
            phrase.terms().add(List.of(BytesRef.deepCopyOf(term.getBytesRef())));
            phrase.positions().add(position);
        }
        return phrase;
    }

    /**
     * Returns one phrase for {@code paths} if they are all the combinations of their terms. As in OpenSearch, each matching path of the first
     * section adds to the frequency, which merging preserves only for a single position.
     */
    private static List<Phrase> mergePaths(List<Phrase> paths, boolean isFirstSection) {
        List<Integer> positions = paths.getFirst().positions();
        if (positions.size() == 1) {
            return List.of(new Phrase(List.of(streamTerms(paths, 0).toList()), positions));
        }
        List<List<BytesRef>> terms = IntStream.range(0, positions.size())
                .mapToObj(i -> streamTerms(paths, i).distinct().toList())
                .toList();
        double combinationCount = terms.stream().mapToDouble(List::size).reduce(1, (product, size) -> product * size);
        return !isFirstSection
                        && combinationCount
                                == (double) paths.stream().distinct().count()
                ? List.of(new Phrase(terms, positions))
                : paths;
    }

    private static Stream<BytesRef> streamTerms(List<Phrase> paths, int termIndex) {
        return paths.stream().map(path -> path.terms().get(termIndex).getFirst());
    }

    private static Phrase concatenatePhrases(Phrase prefix, Phrase suffix) {
        int offset = prefix.positions().isEmpty() ? 0 : prefix.positions().getLast() + 1;
        return new Phrase(
                Stream.concat(prefix.terms().stream(), suffix.terms().stream()).toList(),
                Stream.concat(
                                prefix.positions().stream(),
                                suffix.positions().stream().map(position -> offset + position))
                        .toList());
    }

    private static long countTerms(List<Phrase> phrases) {
        return phrases.stream().mapToLong(Phrase::countTerms).sum();
    }

    private static void checkClauseCount(long count) {
        if (count > IndexSearcher.getMaxClauseCount()) {
            throw new IndexSearcher.TooManyClauses();
        }
    }
}
