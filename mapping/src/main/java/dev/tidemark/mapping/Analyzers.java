package dev.tidemark.mapping;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.mapping.AnalysisChain.Filter;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.SimpleAnalyzer;
import org.apache.lucene.analysis.core.StopAnalyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The analyzers and normalizers of one index: the built-in ones and those of its {@code analysis}. Thread-safe. */
public final class Analyzers {
    private static final String ERROR_TYPE = "illegal_argument_exception";
    private static final List<Filter<TokenStream>> LOWERCASE = List.of(new Filter<>(LowerCaseFilter::new));
    private static final Set<String> NORMALIZER_FILTERS = Set.of(
            "lowercase",
            "uppercase",
            "asciifolding",
            "trim",
            "elision",
            "pattern_replace",
            "icu_normalizer",
            "icu_folding",
            "icu_transform");

    /** Irish and Turkish treat some capital letters of ASCII specially, and Thai has another tokenizer. */
    private static final Set<String> NON_WORD_LANGUAGES = Set.of("irish", "thai", "turkish");

    /** Each replaces or removes a token, whatever its neighbours. */
    private static final Set<String> WORD_FILTERS = Set.of(
            "lowercase",
            "asciifolding",
            "stop",
            "length",
            "stemmer",
            "porter_stem",
            "kstem",
            "snowball",
            "keyword_marker",
            "stemmer_override",
            "elision",
            "apostrophe");

    /** The parameters whose list may be given as one string with commas. */
    private static final List<String> LIST_PARAMETERS = List.of("stopwords", "keywords", "filter", "char_filter");

    private static final List<String> VERSION_3_LIST_PARAMETERS = List.of("articles", "protected_words");

    private final JsonNode analysis;
    private final int indexingVersion;
    private final SynonymCompiler synonyms;
    private final Set<Analyzer> wordAnalyzers = ConcurrentHashMap.newKeySet();
    private final Map<String, Analyzer> analyzers = new ConcurrentHashMap<>();
    private final Analyzer keywordAnalyzer = new KeywordAnalyzer();
    private final Map<String, Analyzer> normalizers = new HashMap<>();

    /** The analyzers share these, because each can hold a large word list. */
    private final Map<String, Filter<Reader>> characterFiltersByName = new ConcurrentHashMap<>();

    private final Map<String, Filter<TokenStream>> tokenFiltersByName = new ConcurrentHashMap<>();

    /** Validates every definition in {@code analysis}, whether or not a field uses it. */
    Analyzers(JsonNode analysis, int indexingVersion) {
        this.indexingVersion = indexingVersion;
        this.analysis = analysis;
        synonyms = new SynonymCompiler(indexingVersion);
        JsonObjectReader reader = new JsonObjectReader(analysis, "analysis", ERROR_TYPE);
        reader.listProperties("tokenizer")
                .forEach(entry -> createComponent("tokenizer", entry.getKey(), AnalysisComponents::createTokenizer));
        reader.listProperties("char_filter")
                .forEach(entry -> createComponent("char_filter", entry.getKey(), this::createCharacterFilter));
        reader.listProperties("filter")
                .forEach(entry -> createChain(
                        List.of(),
                        AnalysisComponents.Source.KEYWORD,
                        List.of(entry.getKey()),
                        false,
                        synonyms.createValidator()));
        reader.listProperties("analyzer").forEach(entry -> getAnalyzer(entry.getKey()));
        normalizers.put("lowercase", new AnalysisChain(List.of(), KeywordTokenizer::new, LOWERCASE, LOWERCASE));
        reader.listProperties("normalizer")
                .forEach(entry -> normalizers.put(
                        entry.getKey(), createComponent("normalizer", entry.getKey(), this::createNormalizer)));
        reader.rejectUnreadKeys();
    }

    /** Returns the analyzer {@code name}, or throws {@link IllegalArgumentException}. */
    public Analyzer getAnalyzer(String name) {
        // As in OpenSearch, cross_fields does not group the default analyzer with the one named "standard".
        return analyzers.computeIfAbsent(name, _ -> createComponent("analyzer", name, this::createAnalyzer));
    }

