package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Generates the {@code analysis} settings of an index, and chooses among its analyzers and normalizers. */
final class AnalysisGenerator {
    private static final List<String> LANGUAGES = List.of(("arabic armenian basque bengali brazilian bulgarian catalan "
                    + "cjk czech danish dutch english estonian finnish french galician german greek hindi hungarian "
                    + "indonesian irish italian latvian lithuanian norwegian persian portuguese romanian russian sorani "
                    + "spanish swedish thai turkish")
            .split(" ", -1));
    private static final List<String> STEMMERS = List.of(("english light_english minimal_english possessive_english "
                    + "porter porter2 french light_french minimal_french german light_german minimal_german spanish "
                    + "light_spanish italian light_italian portuguese light_portuguese minimal_portuguese dutch swedish "
                    + "light_swedish norwegian light_norwegian minimal_norwegian danish finnish light_finnish russian "
                    + "light_russian hungarian light_hungarian turkish arabic greek hindi indonesian czech brazilian "
                    + "bulgarian latvian lithuanian galician minimal_galician irish romanian catalan basque armenian")
            .split(" ", -1));
    private static final List<String> BUILT_IN_FILTERS =
            List.of(("lowercase uppercase asciifolding trim cjk_width decimal_digit "
                            + "scandinavian_folding arabic_normalization bengali_normalization german_normalization hindi_normalization "
                            + "indic_normalization persian_normalization scandinavian_normalization serbian_normalization sorani_normalization "
                            + "stop unique remove_duplicates reverse apostrophe classic snowball porter_stem kstem keyword_repeat ngram "
                            + "shingle cjk_bigram word_delimiter word_delimiter_graph flatten_graph")
                    .split(" ", -1));
    private static final List<String> WORD_SYNONYMS =
            List.of("coat, jacket", "tee => shirt", "silk, wool, leather", "boots => boots, shoes", "red, blue => red");
    private static final List<String> PHRASE_SYNONYMS =
            List.of("ny, new york", "running shoes, sneakers", "tee => silk shirt", "red wool coat => jacket");
    private static final int ANALYZER_COUNT = 3;

    private final RandomJson random;
    private final ObjectNode analysis = createObject();

    AnalysisGenerator(RandomJson random) {
        this.random = random;
        ObjectNode analyzers = analysis.putObject("analyzer");
        for (int i = 0; i < ANALYZER_COUNT; i++) {
            analyzers.set("index" + i, createAnalyzer(false));
            analyzers.set("search" + i, createAnalyzer(true));
            analysis.withObjectProperty("normalizer").set("normalizer" + i, createNormalizer());
        }
        if (random.nextBoolean(25)) {
            analyzers.set("default", createAnalyzer(false));
        }
        if (random.nextBoolean(25)) {
            analyzers.set("default_search", createAnalyzer(true));
        }
    }

    ObjectNode getAnalysis() {
        return analysis;
    }

    String pickIndexAnalyzer() {

        return random.nextBoolean(50)
                ? "index" + random.nextInt(ANALYZER_COUNT)
                : random.pickOne(
                        "standard",
                        "default",
                        "english",
                        "simple",
                        "whitespace",
                        "keyword",
                        "stop",
                        random.pickElement(LANGUAGES),
                        random.pickElement(LANGUAGES));
    }

    String pickSearchAnalyzer() {
        return random.nextBoolean(60) ? "search" + random.nextSkewedInt(ANALYZER_COUNT) : pickIndexAnalyzer();
    }

    String pickNormalizer() {
        return random.pickOne("lowercase", "normalizer" + random.nextInt(ANALYZER_COUNT));
    }

    /** Returns the components of an {@code _analyze} request, which need no definition in the index. */
    ObjectNode createInlineChain() {
        return createObject(
                "tokenizer",
                random.pickOne("standard", "whitespace", "letter", "keyword", "thai", "ngram", "edge_ngram"),
                "char_filter",
                random.maybe(
                        25,
                        List.of(random.pickOne(
                                "html_strip",
                                createObject("type", "pattern_replace", "pattern", "o+", "replacement", "0")))),
                "filter",
                random.createList(
                        0,
                        3,
                        () -> random.nextBoolean(85)
                                ? random.pickElement(BUILT_IN_FILTERS)
                                : random.pickOne(
                                        createObject("type", "stemmer", "language", random.pickElement(STEMMERS)),
                                        createObject("type", "edge_ngram"),
                                        createObject("type", "elision", "articles", List.of("l")))));
    }

    private ObjectNode createAnalyzer(boolean searchOnly) {
        if (random.nextBoolean(25)) {
            return random.pickOne(
                    createObject(
                            "type",
                            "standard",
                            "stopwords",
                            random.maybe(60, createStopWords()),
                            "max_token_length",
                            random.maybe(30, 5)),
                    createObject(
                            "type",
                            random.pickOne("stop", "english", random.pickElement(LANGUAGES)),
                            "stopwords",
                            random.maybe(60, createStopWords())));
        }
        if (random.nextBoolean(10)) {
            return createObject(
                    "filter",
                    "lowercase",
                    "tokenizer",
                    random.pickOne(
                            "thai",
                            defineComponent(
                                    "tokenizer",
                                    createObject(
                                            "type",
                                            random.pickOne("ngram", "edge_ngram"),
                                            "min_gram",
                                            2,
                                            "max_gram",
                                            3,
                                            "token_chars",
                                            random.maybe(70, List.of("letter", "digit"))))));
        }
        // A synonym filter analyzes its rules with the preceding filters, which must keep one token per word.
        List<String> filters = random.createList(0, 2, this::pickNormalizingFilter);
        if (random.nextBoolean(searchOnly ? 75 : 30)) {
            filters.add(defineComponent("filter", createSynonymFilter(searchOnly)));
        }
        filters.addAll(random.createList(0, random.nextInt(4), this::createTokenFilter));
        if (random.nextBoolean(35)) {
            filters.add(createReshapingFilter());
        }
        return createObject(
                "type", random.maybe(50, "custom"),
                "char_filter",
                        random.maybe(
                                30,
                                random.createList(
                                        1, 2, () -> random.nextBoolean(50) ? "html_strip" : defineMappingFilter())),
                "tokenizer", createTokenizer(),
                "filter", filters);
    }

