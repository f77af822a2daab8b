package dev.tidemark.mapping;

import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.Transliterator;
import com.ibm.icu.text.UnicodeSet;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.AnalysisChain.Filter;
import dev.tidemark.mapping.AnalysisComponents.Source;
import java.io.Reader;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2CharFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2Filter;
import org.apache.lucene.analysis.icu.ICUTransformFilter;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;
import org.jspecify.annotations.Nullable;

/** The components of Lucene's ICU module, under the names of OpenSearch's plugin. See journal/icu-analysis.md. */
final class IcuComponents {
    /** NFKC turns the 3 bytes of U+FDFA into 18 characters. */
    private static final int NORMALIZATION_GROWTH = 6;

    private static final int TOKENIZER_WEIGHT = 128;
    private static final int TRANSFORM_WEIGHT = 512;

    /** The transform from Han to Latin tests its rules one by one. */
    private static final int TRANSFORM_STEPS_PER_IDEOGRAPH = 32_768;

    /** Resolving a property of a set scans Unicode's tables. That, or the creation of a transform, takes up to about a millisecond. */
    private static final int STEPS_PER_LOOKUP = 125_000;

    /** Matches the start of a property or a character name in a set, and the separator of transforms. */
    private static final Pattern LOOKUP = Pattern.compile("\\\\[pPN]|\\[:|;");

    /** Matches the end of a range of strings, such as <code>{aa}-{zz}</code>. ICU skips white space, some of which is not ASCII. */
    private static final Pattern STRING_RANGE = Pattern.compile("-\\P{Graph}*\\{");

    /** Home counts no steps for a short document, so only this bounds its quadratic work. Home analyzes any text that could exceed it. */
    private static final int MAX_TERM_MARK_RUN_LENGTH = 1024;

    /** The weight of a token filter covers the reordering of a term of up to this length. */
    private static final int MAX_UNCHECKED_TERM_LENGTH = 32;

    /** The work of the character filter can be quadratic, so a text of this many characters can exhaust its budget. */
    private static final int CHARACTER_FILTER_WEIGHT = (int) Math.sqrt(AnalysisBudget.MAX_STEP_COUNT);

    private static final int MAX_TRANSFORM_COUNT = 8;
    private static final int MAX_PARAMETER_LENGTH = 1000;

    /** These spell out each character, so a sequence of them grows a term exponentially. */
    private static final Pattern ESCAPING_TRANSFORM = Pattern.compile("(?i)hex|name");

    private final JsonObjectReader definition;

    IcuComponents(JsonObjectReader definition) {
        this.definition = definition;
    }

    static Source createTokenizer() {
        return new Source(ICUTokenizer::new, 1, TOKENIZER_WEIGHT);
    }

    Analyzer createAnalyzer() {
        List<Filter<TokenStream>> folding = List.of(createNormalizingFilter(ICUFoldingFilter.NORMALIZER));
        return AnalysisChain.createChain(
                List.of(createNormalizingReader(readNormalizer("method"))), createTokenizer(), folding, folding);
    }

    Filter<Reader> createCharacterNormalizer() {
        return createNormalizingReader(restrictNormalizer(readNormalizer("name")));
    }

    Filter<TokenStream> createTokenNormalizer() {
        return createNormalizingFilter(restrictNormalizer(readNormalizer("name")));
    }

    Filter<TokenStream> createFoldingFilter() {
        return createNormalizingFilter(restrictNormalizer(ICUFoldingFilter.NORMALIZER));
    }

    Filter<TokenStream> createTransformFilter() {
        String id = Objects.requireNonNullElse(findShortParameter("id"), "Null");
        if (id.split(";", -1).length > MAX_TRANSFORM_COUNT
                || ESCAPING_TRANSFORM.matcher(id).find()) {
            throw definition.createError(
                    "supports an [id] of at most " + MAX_TRANSFORM_COUNT + " transforms, other than Hex and Name");
        }
        int direction = definition.getChoice("dir", "forward", "reverse").equals("forward")
                ? Transliterator.FORWARD
                : Transliterator.REVERSE;
        checkStringRanges(id);
        var _ = Transliterator.getInstance(id, direction);
        // The filter modifies its transliterator.
        return new Filter<TokenStream>(
                        input -> new ICUTransformFilter(
                                new CheckedTokenFilter(input, IcuComponents::chargeIdeographs),
                                Transliterator.getInstance(id, direction)),
                        Filter.UNPREDICTABLE)
                .withWeight(TRANSFORM_WEIGHT);
    }