    /** Returns the analyzer that emits a text as one token, whatever the index defines under the name {@code keyword}. */
    public Analyzer getKeywordAnalyzer() {
        return keywordAnalyzer;
    }

    /**
     * Reads {@code tokenizer}, {@code filter} and {@code char_filter}, whose elements are names or definitions. Returns
     * null if there are none. The caller closes the result.
     */
    public @Nullable Analyzer createInlineAnalyzer(JsonObjectReader request) {
        ObjectNode definitions = Json.MAPPER.createObjectNode();
        ObjectNode chain = Json.MAPPER.createObjectNode();
        for (String kind : List.of("tokenizer", "filter", "char_filter")) {
            for (JsonNode component : request.listNodes(kind)) {
                String name = component.isString()
                        ? "_" + component.asString()
                        : Integer.toString(chain.withArrayProperty(kind).size());
                chain.withArrayProperty(kind).add(name);
                definitions
                        .withObjectProperty(kind)
                        .set(name, component.isString() ? getDefinition(kind, component.asString()) : component);
            }
        }
        if (chain.isEmpty()) {
            return null;
        }
        definitions
                .putObject("analyzer")
                .set("default", chain.put("tokenizer", chain.at("/tokenizer/0").asString("keyword")));
        DefinitionLimits.checkAnalysis(definitions);
        return new Analyzers(definitions, Layout.CURRENT_INDEXING_VERSION).getAnalyzer("default");
    }

    /** Returns whether a query may enumerate the paths through the tokens of {@code analyzer}. */
    public static boolean allowsGraphQueries(Analyzer analyzer) {
        return !(analyzer instanceof AnalysisChain chain && chain.overlapsTokens());
    }

    /** Returns whether {@code analyzer} meets the conditions of a {@link WordTextField}. */
    boolean isWordAnalyzer(Analyzer analyzer) {
        return analyzer instanceof StandardAnalyzer standard
                ? standard.getMaxTokenLength() == StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH
                : wordAnalyzers.contains(analyzer);
    }

    /** Returns the search analyzer of a field that has no {@code search_analyzer}, given its {@code analyzer}. */
    String getDefaultSearchName(@Nullable String indexAnalyzerName) {
        return isDefined("default_search") && (indexAnalyzerName == null || indexingVersion >= 2)
                ? "default_search"
                : Objects.requireNonNullElse(indexAnalyzerName, "default");
    }

    private boolean isDefined(String analyzerName) {
        return analysis.path("analyzer").has(analyzerName);
    }

    public Analyzer getNormalizer(String name) {
        Analyzer normalizer = normalizers.get(name);
        if (normalizer == null) {
            throw new IllegalArgumentException("unknown normalizer [" + name + "]");
        }
        return normalizer;
    }

    /** Returns the definition of the analyzer or normalizer {@code name}, followed by those of its components. */
    List<JsonNode> listDefinitions(String kind, String name) {
        JsonNode definition = getDefinition(kind, name);
        JsonObjectReader reader = new JsonObjectReader(definition, name, ERROR_TYPE);
        List<JsonNode> definitions = new ArrayList<>(List.of(definition));
        for (String componentKind : List.of("char_filter", "tokenizer", "filter")) {
            reader.listStrings(componentKind)
                    .forEach(component -> definitions.add(getDefinition(componentKind, component)));
        }
        return definitions;
    }

