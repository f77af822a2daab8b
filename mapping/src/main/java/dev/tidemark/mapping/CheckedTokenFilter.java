package dev.tidemark.mapping;

import java.io.IOException;
import java.util.function.Consumer;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Passes each token on unchanged once a check has accepted its term. */
final class CheckedTokenFilter extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final Consumer<CharSequence> check;

    CheckedTokenFilter(TokenStream input, Consumer<CharSequence> check) {
        super(input);
        this.check = check;
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) {
            return false;
        }
        check.accept(term);
        return true;
    }
}