    private String createTokenizer() {
        return random.nextBoolean(10)
                ? defineComponent(
                        "tokenizer",
                        createObject(
                                "type",
                                random.pickOne("standard", "whitespace"),
                                "max_token_length",
                                4 + random.nextInt(5)))
                : random.pickOne(
                        "standard",
                        "standard",
                        "standard",
                        "standard",
                        "whitespace",
                        "whitespace",
                        "letter",
                        "keyword");
    }

    private ObjectNode createNormalizer() {
        return createObject(
                "type", "custom",
                "char_filter", random.createList(0, 1, this::defineMappingFilter),
                "filter", random.createList(0, 3, this::pickNormalizingFilter));
    }

    private String pickNormalizingFilter() {
        return random.pickOne("lowercase", "lowercase", "lowercase", "asciifolding", "uppercase", "trim");
    }

    private String defineMappingFilter() {
        return defineComponent(
                "char_filter",
                createObject(
                        "type",
                        "mapping",
                        "mappings",
                        random.pickOne(
                                List.of("& => and", "ß => ss"),
                                List.of("- => _", "' =>"),
                                List.of("é => e", "oo => u"))));
    }

    private ObjectNode createSynonymFilter(boolean searchOnly) {
        boolean graph = searchOnly && random.nextBoolean(80);
        List<String> rules = random.createList(
                1, 4, () -> random.pickElement(random.nextBoolean(graph ? 60 : 20) ? PHRASE_SYNONYMS : WORD_SYNONYMS));
        return createObject(
                "type", graph ? "synonym_graph" : "synonym", "synonyms", rules, "expand", random.maybe(20, false));
    }

    private String createTokenFilter() {
        if (random.nextBoolean(35)) {
            return random.pickOne(
                    "stop", "stemmer", "porter_stem", "kstem", "edge_ngram", "length", pickNormalizingFilter());
        }
        int minimum = 1 + random.nextInt(3);
        return defineComponent(
                "filter",
                switch (random.nextInt(8)) {
                    case 0, 1 ->
                        addExplicitStopWords(createObject(
                                "type",
                                "stop",
                                "stopwords",
                                random.maybe(80, createStopWords()),
                                "ignore_case",
                                random.maybe(30, true)));
                    case 2 -> createObject("type", "asciifolding", "preserve_original", random.maybe(70, true));
                    case 3 ->
                        createObject(
                                "type",
                                "keyword_marker",
                                "keywords",
                                List.of("running", "Shoes"),
                                "ignore_case",
                                random.maybe(50, true));
                    case 4 ->
                        createObject(
                                "type",
                                "length",
                                "min",
                                random.maybe(70, minimum),
                                "max",
                                random.maybe(50, minimum + 4));
                    case 5 ->
                        createObject(
                                "type",
                                "edge_ngram",
                                "min_gram",
                                minimum,
                                "max_gram",
                                minimum + random.nextInt(4),
                                "preserve_original",
                                random.maybe(40, true));
                    default ->
                        createObject(
                                "type", "stemmer", random.pickOne("language", "name"), random.pickElement(STEMMERS));
                });
    }

    /** Returns a filter that splits, joins or rewrites tokens. */
    private String createReshapingFilter() {
        if (random.nextBoolean(40)) {
            return random.pickOne(
                    "unique",
                    "snowball",
                    "elision",
                    "cjk_bigram",
                    "cjk_width",
                    "german_normalization",
                    "decimal_digit",
                    "apostrophe",
                    "reverse");
        }
        return defineComponent(
                "filter",
                random.pickOne(
                        createObject(
                                "type",
                                "ngram",
                                "min_gram",
                                3,
                                "max_gram",
                                4,
                                "preserve_original",
                                random.maybe(40, true)),
                        createObject(
                                "type",
                                "shingle",
                                "max_shingle_size",
                                random.maybe(40, 3),
                                "output_unigrams",
                                random.maybe(40, false),
                                "token_separator",
                                random.maybe(30, "")),
                        createObject(
                                "type",
                                "word_delimiter_graph",
                                "catenate_all",
                                random.maybe(40, true),
                                "preserve_original",
                                random.maybe(40, true),
                                "split_on_numerics",
                                random.maybe(30, false)),
                        createObject("type", "pattern_replace", "pattern", "([aeiou])\\1", "replacement", "$1"),
                        createObject("type", "unique", "only_on_same_position", true)));
    }

    /** OpenSearch does not apply {@code ignore_case} to its default words. */
    private static ObjectNode addExplicitStopWords(ObjectNode filter) {
        return filter.has("ignore_case") && !filter.has("stopwords") ? filter.put("stopwords", "_english_") : filter;
    }

    private Object createStopWords() {
        return random.pickOne(
                "_english_",
                "_none_",
                "_french_",
                "_german_",
                "the,a",
                "the, of",
                "the",
                List.of("the", "of", "Red"),
                List.of("_english_", "vintage"),
                List.of());
    }

    /** Adds {@code definition} to the settings, and returns its name. */
    private String defineComponent(String kind, ObjectNode definition) {
        ObjectNode components = analysis.withObjectProperty(kind);
        String name = kind + components.size();
        components.set(name, definition);
        return name;
    }
}