    /** Returns the definition of a component. A name without a definition is a type with default parameters. */
    private JsonNode getDefinition(String kind, String name) {
        JsonNode definition = analysis.path(kind).get(name);
        if (definition == null && kind.equals("analyzer") && name.equals("default")) {
            return indexingVersion >= 5
                    ? Json.MAPPER.createObjectNode().put("type", "standard")
                    : getDefinition(kind, "standard");
        }
        if (definition == null) {
            ObjectNode builtIn = Json.MAPPER.createObjectNode().put("type", name);
            return kind.equals("filter") && name.equals("edge_ngram") && indexingVersion >= 2
                    ? builtIn.put("max_gram", 1)
                    : builtIn;
        }
        if (indexingVersion < 2 || !(definition instanceof ObjectNode parameters)) {
            return definition;
        }
        ObjectNode expanded = Json.MAPPER.createObjectNode().setAll(parameters);
        for (String key : parameters.propertyNames()) {
            if (parameters.path(key).isString()
                    && (LIST_PARAMETERS.contains(key)
                            || (VERSION_3_LIST_PARAMETERS.contains(key) && indexingVersion >= 3))) {
                Stream.of(parameters.get(key).asString().split(",", -1))
                        .map(String::trim)
                        .filter(element -> !element.isEmpty())
                        .forEach(expanded.putArray(key)::add);
            }
        }
        return expanded;
    }

    private Filter<Reader> createCharacterFilter(JsonObjectReader definition) {
        return AnalysisComponents.createCharacterFilter(definition, indexingVersion);
    }

    private <T> T createComponent(String kind, String name, Function<JsonObjectReader, T> factory) {
        JsonObjectReader reader =
                new JsonObjectReader(getDefinition(kind, name), "analysis." + kind + "." + name, ERROR_TYPE);
        T component = factory.apply(reader);
        reader.rejectUnreadKeys();

        return component;
    }

    private Analyzer createAnalyzer(JsonObjectReader definition) {
        String type = definition.getString("type", "custom");
        return switch (type) {
            case "custom" -> {
                Analyzer analyzer = createChain(
                        definition.listStrings("char_filter"),
                        createComponent(
                                "tokenizer", definition.getString("tokenizer"), AnalysisComponents::createTokenizer),
                        definition.listStrings("filter"),
                        false,
                        synonyms);
                if (isWordChain(definition)) {
                    wordAnalyzers.add(analyzer);
                }
                yield analyzer;
            }
            case "standard" -> {
                StandardAnalyzer analyzer =
                        new StandardAnalyzer(AnalysisComponents.getStopWords(definition, "_none_", false));
                analyzer.setMaxTokenLength(AnalysisComponents.getMaxTokenLength(definition));
                yield analyzer;
            }
            case "icu_analyzer" -> new IcuComponents(definition).createAnalyzer();
            case "simple" -> new SimpleAnalyzer();
            case "whitespace" -> new WhitespaceAnalyzer();
            case "keyword" -> new KeywordAnalyzer();
            case "snowball" -> {
                definition.getChoice("language", "english");
                CharArraySet stopWords = AnalysisComponents.getStopWords(definition, "_english_", false);
                yield new AnalysisChain(
                        List.of(),
                        StandardTokenizer::new,
                        List.of(
                                new Filter<>(EnglishPossessiveFilter::new),
                                new Filter<>(LowerCaseFilter::new),
                                new Filter<>(input -> new StopFilter(input, stopWords)),
                                new Filter<>(Languages.createStemmer("porter2"))),
                        LOWERCASE);
            }
            case "stop" -> new StopAnalyzer(AnalysisComponents.getStopWords(definition, "_english_", false));
            default -> {
                Languages.Language language = Languages.findLanguage(type);
                if (language == null) {
                    throw new IllegalArgumentException("unknown analyzer [" + type + "]");
                }
                Analyzer analyzer = language.analyzerFactory()
                        .apply(AnalysisComponents.getStopWords(definition, "_" + type + "_", false));
                if (!NON_WORD_LANGUAGES.contains(type)) {
                    wordAnalyzers.add(analyzer);
                }
                yield analyzer;
            }
        };
    }

