package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.AnalysisChain.Filter;
import java.io.IOException;
import java.io.Reader;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.pattern.PatternReplaceCharFilter;
import org.apache.lucene.analysis.pattern.PatternReplaceFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.index.IndexWriter;

/**
 * The {@code pattern_replace} filters. Java's regular expressions backtrack and recurse, so each text is first matched
 * under limits that depend on the text alone: home and all replicas then accept the same documents.
 */
final class BoundedPattern {
    private static final int MAX_PATTERN_LENGTH = 1000;
    private static final int STEPS_PER_CHARACTER = 256;

    /** Each repetition of a group takes stack frames for each of its elements. */
    private static final int MAX_RECURSION_STEPS = 4096;

    private static final Pattern REPEATED_GROUP = Pattern.compile("\\)\\s*[*+{]");
    private static final Map<String, Integer> FLAGS = Map.of(
            "CASE_INSENSITIVE",
            Pattern.CASE_INSENSITIVE,
            "MULTILINE",
            Pattern.MULTILINE,
            "DOTALL",
            Pattern.DOTALL,
            "UNICODE_CASE",
            Pattern.UNICODE_CASE,
            "UNICODE_CHARACTER_CLASS",
            Pattern.UNICODE_CHARACTER_CLASS,
            "UNIX_LINES",
            Pattern.UNIX_LINES,
            "LITERAL",
            Pattern.LITERAL,
            "",
            0);

    /** Splits a pattern into quotations, escapes, the openings of character classes, and single characters. */
    private static final Pattern LEXEME =
            Pattern.compile("(?s)\\\\Q.*?(?:\\\\E|\\z)|\\\\N\\{[^}]*}|\\\\c?.|\\[\\^?]?|.");

    /** The elements that can match without reading a character. */
    private static final Pattern ZERO_WIDTH_LEXEME = Pattern.compile("[(^$]|\\\\[AGZzBbk1-9]");

    private final Pattern pattern;
    private final Pattern meteredPattern;

    /** A character is compared with every element of a class. */
    private final int readWeight;

    /** After a probe, every alternative may fail without a read. */
    private final int probeWeight;

    private final String replacement;
    private final long referenceCount;
    private final int maxMatchLength;

    BoundedPattern(JsonObjectReader definition) {
        String regex = definition.getString("pattern");
        replacement = definition.getString("replacement", "");
        if (regex.isEmpty() || regex.length() + replacement.length() > MAX_PATTERN_LENGTH) {
            throw definition.createError(
                    "needs a [pattern] and [replacement] of 1 to " + MAX_PATTERN_LENGTH + " characters");
        }
        int mask = 0;
        for (String name : definition.getString("flags", "").split("\\|", -1)) {
            Integer flag = FLAGS.get(name.toUpperCase(Locale.ROOT));
            if (flag == null) {
                throw definition.createError("has the unsupported flag [" + name + "]");
            }
            mask |= flag;
        }
        pattern = Pattern.compile(regex, mask);
        meteredPattern = (mask & Pattern.LITERAL) != 0 ? pattern : addProbes(pattern, mask);
        readWeight = 1 + Math.max(0, regex.lastIndexOf(']') - regex.indexOf('[')) / 128;
        probeWeight = 1 + regex.length() / 32;
        checkReplacement();
        referenceCount =
                replacement.chars().filter(character -> character == '$').count();
        maxMatchLength = REPEATED_GROUP.matcher(regex).find()
                ? MAX_RECURSION_STEPS / Math.max(regex.length(), 16)
                : Integer.MAX_VALUE;
    }

    /**
     * Puts an empty lookahead before each element that may read nothing. It changes no match, but asks for the length of the text,
     * so {@link CountedText} sees the backtracking that reads no character.
     */
    private static Pattern addProbes(Pattern original, int flags) {
        StringBuilder probed = new StringBuilder();
        int classDepth = 0;
        for (Matcher lexemes = LEXEME.matcher(original.pattern()); lexemes.find(); ) {
            String lexeme = lexemes.group();
            if (lexeme.startsWith("[")) {
                classDepth++;
            } else if (classDepth > 0) {
                classDepth -= lexeme.equals("]") ? 1 : 0;
            } else if (ZERO_WIDTH_LEXEME.matcher(lexeme).matches()) {
                probed.append("(?=)");
            }
            probed.append(lexeme);
        }
        try {
            return Pattern.compile(probed.toString(), flags);
        } catch (PatternSyntaxException _) {
            // A stored pattern may have the syntax that DefinitionLimits refuses.
            return original;
        }
    }

