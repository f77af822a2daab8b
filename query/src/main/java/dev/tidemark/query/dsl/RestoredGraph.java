package dev.tidemark.query.dsl;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.jspecify.annotations.Nullable;

/**
 * A token graph in which an empty term replaces each token that a filter has removed from a branching section. Without the first or last
 * token of a branch, as in the synonym "the wardrobe", Lucene would lose that branch, or join it to another.
 */
final class RestoredGraph extends TokenStream {
    private record Edge(int start, int end) {}

    record Token(Edge edge, String term) {}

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
        List<Token> result = new ArrayList<>();
        source.reset();
        for (int position = -1; source.incrementToken(); ) {
            position += sourceIncrement.getPositionIncrement();
            result.add(
                    new Token(new Edge(position, position + sourceLength.getPositionLength()), sourceTerm.toString()));
        }
        source.end();
        return result;
    }

    /** Returns null if no branch has lost its first or last token, or if a later filter has changed the positions of {@code complete}. */
    static @Nullable RestoredGraph restoreGraph(List<Token> complete, List<Token> remaining) {
        Map<Edge, Boolean> isRemainingByEdge = new HashMap<>();
        complete.forEach(token -> isRemainingByEdge.put(token.edge(), false));
        for (Token token : remaining) {
            if (isRemainingByEdge.replace(token.edge(), true) == null) {
                return null;
            }
        }
        List<Token> restored = new ArrayList<>(remaining);
        boolean hasLostBranch = false;
        for (int first = 0, next; first < complete.size(); first = next) {
            int start = complete.get(first).edge().start();
            int end = start + 1;
            for (next = first;
                    next < complete.size() && complete.get(next).edge().start() < end;
                    next++) {
                end = Math.max(end, complete.get(next).edge().end());
            }
            for (Token token : complete.subList(first, end - start > 1 ? next : first)) {
                Edge edge = token.edge();
                if (isRemainingByEdge.replace(edge, false, true)) {
                    restored.add(new Token(edge, ""));
                    hasLostBranch |= edge.start() == start || edge.end() == end;
                }
            }
        }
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
