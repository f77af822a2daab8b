package dev.tidemark.mapping;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenFilterFactory;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.bg.BulgarianAnalyzer;
import org.apache.lucene.analysis.bn.BengaliAnalyzer;
import org.apache.lucene.analysis.br.BrazilianAnalyzer;
import org.apache.lucene.analysis.ca.CatalanAnalyzer;
import org.apache.lucene.analysis.cjk.CJKAnalyzer;
import org.apache.lucene.analysis.ckb.SoraniAnalyzer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.el.GreekAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.et.EstonianAnalyzer;
import org.apache.lucene.analysis.eu.BasqueAnalyzer;
import org.apache.lucene.analysis.fa.PersianAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.ga.IrishAnalyzer;
import org.apache.lucene.analysis.gl.GalicianAnalyzer;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.hu.HungarianAnalyzer;
import org.apache.lucene.analysis.hy.ArmenianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.lt.LithuanianAnalyzer;
import org.apache.lucene.analysis.lv.LatvianAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ro.RomanianAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.sr.SerbianAnalyzer;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.th.ThaiAnalyzer;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;
import org.jspecify.annotations.Nullable;

/** Lucene's language analyzers, stop words and stemmers, under OpenSearch's names. */
final class Languages {
    /** The default stop words of a language, and the constructor of its analyzer from stop words. */
    record Language(Supplier<CharArraySet> stopWords, Function<CharArraySet, Analyzer> analyzerFactory) {}

    private static final Map<String, Language> LANGUAGES = Map.ofEntries(
            Map.entry("arabic", new Language(ArabicAnalyzer::getDefaultStopSet, ArabicAnalyzer::new)),
            Map.entry("armenian", new Language(ArmenianAnalyzer::getDefaultStopSet, ArmenianAnalyzer::new)),
            Map.entry("basque", new Language(BasqueAnalyzer::getDefaultStopSet, BasqueAnalyzer::new)),
            Map.entry("bengali", new Language(BengaliAnalyzer::getDefaultStopSet, BengaliAnalyzer::new)),
            Map.entry("brazilian", new Language(BrazilianAnalyzer::getDefaultStopSet, BrazilianAnalyzer::new)),
            Map.entry("bulgarian", new Language(BulgarianAnalyzer::getDefaultStopSet, BulgarianAnalyzer::new)),
            Map.entry("catalan", new Language(CatalanAnalyzer::getDefaultStopSet, CatalanAnalyzer::new)),
            Map.entry("cjk", new Language(CJKAnalyzer::getDefaultStopSet, CJKAnalyzer::new)),
            Map.entry("czech", new Language(CzechAnalyzer::getDefaultStopSet, CzechAnalyzer::new)),
            Map.entry("danish", new Language(DanishAnalyzer::getDefaultStopSet, DanishAnalyzer::new)),
            Map.entry("dutch", new Language(DutchAnalyzer::getDefaultStopSet, DutchAnalyzer::new)),
            Map.entry("english", new Language(EnglishAnalyzer::getDefaultStopSet, EnglishAnalyzer::new)),
            Map.entry("estonian", new Language(EstonianAnalyzer::getDefaultStopSet, EstonianAnalyzer::new)),
            Map.entry("finnish", new Language(FinnishAnalyzer::getDefaultStopSet, FinnishAnalyzer::new)),
            Map.entry("french", new Language(FrenchAnalyzer::getDefaultStopSet, FrenchAnalyzer::new)),
            Map.entry("galician", new Language(GalicianAnalyzer::getDefaultStopSet, GalicianAnalyzer::new)),
            Map.entry("german", new Language(GermanAnalyzer::getDefaultStopSet, GermanAnalyzer::new)),
            Map.entry("greek", new Language(GreekAnalyzer::getDefaultStopSet, GreekAnalyzer::new)),
            Map.entry("hindi", new Language(HindiAnalyzer::getDefaultStopSet, HindiAnalyzer::new)),
            Map.entry("hungarian", new Language(HungarianAnalyzer::getDefaultStopSet, HungarianAnalyzer::new)),
            Map.entry("indonesian", new Language(IndonesianAnalyzer::getDefaultStopSet, IndonesianAnalyzer::new)),
            Map.entry("irish", new Language(IrishAnalyzer::getDefaultStopSet, IrishAnalyzer::new)),
            Map.entry("italian", new Language(ItalianAnalyzer::getDefaultStopSet, ItalianAnalyzer::new)),
            Map.entry("latvian", new Language(LatvianAnalyzer::getDefaultStopSet, LatvianAnalyzer::new)),
            Map.entry("lithuanian", new Language(LithuanianAnalyzer::getDefaultStopSet, LithuanianAnalyzer::new)),
            Map.entry("norwegian", new Language(NorwegianAnalyzer::getDefaultStopSet, NorwegianAnalyzer::new)),
            Map.entry("persian", new Language(PersianAnalyzer::getDefaultStopSet, PersianAnalyzer::new)),
            Map.entry("portuguese", new Language(PortugueseAnalyzer::getDefaultStopSet, PortugueseAnalyzer::new)),
            Map.entry("romanian", new Language(RomanianAnalyzer::getDefaultStopSet, RomanianAnalyzer::new)),
            Map.entry("russian", new Language(RussianAnalyzer::getDefaultStopSet, RussianAnalyzer::new)),
            Map.entry("serbian", new Language(SerbianAnalyzer::getDefaultStopSet, SerbianAnalyzer::new)),
            Map.entry("sorani", new Language(SoraniAnalyzer::getDefaultStopSet, SoraniAnalyzer::new)),
            Map.entry("spanish", new Language(SpanishAnalyzer::getDefaultStopSet, SpanishAnalyzer::new)),
            Map.entry("swedish", new Language(SwedishAnalyzer::getDefaultStopSet, SwedishAnalyzer::new)),
            Map.entry("thai", new Language(ThaiAnalyzer::getDefaultStopSet, ThaiAnalyzer::new)),
            Map.entry("turkish", new Language(TurkishAnalyzer::getDefaultStopSet, TurkishAnalyzer::new)));