    /** Charges the current budget for one compilation of {@code expression}, which is a set or the id of a transform. */
    static void chargeLookups(String expression) {
        AnalysisBudget.getCurrent()
                .chargeSteps(STEPS_PER_LOOKUP
                        * (1 + LOOKUP.matcher(expression).results().count()));
    }

    private static void chargeIdeographs(CharSequence term) {
        AnalysisBudget.getCurrent()
                .chargeSteps(TRANSFORM_STEPS_PER_IDEOGRAPH
                        * term.codePoints().filter(Character::isIdeographic).count());
    }

    private Normalizer2 readNormalizer(String nameKey) {
        return Normalizer2.getInstance(
                null,
                definition.getChoice(nameKey, "nfkc_cf", "nfkc", "nfc"),
                definition.getChoice("mode", "compose", "decompose").equals("compose")
                        ? Normalizer2.Mode.COMPOSE
                        : Normalizer2.Mode.DECOMPOSE);
    }

    private Normalizer2 restrictNormalizer(Normalizer2 normalizer) {
        String characters = findShortParameter("unicode_set_filter");
        if (characters == null) {
            return normalizer;
        }
        chargeLookups(characters);
        checkStringRanges(characters);
        return new FilteredNormalizer2(normalizer, new UnicodeSet(characters).freeze());
    }

    /** ICU expands such a range to all of its strings, without a limit. A stored definition has been compiled before. */
    private void checkStringRanges(String expression) {
        if (AnalysisBudget.isLimited() && STRING_RANGE.matcher(expression).find()) {
            throw definition.createError("does not support a range of strings, such as {aa}-{zz}, in a set");
        }
    }

    private @Nullable String findShortParameter(String key) {
        String value = definition.findString(key);
        if (value != null && value.length() > MAX_PARAMETER_LENGTH) {
            throw definition.createError("has a [" + key + "] of more than " + MAX_PARAMETER_LENGTH + " characters");
        }
        return value;
    }

    private static Filter<TokenStream> createNormalizingFilter(Normalizer2 normalizer) {
        return new Filter<TokenStream>(input -> new ICUNormalizer2Filter(
                        new CheckedTokenFilter(input, term -> {
                            if (term.length() > MAX_UNCHECKED_TERM_LENGTH) {
                                chargeReordering(term, normalizer, MAX_TERM_MARK_RUN_LENGTH);
                            }
                        }),
                        normalizer))
                .withTermGrowth(NORMALIZATION_GROWTH);
    }

    private static Filter<Reader> createNormalizingReader(Normalizer2 normalizer) {
        return new Filter<Reader>(
                        input -> new ICUNormalizer2CharFilter(
                                new CheckedCharFilter(
                                        input, text -> chargeReordering(text, normalizer, Integer.MAX_VALUE)),
                                normalizer),
                        NORMALIZATION_GROWTH)
                .withWeight(CHARACTER_FILTER_WEIGHT);
    }

    /** The normalizer sorts each run of combining marks by insertion. */
    private static void chargeReordering(CharSequence text, Normalizer2 normalizer, int maxRunLength) {
        long stepCount = 0;
        int runLength = 0;
        for (int offset = 0; offset < text.length(); offset = Character.offsetByCodePoints(text, offset, 1)) {
            runLength = normalizer.hasBoundaryBefore(Character.codePointAt(text, offset)) ? 1 : runLength + 1;
            if (runLength > maxRunLength) {
                throw ApiException.illegalArgument(
                        "a term has more than " + maxRunLength + " consecutive combining marks");
            }
            stepCount += 2L * runLength;
        }
        AnalysisBudget.getCurrent().chargeSteps(stepCount);
    }
}
