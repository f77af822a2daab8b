package dev.tidemark.query.dsl;

import dev.tidemark.query.dsl.RestoredGraph.Edge;
import dev.tidemark.query.dsl.RestoredGraph.Token;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The tokens of a graph between two nodes at which all paths meet, before any token is removed. */
record GraphSection(Edge span, List<Token> tokens) {
    /** The tokens of a text without synonyms. */
    static final class OriginalTokens {
        private final Set<Map.Entry<Integer, String>> offsetsAndTerms = new HashSet<>();
        private final BitSet remainingCharacters = new BitSet();

        /** Takes the tokens before and after a filter has removed some. */
        OriginalTokens(List<Token> complete, List<Token> remaining) {
            complete.forEach(token -> offsetsAndTerms.add(Map.entry(token.startOffset(), token.term())));
            remaining.forEach(token -> remainingCharacters.set(token.startOffset(), token.endOffset()));
        }
    }

    static List<GraphSection> splitGraph(List<Token> graph) {
        List<GraphSection> sections = new ArrayList<>();
        for (int first = 0, next; first < graph.size(); first = next) {
            int start = graph.get(first).edge().start();
            int end = start + 1;
            for (next = first; next < graph.size() && graph.get(next).edge().start() < end; next++) {
                end = Math.max(end, graph.get(next).edge().end());
            }
            sections.add(new GraphSection(new Edge(start, end), graph.subList(first, next)));
        }
        return sections;
    }

    boolean hasBranches() {
        return span.end() - span.start() > 1;
    }

    boolean hasSynonyms() {
        return tokens.stream().anyMatch(Token::isSynonym);
    }

    int getStartOffset() {
        return tokens.stream().mapToInt(Token::startOffset).min().orElseThrow();
    }

    int getEndOffset() {
        return tokens.stream().mapToInt(Token::endOffset).max().orElseThrow();
    }

    /** Returns whether this section has no word of the text, but only the rest of synonyms that the filter {@code synonym} began earlier. */
    boolean continuesSynonymsOf(GraphSection previous) {
        return tokens.stream().allMatch(Token::isSynonym) && getStartOffset() < previous.getEndOffset();
    }

    /** Returns whether a word of the text itself survives the removal in this section. */
    boolean keepsOriginalWord(OriginalTokens originals) {
        return tokens.stream()
                .anyMatch(token -> !originals
                        .remainingCharacters
                        .get(token.startOffset(), token.endOffset())
                        .isEmpty());
    }

    /** Returns whether the text has only removed words here, of which one is a whole path beside its synonyms. */
    boolean isStopWordWithSynonyms(OriginalTokens originals) {
        return hasSynonyms()
                && !keepsOriginalWord(originals)
                && tokens.stream()
                        .anyMatch(token -> token.edge().equals(span)
                                && originals.offsetsAndTerms.contains(Map.entry(token.startOffset(), token.term())));
    }

    /** Returns the edges of the paths that have none of {@code remainingEdges}, and share no inner node with another path. */
    List<Edge> listEdgesOfRemovedPaths(Set<Edge> remainingEdges) {
        List<Edge> edges = tokens.stream().map(Token::edge).distinct().toList();
        List<Edge> result = new ArrayList<>();
        for (Edge first : edges) {
            List<Edge> path = new ArrayList<>(List.of(first));
            while (first.start() == span.start() && !remainingEdges.contains(path.getLast())) {
                int node = path.getLast().end();
                if (node == span.end()) {
                    result.addAll(path);
                    break;
                }
                List<Edge> adjacent = edges.stream()
                        .filter(edge -> edge.start() == node || edge.end() == node)
                        .toList();
                if (adjacent.size() != 2 || adjacent.getLast().start() != node) {
                    break;
                }
                path.add(adjacent.getLast());
            }
        }
        return result;
    }
}
