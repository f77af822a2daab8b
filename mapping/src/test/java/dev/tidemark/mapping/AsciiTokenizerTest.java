package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

/** The oracle is Lucene's {@link StandardAnalyzer}. */
class AsciiTokenizerTest {
    /** One character of each word boundary class, and the bases of keycap emoji. */
    private static final String CLASS_SAMPLES = "Z7_:,.'\" #";

    private final Analyzer analyzer = new StandardAnalyzer();

    @Test
    void everySequenceOfUpToFiveClassesHasTheTermsOfLucene() throws IOException {
        compareExtensions("", 5);
    }

    @Test
    void everyCharacterBetweenAnyTwoClassesHasTheTermsOfLucene() throws IOException {
        for (char character = 0; character < 128; character++) {
            for (int index = 0; index < CLASS_SAMPLES.length(); index++) {
                compareExtensions("" + CLASS_SAMPLES.charAt(index) + character, 1);
            }
        }
    }

    @Test
    void randomTextHasTheTermsOfLuceneUnlessItIsDeclined() throws IOException {
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int round = 0; round < 3000; round++) {
            String alphabet = List.of(CLASS_SAMPLES, "ab_", "a1._", "aB1.\uDC00", "a1\uD800")
                    .get(round % 5);
            StringBuilder text = new StringBuilder();
            for (int wordCount = random.nextInt(6); wordCount > 0; wordCount--) {
                random.ints(random.nextInt(300), 0, alphabet.length())
                        .forEach(index -> text.append(alphabet.charAt(index)));
                text.append(' ');
            }
            if (AsciiTokenizer.tryCreate(text.toString()) != null) {
                compareExtensions(text.toString(), 0);
                acceptedCount++;
            }
        }
        assertThat(acceptedCount).isBetween(1500, 2900);
    }

    @Test
    void otherScriptsAreDeclined() {
        assertThat(AsciiTokenizer.tryCreate("size Größe")).isNull();
        assertThat(AsciiTokenizer.tryCreate("a\uD83D\uDE00")).isNull();
    }

    private void compareExtensions(String text, int extensionLength) throws IOException {
        AsciiTokenizer tokenizer = AsciiTokenizer.tryCreate(text);
        assertThat(tokenizer).isNotNull();
        List<String> terms = new ArrayList<>();
        for (BytesRef term = tokenizer.readTerm(); term != null; term = tokenizer.readTerm()) {
            terms.add(term.utf8ToString());
        }
        assertThat(terms).as("the terms of [%s]", text).isEqualTo(analyzeText(text));
        for (int index = 0; extensionLength > 0 && index < CLASS_SAMPLES.length(); index++) {
            compareExtensions(text + CLASS_SAMPLES.charAt(index), extensionLength - 1);
        }
    }

    /** Marks a term that does not follow the previous one directly, so that it differs. */
    private List<String> analyzeText(String text) throws IOException {
        List<String> terms = new ArrayList<>();
        try (TokenStream tokens = analyzer.tokenStream("field", text)) {
            CharTermAttribute term = tokens.getAttribute(CharTermAttribute.class);
            PositionIncrementAttribute increment = tokens.getAttribute(PositionIncrementAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                terms.add((increment.getPositionIncrement() == 1 ? "" : "gap before ") + term);
            }
            tokens.end();
        }
        return terms;
    }
}