    Filter<Reader> createCharacterFilter() {
        return new Filter<>(
                input -> new PatternReplaceCharFilter(
                        pattern,
                        replacement,
                        new CheckedCharFilter(
                                input,
                                text -> checkText(
                                        text,
                                        (long) CountingCharFilter.MAX_EXPANSION * text.length(),
                                        AnalysisBudget.getCurrent()))),
                Filter.UNPREDICTABLE);
    }

    Filter<TokenStream> createTokenFilter(boolean replaceAll) {
        return new Filter<>(
                input -> new PatternReplaceFilter(new CheckedTokens(input), pattern, replacement, replaceAll),
                Filter.UNPREDICTABLE);
    }

    /** Throws status 400 if replacing in {@code text} would exceed a limit. */
    private void checkText(CharSequence text, long maxOutputLength, AnalysisBudget budget) {
        CountedText counted = new CountedText(text, budget);
        Matcher matcher =
                meteredPattern.matcher(counted).useTransparentBounds(true).useAnchoringBounds(false);
        long outputLength = text.length();
        while (counted.matchStart <= text.length()) {
            int matchLength = 0;
            counted.matching = false;
            matcher.region(counted.matchStart, text.length());
            counted.matching = true;
            if (matcher.lookingAt()) {
                matchLength = matcher.end() - counted.matchStart;
                int longestGroup = matchLength;
                for (int group = 1; group <= matcher.groupCount(); group++) {
                    longestGroup = Math.max(longestGroup, matcher.end(group) - matcher.start(group));
                }
                outputLength += replacement.length() + referenceCount * longestGroup - matchLength;
            }
            counted.matchStart += Math.max(1, matchLength);
        }
        if (outputLength > Math.max(text.length(), maxOutputLength)) {
            throw createLimitError("yields more than " + maxOutputLength + " characters");
        }
    }

    /** Rejects a replacement that names an absent group, which Java reports only at the first match. */
    private void checkReplacement() {
        try {
            Pattern.compile("|" + pattern.pattern(), pattern.flags())
                    .matcher("")
                    .replaceFirst(replacement);
        } catch (IndexOutOfBoundsException e) {
            throw new IllegalArgumentException("invalid [replacement]: " + e.getMessage(), e);
        }
    }

    private ApiException createLimitError(String problem) {
        return ApiException.illegalArgument(
                "[pattern_replace] with the pattern [" + pattern + "] " + problem + " for this text");
    }

    private final class CountedText implements CharSequence {
        private final CharSequence text;
        private final AnalysisBudget budget;
        private long remainingStepCount;
        private int matchStart;
        private boolean matching;

        CountedText(CharSequence text, AnalysisBudget budget) {
            this.budget = budget;
            this.text = text;
            remainingStepCount = STEPS_PER_CHARACTER * (text.length() + 1L);
        }

        @Override
        public char charAt(int index) {
            budget.chargeSteps(readWeight);
            if (--remainingStepCount < 0) {
                throw createLimitError("needs more than " + STEPS_PER_CHARACTER + " steps per character");
            }
            if (index - matchStart > maxMatchLength) {
                throw createLimitError("repeats a group over more than " + maxMatchLength + " characters");
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            budget.chargeSteps(matching ? probeWeight : 1);
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text.toString();
        }
    }

    private final class CheckedTokens extends TokenFilter {
        private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
        private AnalysisBudget budget = AnalysisBudget.getCurrent();

        CheckedTokens(TokenStream tokens) {
            super(tokens);
        }

        @Override
        public void reset() throws IOException {
            budget = AnalysisBudget.getCurrent();
            super.reset();
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (!input.incrementToken()) {
                return false;
            }
            checkText(term, IndexWriter.MAX_TERM_LENGTH, budget);
            return true;
        }
    }
}
