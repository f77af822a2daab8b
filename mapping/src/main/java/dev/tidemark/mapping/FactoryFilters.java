package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.AnalysisChain.Filter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenFilterFactory;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.util.ClasspathResourceLoader;
import org.apache.lucene.util.ResourceLoader;
import org.apache.lucene.util.ResourceLoaderAware;

/** The token filters that Lucene's factories create, from OpenSearch's names for the types and parameters. */
final class FactoryFilters {
    /** Filters without parameters that turn each token into one token, so that a normalizer may use them. */
    static final Set<String> NORMALIZING_TYPES = Set.of(
            "arabic_normalization",
            "bengali_normalization",
            "cjk_width",
            "decimal_digit",
            "german_normalization",
            "hindi_normalization",
            "indic_normalization",
            "persian_normalization",
            "scandinavian_folding",
            "scandinavian_normalization",
            "serbian_normalization",
            "sorani_normalization");

    private static final int MAX_SHINGLE_SIZE = 8;
    private static final int MAX_SUBWORD_LENGTH = 255;
    private static final int MAX_SEPARATOR_LENGTH = 16;
    private static final List<String> WORD_DELIMITER_FLAGS = List.of(
            "generate_word_parts",
            "generate_number_parts",
            "catenate_words",
            "catenate_numbers",
            "catenate_all",
            "split_on_case_change",
            "split_on_numerics",
            "preserve_original",
            "stem_english_possessive",
            "ignore_keywords");

    private final JsonObjectReader definition;
    private final Map<String, String> arguments = new HashMap<>();

    /** The word lists that a factory would read from files. */
    private final Map<String, String> resources = new HashMap<>();

    FactoryFilters(JsonObjectReader definition) {
        this.definition = definition;
    }

    Filter<TokenStream> createFilter(String type) {
        return switch (type) {
            case "apostrophe", "classic", "remove_duplicates" -> new Filter<>(createOperator(toCamelCase(type)));
            case "reverse" -> new Filter<>(createOperator("reverseString"));
            case "keyword_repeat" -> new Filter<>(createOperator("keywordRepeat"), 2);
            case "flatten_graph" -> new Filter<>(createOperator("flattenGraph"));
            case "lowercase" ->
                new Filter<>(createOperator(
                        definition.getChoice("language", "", "greek", "irish", "turkish") + "Lowercase"));
            case "snowball" -> createSnowballFilter();
            case "stemmer_override" -> {
                addResource(
                        "dictionary",
                        definition.listStrings("rules").stream()
                                .flatMap(this::convertStemRule)
                                .toList());
                yield new Filter<>(createOperator("stemmerOverride"), Filter.UNPREDICTABLE);
            }
            case "elision" -> {
                addResource("articles", definition.listStrings("articles"));
                arguments.put("ignoreCase", Boolean.toString(definition.getBoolean("articles_case", false)));
                yield new Filter<>(createOperator("elision"));
            }
            case "ngram" -> {
                AnalysisComponents.GramLengths lengths = AnalysisComponents.GramLengths.readLengths(definition);
                arguments.put("minGramSize", Integer.toString(lengths.minimum()));
                arguments.put("maxGramSize", Integer.toString(lengths.maximum()));
                copyFlag("preserve_original", false);
                yield new Filter<>(
                        createOperator("nGram"), 1 + TokenCounter.BYTES_PER_TOKEN * lengths.countTokensPerCharacter());
            }
            case "dictionary_decompounder" -> createDecompounder();
            case "shingle" -> createShingleFilter();
            case "cjk_bigram" -> {
                definition.listStrings("ignored_scripts").forEach(script -> arguments.put(script, "false"));
                boolean unigrams = copyFlag("output_unigrams", false);
                yield new Filter<>(createOperator("cjkBigram"), Filter.UNPREDICTABLE, unigrams);
            }
            case "word_delimiter", "word_delimiter_graph" -> createWordDelimiterFilter(type);
            default -> {
                if (!NORMALIZING_TYPES.contains(type)) {
                    throw definition.createError("has the unsupported token filter type [" + type + "]");
                }
                yield new Filter<>(createOperator(toCamelCase(type)));
            }
        };
    }

    private Filter<TokenStream> createSnowballFilter() {
        String language = definition.getString("language", definition.getString("name", "English"));
        String className =
                language.matches("[A-Za-z]+") ? Character.toUpperCase(language.charAt(0)) + language.substring(1) : "";
        if (!Languages.hasSnowballStemmer(className)) {
            throw definition.createError("has the unknown [language] [" + language + "]");
        }
        arguments.put("language", className);
        return new Filter<>(createOperator("snowballPorter"));
    }

