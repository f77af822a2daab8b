package dev.tidemark.core.mapping;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.mapping.AnalysisChain.Filter;
import java.io.Reader;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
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
import org.apache.lucene.analysis.miscellaneous.SetKeywordMarkerFilter;
import org.apache.lucene.analysis.miscellaneous.TrimFilter;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;

/** Creates the parts of a custom analyzer from their definitions. */
final class AnalysisComponents {
    private static final int MAX_TOKEN_LENGTH = 255;

    private AnalysisComponents() {}

    static Supplier<Tokenizer> createTokenizer(JsonObjectReader definition) {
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
            default -> throw definition.createError("has the unsupported tokenizer type [" + type + "]");
        };
    }

    static int getMaxTokenLength(JsonObjectReader definition) {
        return definition.getInt("max_token_length", MAX_TOKEN_LENGTH, 1, MAX_TOKEN_LENGTH);
    }

    static Filter<Reader> createCharacterFilter(JsonObjectReader definition) {
        if (definition.getChoice("type", "html_strip", "mapping").equals("html_strip")) {
            return new Filter<>(HTMLStripCharFilter::new);
        }
        NormalizeCharMap.Builder builder = new NormalizeCharMap.Builder();
        double maxExpansion = 1;
        for (String rule : definition.listStrings("mappings")) {
            String[] sides = rule.split("=>", -1);
            if (sides.length != 2
                    || rule.contains("\\")
                    || sides[1].trim().length() > 4 * sides[0].trim().length()) {
                throw definition.createError("has the invalid rule [" + rule
                        + "]; expected [a => b] without escapes, where b is at most 4 times as long as a");
            }
            builder.add(sides[0].trim(), sides[1].trim());
            maxExpansion = Math.max(
                    maxExpansion,
                    (double) sides[1].trim().length() / sides[0].trim().length());
        }
        NormalizeCharMap rules = builder.build();
        return new Filter<>(input -> new MappingCharFilter(rules, input), maxExpansion);
    }

    /** Creates a token filter. {@code precedingChain} analyzes the rules of a synonym filter. */
    static Filter<TokenStream> createTokenFilter(
            JsonObjectReader definition, Analyzer precedingChain, SynonymCompiler synonyms) {
        String type = definition.getString("type");
        return switch (type) {
            case "lowercase" -> new Filter<>(LowerCaseFilter::new);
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
                new Filter<>(Languages.createStemmer(
                        definition.getString("language", definition.getString("name", "porter"))));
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
                int minimum = definition.getInt("min_gram", 1, 1, MAX_TOKEN_LENGTH);
                int maximum = definition.getInt("max_gram", 2, minimum, MAX_TOKEN_LENGTH);
                boolean preserveOriginal = definition.getBoolean("preserve_original", false);
                yield new Filter<>(
                        input -> new EdgeNGramTokenFilter(input, minimum, maximum, preserveOriginal),
                        maximum - minimum + (preserveOriginal ? 2 : 1));
            }
            case "synonym", "synonym_graph" ->
                synonyms.createFilter(definition, type.equals("synonym_graph"), precedingChain);
            default -> throw definition.createError("has the unsupported token filter type [" + type + "]");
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
