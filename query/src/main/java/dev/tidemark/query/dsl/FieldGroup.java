package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.TextMapping;
import dev.tidemark.mapping.TokenGraphs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One field, or several that {@code cross_fields} searches as one, with their boosts. Creates the query for a text. */
record FieldGroup(
        Map<FieldMapping, Float> boosts, MatchOptions options, FieldQueries fieldQueries, QueryBudget budget) {
    /** Returns null if {@code text} has no tokens. A null {@code analyzer} makes the whole text one value. */
    @Nullable
    Query createQuery(String text, @Nullable Analyzer analyzer) {
        boosts.forEach((_, _) -> budget.addText(text));
        String name = boosts.keySet().iterator().next().getName();
        boolean isPhrase = options.mode == MatchOptions.Mode.PHRASE || options.mode == MatchOptions.Mode.PHRASE_PREFIX;
        Query tokens;
        boolean isOptional = false;
        boolean lastIsPrefix = options.mode == MatchOptions.Mode.WORDS_PREFIX;
        if (analyzer == null) {
            tokens = new TermQuery(new Term(name, text));
            lastIsPrefix &= boosts.keySet().stream().allMatch(FieldQueries::hasStringTerms);
        } else {
            TextAnalysis analysis =
                    new TextAnalysis(analyzer, budget, boosts.keySet().stream().allMatch(FieldGroup::indexesSynonyms));
            analysis.setAutoGenerateMultiTermSynonymsPhraseQuery(usesSynonymPhrases());
            if (isPhrase) {
                tokens = analysis.createPhraseQuery(name, text, options.slop);
            } else if (options.operator == Occur.MUST || options.minimumShouldMatch != null) {
                tokens = analysis.createRequiredWords(name, text, options.operator);
            } else {
                tokens = analysis.createBooleanQuery(name, text, options.operator);
            }
            lastIsPrefix &= analysis.endsInPrefix();
            isOptional = analysis.hasOnlyStopWords();
        }
        if (tokens == null) {
            return null;
        }
        options.hasRequirableToken |= !isOptional;
        Query query = isPhrase
                ? translatePhrases(tokens, options.slop, options.mode == MatchOptions.Mode.PHRASE_PREFIX)
                : MinimumShouldMatch.applyMinimum(translateWords(tokens, lastIsPrefix), options.minimumShouldMatch);
        return applyGroupBoost(query);
    }

    Query applyGroupBoost(Query query) {
        return boosts.size() == 1
                ? QueryParser.applyBoost(query, boosts.values().iterator().next())
                : query;
    }

    private boolean usesSynonymPhrases() {
        return options.synonymPhrases && boosts.keySet().stream().allMatch(FieldGroup::hasPositions);
    }

    private static boolean indexesSynonyms(FieldMapping field) {
        return field instanceof TextMapping text && TokenGraphs.indexesSynonyms(text);
    }

    private static boolean hasPositions(FieldMapping field) {
        return field instanceof TextMapping text && text.hasPositions();
    }

    private Query translateWords(Query tokens, boolean lastIsPrefix) {
        if (!(tokens instanceof BooleanQuery words)) {
            return translateWord(tokens, lastIsPrefix);
        }
        BooleanQuery.Builder builder = new BooleanQuery.Builder();
        int remainingCount = words.clauses().size();
        for (BooleanClause word : words) {
            remainingCount--;
            builder.add(translateWord(word.query(), lastIsPrefix && remainingCount == 0), word.occur());
        }
        return builder.build();
    }

    /** Translates a token with its synonyms, each of which may have several tokens. */
    private Query translateWord(Query word, boolean isPrefix) {
        return switch (word) {
            case TermQuery term
            when isPrefix ->
                combineFields(field ->
                        fieldQueries.createPrefixQuery(field, term.getTerm().text()));
            case TermQuery term -> translateTerms(List.of(term.getTerm()));
            case SynonymQuery synonyms -> {
                FieldMapping field = boosts.keySet().iterator().next();
                if (boosts.size() > 1 || !field.isIndexed() || !FieldQueries.hasStringTerms(field)) {
                    yield translateTerms(synonyms.getTerms());
                }
                budget.addTerms(synonyms.getTerms().size());
                yield synonyms;
            }
            case BooleanQuery paths -> {
                BooleanQuery.Builder builder = new BooleanQuery.Builder();
                for (BooleanClause path : paths) {
                    builder.add(
                            isPrefix && usesSynonymPhrases()
                                    ? translatePhrases(path.query(), 0, true)
                                    : translateWord(path.query(), false),
                            path.occur());
                }
                yield builder.build();
            }
            default -> translatePhrases(word, 0, isPrefix);
        };
    }

    private Query translateTerms(List<Term> alternatives) {
        budget.addTerms(alternatives.size() * boosts.size());
        List<Query> disjuncts = new ArrayList<>();
        List<Term> scoredTerms = new ArrayList<>();
        List<Float> scoredBoosts = new ArrayList<>();
        boosts.forEach((field, boost) -> {
            for (Term alternative : alternatives) {
                Query query = createLeniently(() -> options.fuzziness == null
                        ? fieldQueries.createTermQuery(field, alternative.text())
                        : fieldQueries.createFuzzyQuery(field, alternative.text(), options.fuzziness));
                if (boosts.size() > 1 && query instanceof TermQuery term) {
                    scoredTerms.add(term.getTerm());
                    scoredBoosts.add(boost);
                } else {
                    disjuncts.add(applyFieldBoost(query, boost));
                }
            }
        });
        if (!scoredTerms.isEmpty()) {
            disjuncts.add(new ShardDependentQuery(new CrossFieldTerms(scoredTerms, scoredBoosts, options.tieBreaker)));
        }
        return QueryParser.combineDisjuncts(disjuncts, options.tieBreaker);
    }

    private Query translatePhrases(Query tokens, int slop, boolean lastIsPrefix) {
        if (!lastIsPrefix && (tokens instanceof TermQuery || tokens instanceof SynonymQuery)) {
            return translateWord(tokens, false);
        }
        List<Phrase> phrases = new ArrayList<>();
        for (Query path : tokens instanceof BooleanQuery paths
                ? paths.clauses().stream().map(BooleanClause::query).toList()
                : List.of(tokens)) {
            phrases.add(Phrase.fromQuery(path));
            budget.addTerms(boosts.size() * phrases.getLast().countTerms());
        }
        if (lastIsPrefix) {
            countExpansions(phrases, slop);
        }
        boolean needsPositions = phrases.size() > 1
                || phrases.stream().anyMatch(phrase -> phrase.terms().size() > 1);
        return combineFields(field -> {
            FieldQueries.checkSearchable(field);
            if (needsPositions ? !hasPositions(field) : !(field instanceof TextMapping)) {
                throw new IllegalArgumentException(
                        "field [" + field.getName() + "] has no positions, which a phrase query needs");
            }
            return lastIsPrefix
                    ? new ShardDependentQuery(
                            new Phrase.Prefixes(phrases, field.getName(), slop, options.maxExpansions))
                    : Phrase.createDisjunction(phrases, field.getName(), slop);
        });
    }

    /** Without slop, Lucene also limits the expanded terms, so phrases that end alike count once here. */
    private void countExpansions(List<Phrase> phrases, int slop) {
        Stream<List<BytesRef>> endings =
                phrases.stream().map(phrase -> phrase.terms().getLast());
        (slop == 0 ? endings.distinct() : endings).forEach(prefixes -> {
            boosts.forEach((_, _) -> prefixes.forEach(budget::addAutomatonTerm));
            budget.addTerms(boosts.size() * options.maxExpansions);
        });
    }

    Query combineFields(Function<FieldMapping, Query> factory) {
        List<Query> disjuncts = new ArrayList<>();
        boosts.forEach(
                (field, boost) -> disjuncts.add(applyFieldBoost(createLeniently(() -> factory.apply(field)), boost)));
        return QueryParser.combineDisjuncts(disjuncts, options.tieBreaker);
    }

    /** The boost of a single field is applied once, to its whole query. */
    private Query applyFieldBoost(Query query, float boost) {
        return boosts.size() == 1 ? query : QueryParser.applyBoost(query, boost);
    }

    /** Leniency covers a value or query that does not suit the field's type, but no exceeded limit. */
    private Query createLeniently(Supplier<Query> factory) {
        try {
            return factory.get();
        } catch (IllegalArgumentException | ApiException e) {
            if (!options.lenient
                    || (e instanceof ApiException error && !error.getType().equals("parse_exception"))) {
                throw e;
            }
            return FieldQueries.NO_MATCH;
        }
    }
}
