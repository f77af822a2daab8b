package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.AnalysisChain.Filter;
import java.io.Reader;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.analysis.charfilter.MappingCharFilter;
import org.apache.lucene.analysis.charfilter.NormalizeCharMap;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.LetterTokenizer;
import org.apache.lucene.analysis.core.UpperCaseFilter;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;
import org.apache.lucene.analysis.miscellaneous.RemoveDuplicatesTokenFilter;
import org.apache.lucene.analysis.miscellaneous.SetKeywordMarkerFilter;
import org.apache.lucene.analysis.miscellaneous.TrimFilter;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenFilter;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenizer;
import org.apache.lucene.analysis.path.PathHierarchyTokenizer;
import org.apache.lucene.analysis.path.ReversePathHierarchyTokenizer;
import org.apache.lucene.analysis.pattern.PatternReplaceCharFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.th.ThaiTokenizer;
import org.apache.lucene.index.IndexWriter;

/** Creates the parts of a custom analyzer from their definitions. */
final class AnalysisComponents {
    private static final int MAX_TOKEN_LENGTH = 255;

    /** Its work can be quadratic, so a text of a few kilobytes can exhaust its budget. */
    private static final int HTML_STRIP_WEIGHT = (int) Math.sqrt(4.0 * AnalysisBudget.MAX_STEP_COUNT);

    /** The filter keeps every term, so this bounds its memory. */
    private static final int UNIQUE_WEIGHT = 12;

    private static final Pattern ESCAPE = Pattern.compile("\\\\(u\\p{XDigit}{4}|[\\\\ntr])");

    /**
     * The beginning of a tag such as {@code <styled-text>}. Lucene 10.6 takes it for {@code <style>} or {@code <script>}, and drops the text after
     * it, unless its first letter is removed. The first alternative leaves CDATA sections unchanged.
     */
    private static final Pattern MISREAD_TAG_START = Pattern.compile(
            "(?is)(<!\\[CDATA\\[.*?(?:]]>|\\z))|(<\\s*+)s(?=(?:cript|tyle)[^\\p{IsWhite_Space}/<>][^<>]*+>)");

    /** A tokenizer, with the most tokens that it emits for one character, and the steps that it takes for one beyond those of a simple tokenizer. */
    record Source(Supplier<Tokenizer> factory, double maxExpansion, int weight) {
        static final Source KEYWORD = new Source(KeywordTokenizer::new, 1);

        Source(Supplier<Tokenizer> factory, double maxExpansion) {
            this(factory, maxExpansion, 0);
        }
    }

    record GramLengths(int minimum, int maximum) {
        static GramLengths readLengths(JsonObjectReader definition) {
            int minimum = definition.getInt("min_gram", 1, 1, MAX_TOKEN_LENGTH);
            return new GramLengths(minimum, definition.getInt("max_gram", 2, minimum, MAX_TOKEN_LENGTH));
        }

        int countTokensPerCharacter() {
            return (maximum - minimum + 1) * TokenCounter.countTermTokens(4 * maximum);
        }
    }

    private AnalysisComponents() {}

    static Source createTokenizer(JsonObjectReader definition) {
        String type = definition.getString("type");
        if (type.equals("icu_tokenizer")) {
            return IcuComponents.createTokenizer();
        }
        if (type.equals("path_hierarchy")) {
            return createPathTokenizer(definition);
        }
        if (!type.equals("ngram") && !type.equals("edge_ngram")) {
            return new Source(createWordTokenizer(definition), 1);
        }
        GramLengths lengths = GramLengths.readLengths(definition);
        IntPredicate tokenCharacters = parseTokenCharacters(definition);
        return new Source(
                () -> type.equals("ngram")
                        ? new NGramTokenizer(lengths.minimum(), lengths.maximum()) {
                            @Override
                            protected boolean isTokenChar(int character) {
                                return tokenCharacters.test(character);
                            }
                        }
                        : new EdgeNGramTokenizer(lengths.minimum(), lengths.maximum()) {
                            @Override
                            protected boolean isTokenChar(int character) {
                                return tokenCharacters.test(character);
                            }
                        },
                lengths.countTokensPerCharacter());
    }

    /** The total length of the tokens is quadratic in that of the path. */
    private static Source createPathTokenizer(JsonObjectReader definition) {
        char delimiter = readCharacter(definition, "delimiter", '/');
        char replacement = readCharacter(definition, "replacement", delimiter);
        int skippedCount = definition.getInt("skip", 0, 0, IndexWriter.MAX_TERM_LENGTH);
        // It only sizes the first buffer.
        definition.getInt("buffer_size", 0, 0, Integer.MAX_VALUE);
        boolean reverse = definition.getBoolean("reverse", false);
        return new Source(
                () -> reverse
                        ? new ReversePathHierarchyTokenizer(delimiter, replacement, skippedCount)
                        : new PathHierarchyTokenizer(delimiter, replacement, skippedCount),
                Filter.UNPREDICTABLE);
    }

