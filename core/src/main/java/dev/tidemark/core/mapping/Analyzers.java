package dev.tidemark.core.mapping;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.SimpleAnalyzer;
import org.apache.lucene.analysis.core.StopAnalyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import tools.jackson.databind.JsonNode;

/** The analyzers and normalizers of one index: the built-in ones and those of its {@code analysis}. Thread-safe. */
public final class Analyzers {
    private static final String ERROR_TYPE = "illegal_argument_exception";
    private static final Set<String> NORMALIZER_FILTERS = Set.of("lowercase", "uppercase", "asciifolding", "trim");

    /** Irish and Turkish treat some capital letters of ASCII specially, and Thai has another tokenizer. */
    private static final Set<String> NON_WORD_LANGUAGES = Set.of("irish", "thai", "turkish");

    private final JsonNode analysis;
    private final Set<Analyzer> wordAnalyzers = ConcurrentHashMap.newKeySet();
    private final Map<String, Analyzer> analyzers = new ConcurrentHashMap<>();
    private final Map<String, Analyzer> normalizers = new HashMap<>();

    /** Validates every definition in {@code analysis}, whether or not a field uses it. */
    Analyzers(JsonNode analysis) {
        this.analysis = analysis;
        JsonObjectReader reader = new JsonObjectReader(analysis, "analysis", ERROR_TYPE);
        reader.listProperties("tokenizer")
                .forEach(entry -> createComponent("tokenizer", entry.getKey(), AnalysisComponents::createTokenizer));
        reader.listProperties("char_filter")
                .forEach(entry ->
                        createComponent("char_filter", entry.getKey(), AnalysisComponents::createCharacterFilter));
        reader.listProperties("filter")
                .forEach(entry -> createChain(List.of(), KeywordTokenizer::new, List.of(entry.getKey())));
        reader.listProperties("analyzer").forEach(entry -> getAnalyzer(entry.getKey()));
        normalizers.put(
                "lowercase", new AnalysisChain(List.of(), KeywordTokenizer::new, List.of(LowerCaseFilter::new)));
        reader.listProperties("normalizer")
                .forEach(entry -> normalizers.put(
                        entry.getKey(), createComponent("normalizer", entry.getKey(), this::createNormalizer)));
        reader.rejectUnreadKeys();
    }

    /** Returns the analyzer {@code name}, or throws {@link IllegalArgumentException}. */
    public Analyzer getAnalyzer(String name) {
        String resolvedName = name.equals("default") && !isDefined(name) ? "standard" : name;
        return analyzers.computeIfAbsent(resolvedName, key -> createComponent("analyzer", key, this::createAnalyzer));
    }

    /** Returns whether {@code analyzer} meets the conditions of a {@link WordTextField}. */
    boolean isWordAnalyzer(Analyzer analyzer) {
        return analyzer instanceof StandardAnalyzer standard
                ? standard.getMaxTokenLength() == StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH
                : wordAnalyzers.contains(analyzer);
    }

    boolean isDefined(String analyzerName) {
        return analysis.path("analyzer").has(analyzerName);
    }

    Analyzer getNormalizer(String name) {
        Analyzer normalizer = normalizers.get(name);
        if (normalizer == null) {
            throw new IllegalArgumentException("unknown normalizer [" + name + "]");
        }
        return normalizer;
    }

    /** Creates a component from its definition. A name without a definition is a type with default parameters. */
    private <T> T createComponent(String kind, String name, Function<JsonObjectReader, T> factory) {
        JsonNode definition = analysis.path(kind).get(name);
        JsonObjectReader reader = new JsonObjectReader(
                definition == null ? Json.MAPPER.createObjectNode().put("type", name) : definition,
                "analysis." + kind + "." + name,
                ERROR_TYPE);
        T component = factory.apply(reader);
        reader.rejectUnreadKeys();
        return component;
    }

    private Analyzer createAnalyzer(JsonObjectReader definition) {
        String type = definition.getString("type", "custom");
        return switch (type) {
            case "custom" ->
                createChain(
                        definition.listStrings("char_filter"),
                        createComponent(
                                "tokenizer", definition.getString("tokenizer"), AnalysisComponents::createTokenizer),
                        definition.listStrings("filter"));
            case "standard" -> {
                StandardAnalyzer analyzer =
                        new StandardAnalyzer(AnalysisComponents.getStopWords(definition, "_none_", false));
                analyzer.setMaxTokenLength(AnalysisComponents.getMaxTokenLength(definition));
                yield analyzer;
            }
            case "simple" -> new SimpleAnalyzer();
            case "whitespace" -> new WhitespaceAnalyzer();
            case "keyword" -> new KeywordAnalyzer();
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

    private Analyzer createNormalizer(JsonObjectReader definition) {
        definition.getChoice("type", "custom");
        List<String> filterNames = definition.listStrings("filter");
        for (String name : filterNames) {
            JsonNode filter = analysis.path("filter").path(name);
            if (!NORMALIZER_FILTERS.contains(filter.path("type").asString(name)) || filter.has("preserve_original")) {
                throw definition.createError("cannot use the filter [" + name + "], which may not yield one token");
            }
        }
        return createChain(definition.listStrings("char_filter"), KeywordTokenizer::new, filterNames);
    }

    private Analyzer createChain(
            List<String> characterFilterNames, Supplier<Tokenizer> tokenizer, List<String> filterNames) {
        List<UnaryOperator<Reader>> characterFilters = characterFilterNames.stream()
                .map(name -> createComponent("char_filter", name, AnalysisComponents::createCharacterFilter))
                .toList();
        List<UnaryOperator<TokenStream>> filters = new ArrayList<>();
        for (String name : filterNames) {
            try (Analyzer precedingChain = new AnalysisChain(characterFilters, tokenizer, filters)) {
                filters.add(createComponent(
                        "filter",
                        name,
                        definition -> AnalysisComponents.createTokenFilter(definition, precedingChain)));
            }
        }
        return new AnalysisChain(characterFilters, tokenizer, filters);
    }
}
