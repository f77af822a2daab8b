package dev.tidemark.query.dsl;

import dev.tidemark.query.dsl.GraphSection.OriginalTokens;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.jspecify.annotations.Nullable;

/**
 * A token graph in which an empty term replaces each token that a filter has removed from a branching section. Without the first or last
 * token of a branch, as in the synonym "the wardrobe", Lucene would lose that branch, or join it to another.
 */
final class RestoredGraph extends TokenStream {
    record Edge(int start, int end) {}

    record Token(Edge edge, String term, int startOffset, int endOffset, boolean isSynonym) {
        /** Returns this token in a graph that lacks {@code sortedNodes}, none of which it touches. */
        private Token withoutNodes(List<Integer> sortedNodes) {
            Edge renumbered = new Edge(
                    edge.start() + Collections.binarySearch(sortedNodes, edge.start()) + 1,
                    edge.end() + Collections.binarySearch(sortedNodes, edge.end()) + 1);
            return new Token(renumbered, term, startOffset, endOffset, isSynonym);
        }
    }

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
    private final PositionLengthAttribute length = addAttribute(PositionLengthAttribute.class);
    private final List<Token> tokens;
    private int nextIndex;

    private RestoredGraph(List<Token> tokens) {
        this.tokens = tokens;
    }

    static List<Token> readTokens(TokenStream source) throws IOException {
        CharTermAttribute sourceTerm = source.addAttribute(CharTermAttribute.class);
        PositionIncrementAttribute sourceIncrement = source.addAttribute(PositionIncrementAttribute.class);
        PositionLengthAttribute sourceLength = source.addAttribute(PositionLengthAttribute.class);
        OffsetAttribute sourceOffsets = source.addAttribute(OffsetAttribute.class);
        TypeAttribute sourceType = source.addAttribute(TypeAttribute.class);
        List<Token> result = new ArrayList<>();
        source.reset();
        for (int position = -1; source.incrementToken(); ) {
            position += sourceIncrement.getPositionIncrement();
            result.add(new Token(
                    new Edge(position, position + sourceLength.getPositionLength()),
                    sourceTerm.toString(),
                    sourceOffsets.startOffset(),
                    sourceOffsets.endOffset(),
                    sourceType.type().equals(SynonymGraphFilter.TYPE_SYNONYM)));
        }
        source.end();
        return result;
    }

    static RestoredGraph ofTokens(List<Token> tokens) {
        return new RestoredGraph(tokens);
    }

    /** Returns whether each of {@code remaining} has an edge of {@code sections}, so that no later filter has changed the positions. */
    static boolean hasSamePositions(List<GraphSection> sections, List<Token> remaining) {
        Set<Edge> edges = new HashSet<>();
        sections.forEach(section -> section.tokens().forEach(token -> edges.add(token.edge())));
        return remaining.stream().map(Token::edge).allMatch(edges::contains);
    }

    /**
     * Returns null if no branch has lost its first or last token. A path of only removed tokens matches any text. It stays only where
     * the text's own words are removed, because a synonym that is a stop word must not make another word optional.
     */
    static @Nullable RestoredGraph restoreGraph(
            List<GraphSection> sections, List<Token> remaining, OriginalTokens originals, Set<Edge> stopWordEdges) {
        Set<Edge> remainingEdges = remaining.stream().map(Token::edge).collect(Collectors.toSet());
        List<Token> restored = new ArrayList<>(remaining);
        Set<Integer> droppedNodes = new TreeSet<>();
        boolean hasLostBranch = false;
        for (GraphSection section : sections) {
            if (!section.hasBranches()) {
                continue;
            }
            Edge span = section.span();
            Set<Edge> removedEdges = section.tokens().stream()
                    .map(Token::edge)
                    .filter(edge -> !remainingEdges.contains(edge))
                    .collect(Collectors.toCollection(LinkedHashSet::new));
            if (stopWordEdges.contains(span)) {
                // A synonym of one word shares its edge with the removed token.
                removedEdges.add(span);
            }
            hasLostBranch |=
                    removedEdges.stream().anyMatch(edge -> edge.start() == span.start() || edge.end() == span.end());
            if (section.hasSynonyms() && section.keepsOriginalWord(originals)) {
                for (Edge edge : section.listEdgesOfRemovedPaths(remainingEdges)) {
                    removedEdges.remove(edge);
                    droppedNodes.add(edge.start());
                }
                droppedNodes.remove(span.start());
            }
            removedEdges.forEach(edge -> restored.add(new Token(edge, "", 0, 0, false)));
        }
        List<Integer> sortedNodes = List.copyOf(droppedNodes);
        restored.replaceAll(token -> token.withoutNodes(sortedNodes));
        restored.sort(Comparator.comparingInt(token -> token.edge().start()));
        return hasLostBranch ? new RestoredGraph(restored) : null;
    }

    @Override
    public void reset() throws IOException {
        super.reset();
        nextIndex = 0;
    }

    @Override
    public boolean incrementToken() {
        if (nextIndex == tokens.size()) {
            return false;
        }
        clearAttributes();
        Token token = tokens.get(nextIndex);
        term.append(token.term());
        increment.setPositionIncrement(token.edge().start()
                - (nextIndex == 0 ? -1 : tokens.get(nextIndex - 1).edge().start()));
        length.setPositionLength(token.edge().end() - token.edge().start());
        nextIndex++;
        return true;
    }
}