    private static char readCharacter(JsonObjectReader definition, String key, char defaultValue) {
        String value = definition.getString(key, Character.toString(defaultValue));
        if (value.length() != 1) {
            throw definition.createError("needs one character as [" + key + "], got [" + value + "]");
        }
        return value.charAt(0);
    }

    private static IntPredicate parseTokenCharacters(JsonObjectReader definition) {
        return definition.listStrings("token_chars").stream()
                .distinct()
                .<IntPredicate>map(name -> switch (name) {
                    case "letter" -> Character::isLetter;
                    case "digit" -> Character::isDigit;
                    case "whitespace" -> Character::isWhitespace;
                    case "punctuation", "symbol" -> {
                        Pattern category = Pattern.compile(name.equals("symbol") ? "\\p{S}" : "\\p{P}");
                        yield character ->
                                category.matcher(Character.toString(character)).matches();
                    }
                    case "custom" -> {
                        BitSet characters = new BitSet();
                        definition.getString("custom_token_chars").codePoints().forEach(characters::set);
                        yield characters::get;
                    }
                    default -> throw definition.createError("has the unknown [token_chars] class [" + name + "]");
                })
                .reduce(IntPredicate::or)
                .orElse(_ -> true);
    }

    private static Supplier<Tokenizer> createWordTokenizer(JsonObjectReader definition) {
        String type = definition.getString("type");
        return switch (type) {
            case "standard" -> {
                int maxLength = getMaxTokenLength(definition);
                yield () -> {
                    StandardTokenizer tokenizer = new StandardTokenizer();
                    tokenizer.setMaxTokenLength(maxLength);
                    return tokenizer;
                };
            }
            case "whitespace" -> {
                int maxLength = getMaxTokenLength(definition);
                yield () -> new WhitespaceTokenizer(maxLength);
            }
            case "keyword" -> KeywordTokenizer::new;
            case "letter" -> LetterTokenizer::new;
            case "thai" -> ThaiTokenizer::new;
            default -> throw definition.createError("has the unsupported tokenizer type [" + type + "]");
        };
    }

    static int getMaxTokenLength(JsonObjectReader definition) {
        return definition.getInt("max_token_length", MAX_TOKEN_LENGTH, 1, MAX_TOKEN_LENGTH);
    }

    static Filter<Reader> createCharacterFilter(JsonObjectReader definition, int indexingVersion) {
        return switch (definition.getChoice("type", "html_strip", "mapping", "pattern_replace", "icu_normalizer")) {
            case "html_strip" ->
                new Filter<Reader>(input -> new HTMLStripCharFilter(new CheckedCharFilter(
                                indexingVersion >= 3
                                        ? new PatternReplaceCharFilter(MISREAD_TAG_START, "$1$2", input)
                                        : input,
                                text -> AnalysisBudget.getCurrent().chargeSteps(HtmlScanCost.countSteps(text)))))
                        .withWeight(HTML_STRIP_WEIGHT);
            case "mapping" -> createMappingFilter(definition);
            case "icu_normalizer" -> new IcuComponents(definition).createCharacterNormalizer();
            default -> new BoundedPattern(definition).createCharacterFilter();
        };
    }

    private static String decodeEscapes(String text) {
        return ESCAPE.matcher(text)
                .replaceAll(escape -> Matcher.quoteReplacement(
                        escape.group(1).length() == 1
                                ? escape.group().translateEscapes()
                                : Character.toString(
                                        Integer.parseInt(escape.group(1).substring(1), 16))));
    }