    private Stream<String> convertStemRule(String rule) {
        String[] sides = rule.split("=>", -1);
        if (sides.length != 2
                || sides[1].isBlank()
                || Stream.of(sides[0].split(",", -1)).anyMatch(String::isBlank)) {
            throw definition.createError("has the invalid rule [" + rule + "]; expected [words => stem]");
        }
        return Stream.of(sides[0].split(",", -1)).map(word -> word.trim() + "\t" + sides[1].trim());
    }

    private Filter<TokenStream> createDecompounder() {
        if (definition.listStrings("word_list").isEmpty()) {
            throw definition.createError("needs a [word_list]; files such as [word_list_path] are not supported");
        }
        addResource("dictionary", definition.listStrings("word_list"));
        int minLength = definition.getInt("min_subword_size", 2, 1, MAX_SUBWORD_LENGTH);
        int maxLength = definition.getInt("max_subword_size", 15, minLength, MAX_SUBWORD_LENGTH);
        arguments.put("minWordSize", Integer.toString(definition.getInt("min_word_size", 5, 0, Integer.MAX_VALUE)));
        arguments.put("minSubwordSize", Integer.toString(minLength));
        arguments.put("maxSubwordSize", Integer.toString(maxLength));
        // As in OpenSearch, the next part then starts after the longest match.
        arguments.put("onlyLongestMatchIgnoreSubwords", Boolean.toString(copyFlag("only_longest_match", false)));
        // It looks up every substring within these lengths.
        int substringCount = new AnalysisComponents.GramLengths(minLength, maxLength).countTokensPerCharacter();
        return new Filter<>(createOperator("dictionaryCompoundWord"), 1 + substringCount).withWeight(substringCount);
    }

    private Filter<TokenStream> createShingleFilter() {
        int minSize = definition.getInt("min_shingle_size", 2, 2, MAX_SHINGLE_SIZE);
        int maxSize = definition.getInt("max_shingle_size", 2, minSize, MAX_SHINGLE_SIZE);
        arguments.put("minShingleSize", Integer.toString(minSize));
        arguments.put("maxShingleSize", Integer.toString(maxSize));
        boolean unigrams = copyFlag("output_unigrams", true);
        copyFlag("output_unigrams_if_no_shingles", false);
        for (String key : List.of("token_separator", "filler_token")) {
            String value = definition.findString(key);
            if (value != null) {
                if (value.length() > MAX_SEPARATOR_LENGTH) {
                    throw definition.createError(
                            "has a [" + key + "] of more than " + MAX_SEPARATOR_LENGTH + " characters");
                }
                arguments.put(toCamelCase(key), value);
            }
        }
        return new Filter<>(createOperator("shingle"), Filter.UNPREDICTABLE, unigrams || minSize < maxSize);
    }

    private Filter<TokenStream> createWordDelimiterFilter(String type) {
        for (String key : WORD_DELIMITER_FLAGS) {
            if (definition.findNode(key) != null) {
                arguments.put(toCamelCase(key), definition.getBoolean(key, false) ? "1" : "0");
            }
        }
        if (type.endsWith("graph")) {
            copyFlag("adjust_offsets", true);
        }
        addResource("protected", definition.listStrings("protected_words"));
        addResource("types", definition.listStrings("type_table"));
        return new Filter<>(createOperator(toCamelCase(type)), Filter.UNPREDICTABLE);
    }

    private boolean copyFlag(String key, boolean defaultValue) {
        boolean value = definition.getBoolean(key, defaultValue);
        arguments.put(toCamelCase(key), Boolean.toString(value));
        return value;
    }

    /** The leading space keeps a line that starts with {@code #} from being a comment. */
    private void addResource(String argument, List<String> lines) {
        if (!lines.isEmpty()) {
            arguments.put(argument, argument);
            resources.put(argument, " " + String.join("\n ", lines));
        }
    }

    private UnaryOperator<TokenStream> createOperator(String factoryName) {
        try {
            TokenFilterFactory factory = TokenFilterFactory.forName(factoryName, arguments);
            if (factory instanceof ResourceLoaderAware reader) {
                reader.inform(new InlineResources(resources));
            }
            return factory::create;
        } catch (IOException | RuntimeException e) {
            throw definition.createError("is invalid: " + e.getMessage());
        }
    }

    private static String toCamelCase(String name) {
        return Pattern.compile("_(.)")
                .matcher(name)
                .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
    }

    private record InlineResources(Map<String, String> texts) implements ResourceLoader {
        @Override
        public InputStream openResource(String name) {
            return new ByteArrayInputStream(texts.getOrDefault(name, "").getBytes(StandardCharsets.UTF_8));
        }

        @Override
        public <T> Class<? extends T> findClass(String name, Class<T> type) {
            return new ClasspathResourceLoader(FactoryFilters.class.getClassLoader()).findClass(name, type);
        }
    }
}