    /** Returns whether a custom analyzer meets the conditions of a {@link WordTextField}. */
    private boolean isWordChain(JsonObjectReader definition) {
        List<JsonNode> filters = definition.listStrings("filter").stream()
                .map(name -> getDefinition("filter", name))
                .toList();
        return definition.listStrings("char_filter").isEmpty()
                && hasOnlyType(getDefinition("tokenizer", definition.getString("tokenizer")), "standard")
                && !filters.isEmpty()
                && hasOnlyType(filters.getFirst(), "lowercase")
                && filters.stream()
                        .allMatch(filter ->
                                WORD_FILTERS.contains(filter.path("type").asString(""))
                                        && !filter.has("preserve_original"));
    }

    private static boolean hasOnlyType(JsonNode component, String type) {
        return component.size() == 1 && component.path("type").asString("").equals(type);
    }

    private Analyzer createNormalizer(JsonObjectReader definition) {
        definition.getChoice("type", "custom");
        List<String> filterNames = definition.listStrings("filter");
        for (String name : filterNames) {
            JsonNode filter = analysis.path("filter").path(name);
            String type = filter.path("type").asString(name);
            if (!isNormalizingFilter(type) || filter.has("preserve_original")) {
                throw definition.createError("cannot use the filter [" + name + "], which may not yield one token");
            }
        }
        return createChain(
                definition.listStrings("char_filter"), AnalysisComponents.Source.KEYWORD, filterNames, true, synonyms);
    }

    private static boolean isNormalizingFilter(String type) {
        return NORMALIZER_FILTERS.contains(type) || FactoryFilters.NORMALIZING_TYPES.contains(type);
    }

    private Analyzer createChain(
            List<String> characterFilterNames,
            AnalysisComponents.Source tokenizer,
            List<String> filterNames,
            boolean isNormalizer,
            SynonymCompiler synonymCompiler) {
        List<Filter<Reader>> characterFilters = characterFilterNames.stream()
                .map(name -> characterFiltersByName.computeIfAbsent(
                        name, _ -> createComponent("char_filter", name, this::createCharacterFilter)))
                .toList();
        List<Filter<TokenStream>> filters = new ArrayList<>();
        List<Filter<TokenStream>> normalizingFilters = new ArrayList<>();
        // As in OpenSearch, synonym rules pass neither earlier synonym filters nor preserve_original.
        List<Filter<TokenStream>> ruleFilters = new ArrayList<>();
        for (String name : filterNames) {
            JsonNode parameters = analysis.path("filter").path(name);
            boolean hasSynonyms = parameters.has("synonyms");
            boolean omitsFilters = hasSynonyms && !ruleFilters.equals(filters) && indexingVersion >= 3;
            try (Analyzer precedingChain = AnalysisChain.createChain(
                    characterFilters, tokenizer, omitsFilters ? ruleFilters : filters, List.of())) {
                Function<String, Filter<TokenStream>> factory = _ -> createComponent(
                        "filter",
                        name,
                        definition ->
                                AnalysisComponents.createTokenFilter(definition, precedingChain, synonymCompiler));
                // The rules of a synonym filter depend on the filters before it.
                filters.add(hasSynonyms ? factory.apply(name) : tokenFiltersByName.computeIfAbsent(name, factory));
                String type = parameters.path("type").asString(name);
                if (type.equals("icu_transform")) {
                    // Each use of the filter creates its transforms again, on every thread that analyzes a text.
                    IcuComponents.chargeLookups(parameters.path("id").asString(""));
                }
                if (!hasSynonyms) {
                    ruleFilters.add(
                            type.equals("asciifolding") && parameters.has("preserve_original")
                                    ? new Filter<>(ASCIIFoldingFilter::new)
                                    : filters.getLast());
                }
                // As in OpenSearch, an analyzer does not apply pattern_replace to a prefix or a fuzzy term.
                if (isNormalizingFilter(type) && (isNormalizer || !type.equals("pattern_replace"))) {
                    // With preserve_original, folding would yield two tokens.
                    normalizingFilters.add(
                            type.equals("asciifolding") ? new Filter<>(ASCIIFoldingFilter::new) : filters.getLast());
                }
            }
        }
        return AnalysisChain.createChain(characterFilters, tokenizer, filters, normalizingFilters);
    }
}