    /** The stemmers that are neither Snowball's nor named like their Lucene factory. */
    private static final Map<String, String> STEMMER_FACTORIES = Map.of(
            "english", "porterStem",
            "porter", "porterStem",
            "light_english", "kStem",
            "kstem", "kStem",
            "possessive_english", "englishPossessive",
            "arabic", "arabicStem",
            "greek", "greekStem",
            "hindi", "hindiStem",
            "indonesian", "indonesianStem");

    private Languages() {}

    static @Nullable Language findLanguage(String name) {
        return LANGUAGES.get(name);
    }

    static boolean hasSnowballStemmer(String className) {
        return Languages.class.getClassLoader().getResource("org/tartarus/snowball/ext/" + className + "Stemmer.class")
                != null;
    }

    static UnaryOperator<TokenStream> createStemmer(String name) {
        if (!name.matches("[a-z]+(_[a-z]+)?2?")) {
            throw new IllegalArgumentException("unknown stemmer [" + name + "]");
        }
        String factoryName =
                STEMMER_FACTORIES.getOrDefault(name, name.replaceFirst("^(light|minimal)_(.*)", "$2$1") + "Stem");
        String language = name.equals("porter2") ? "english" : name.equals("german2") ? "german" : name;
        String snowballName = Character.toUpperCase(language.charAt(0)) + language.substring(1);
        try {
            if (!STEMMER_FACTORIES.containsKey(name) && hasSnowballStemmer(snowballName)) {
                return input -> new SnowballFilter(input, snowballName);
            }
            return TokenFilterFactory.forName(factoryName, new HashMap<>())::create;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("unknown stemmer [" + name + "]", e);
        }
    }
}
