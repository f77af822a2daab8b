package dev.tidemark.mapping;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Drops each token that has occurred before in the text, together with its position. Lucene has no such filter. */
final class UniqueTokenFilter extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private Set<String> seenTerms = new HashSet<>();

    UniqueTokenFilter(TokenStream tokens) {
        super(tokens);
    }

    @Override
    public boolean incrementToken() throws IOException {
        while (input.incrementToken()) {
            if (seenTerms.add(term.toString())) {
                return true;
            }
        }
        return false;
    }

    /** A cleared set would keep the table of the longest text, in each thread. */
    @Override
    public void close() throws IOException {
        super.close();
        seenTerms = new HashSet<>();
    }
}