    private static Filter<Reader> createMappingFilter(JsonObjectReader definition) {
        NormalizeCharMap.Builder builder = new NormalizeCharMap.Builder();
        double maxExpansion = 1;
        int maxKeyLength = 1;
        for (String rule : definition.listStrings("mappings")) {
            List<String> sides = Stream.of(rule.split("=>", -1))
                    .map(side -> decodeEscapes(side.trim()))
                    .toList();
            if (sides.size() != 2
                    || ESCAPE.matcher(rule).replaceAll("").contains("\\")
                    || sides.get(1).length()
                            > CountingCharFilter.MAX_EXPANSION * sides.get(0).length()) {
                throw definition.createError(
                        "has the invalid rule [" + rule + "]; expected [a => b], where b is at most "
                                + CountingCharFilter.MAX_EXPANSION + " times as long as a");
            }
            builder.add(sides.get(0), sides.get(1));
            maxKeyLength = Math.max(maxKeyLength, sides.get(0).length());
            maxExpansion = Math.max(
                    maxExpansion, (double) sides.get(1).length() / sides.get(0).length());
        }
        NormalizeCharMap rules = builder.build();
        // The filter may read the longest key at each position.
        int weight = maxKeyLength;
        return new Filter<Reader>(
                        input -> new MappingCharFilter(
                                rules,
                                new CheckedCharFilter(
                                        input,
                                        text -> AnalysisBudget.getCurrent()
                                                .chargeSteps((long) weight * text.length()))),
                        maxExpansion)
                .withWeight(weight);
    }

    /** Creates a token filter. {@code precedingChain} analyzes the rules of a synonym filter. */
    static Filter<TokenStream> createTokenFilter(
            JsonObjectReader definition, Analyzer precedingChain, SynonymCompiler synonyms) {
        String type = definition.getString("type");
        return switch (type) {
            case "unique" ->
                definition.getBoolean("only_on_same_position", false)
                        ? new Filter<>(RemoveDuplicatesTokenFilter::new)
                        : new Filter<TokenStream>(UniqueTokenFilter::new).withWeight(UNIQUE_WEIGHT);
            case "pattern_replace" ->
                new BoundedPattern(definition).createTokenFilter(definition.getBoolean("all", true));
            case "uppercase" -> new Filter<>(UpperCaseFilter::new);
            case "trim" -> new Filter<>(TrimFilter::new);
            case "asciifolding" -> {
                boolean preserveOriginal = definition.getBoolean("preserve_original", false);
                yield new Filter<>(input -> new ASCIIFoldingFilter(input, preserveOriginal), preserveOriginal ? 2 : 1);
            }
            case "stop" -> {
                CharArraySet words = getStopWords(definition, "_english_", definition.getBoolean("ignore_case", false));
                yield new Filter<>(input -> new StopFilter(input, words));
            }
            case "stemmer" ->
                new Filter<>(Languages.createStemmer(definition
                        .getString("language", definition.getString("name", "porter"))
                        .toLowerCase(Locale.ROOT)));
            case "porter_stem" -> new Filter<>(Languages.createStemmer("porter"));
            case "kstem" -> new Filter<>(Languages.createStemmer("kstem"));
            case "keyword_marker" -> {
                CharArraySet words = new CharArraySet(
                        definition.listStrings("keywords"), definition.getBoolean("ignore_case", false));
                yield new Filter<>(input -> new SetKeywordMarkerFilter(input, words));
            }
            case "length" -> {
                int minimum = definition.getInt("min", 0, 0, Integer.MAX_VALUE);
                int maximum = definition.getInt("max", Integer.MAX_VALUE, minimum, Integer.MAX_VALUE);
                yield new Filter<>(input -> new LengthFilter(input, minimum, maximum));
            }
            case "edge_ngram" -> {
                GramLengths lengths = GramLengths.readLengths(definition);
                boolean preserveOriginal = definition.getBoolean("preserve_original", false);
                yield new Filter<>(
                        input ->
                                new EdgeNGramTokenFilter(input, lengths.minimum(), lengths.maximum(), preserveOriginal),
                        lengths.maximum() - lengths.minimum() + (preserveOriginal ? 2 : 1));
            }
            case "synonym", "synonym_graph" ->
                synonyms.createFilter(definition, type.equals("synonym_graph"), precedingChain);
            case "icu_normalizer" -> new IcuComponents(definition).createTokenNormalizer();
            case "icu_folding" -> new IcuComponents(definition).createFoldingFilter();
            case "icu_transform" -> new IcuComponents(definition).createTransformFilter();
            default -> new FactoryFilters(definition).createFilter(type);
        };
    }

    /** Reads {@code stopwords}: words, and the names of built-in lists such as {@code _english_}. */
    static CharArraySet getStopWords(JsonObjectReader definition, String defaultList, boolean ignoreCase) {
        CharArraySet words = new CharArraySet(0, ignoreCase);
        for (String entry :
                definition.findNode("stopwords") == null ? List.of(defaultList) : definition.listStrings("stopwords")) {
            Languages.Language language =
                    entry.matches("_.+_") ? Languages.findLanguage(entry.substring(1, entry.length() - 1)) : null;
            if (language != null) {
                words.addAll(language.stopWords().get());
            } else if (!entry.equals("_none_")) {
                words.add(entry);
            }
        }
        return words;
    }
}
