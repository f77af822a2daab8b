package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.cache.TermSet;
import dev.tidemark.query.dsl.ColumnQuery;
import dev.tidemark.query.dsl.CrossFieldTerms;
import dev.tidemark.query.dsl.DeferredRewriteQuery;
import dev.tidemark.query.dsl.FunctionScoreQuery;
import dev.tidemark.query.dsl.NestedQuery;
import dev.tidemark.query.dsl.ShardDependentQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the queries of one search to plans for one shard. Where {@link RewriteCheck} requires it, Lucene rewrites them first,
 * so that sums round as Lucene's do. Not thread-safe.
 */
public final class QueryPlanner {
    private final LiveSearcher searcher;
    private final QueryAnalysis analysis;

    /** {@code boost} matters also where no score is {@code needed}, since a {@code min_score} applies to boosted scores. */
    private record Scoring(float boost, boolean needed) {
        static final Scoring NONE = new Scoring(1, false);

        Scoring dropScores() {
            return new Scoring(boost, false);
        }
    }

    public QueryPlanner(LiveSearcher searcher) {
        this(searcher, new QueryAnalysis());
    }

    /** The planners of one search share {@code analysis}. */
    public QueryPlanner(LiveSearcher searcher, QueryAnalysis analysis) {
        this.searcher = searcher;
        this.analysis = analysis;
    }

    public Plan createPlan(Query query, boolean scored) throws IOException {
        return compileQuery(analysis.needsRewrite(query) ? searcher.rewrite(query) : query, new Scoring(1, scored));
    }

    private Plan compileQuery(Query query, Scoring scoring) throws IOException {
        boolean scored = scoring.needed();
        float constantScore = scored ? scoring.boost() : 0;
        return switch (query) {
            case TermQuery term ->
                scored
                        ? wrapTerm(createScoredTerm(
                                term.getTerm(), () -> scoring.boost() * searcher.computeIdf(term.getTerm())))
                        : KeywordPlan.wrapPlan(
                                searcher,
                                new TermSet(
                                        term.getTerm().field(), term.getTerm().bytes()),
                                wrapTerm(new TermPlan(searcher.findTerm(term.getTerm()), null)));
            case BoostQuery boosted ->
                compileQuery(
                        boosted.getQuery(), new Scoring(checkWeight(boosted.getBoost() * scoring.boost()), scored));
            case BooleanQuery bool -> compileBoolean(bool, scoring);
            case DisjunctionMaxQuery best ->
                createMaximum(compileQueries(best.getDisjuncts(), scoring), best.getTieBreakerMultiplier(), scored);
            case ConstantScoreQuery constant -> {
                Plan filter = compileQuery(constant.getQuery(), Scoring.NONE);
                yield scored ? new ConstantPlan(filter, constantScore) : filter;
            }
            case MatchAllDocsQuery _ -> new ConstantPlan(null, constantScore);
            case MatchNoDocsQuery _ -> new DisjunctionPlan(List.of(), 1, 1, false);
            case ColumnQuery column ->
                new ColumnPlan(
                        column.getCondition(),
                        column.isIndexed() ? createLucenePlan(query, List.of(), Scoring.NONE) : null,
                        constantScore);
            case MultiTermQuery terms when isTermSet(terms) -> compileTermSet(terms, constantScore);
            case ShardDependentQuery _ -> compileCrossFieldWord(query, scoring);
            case FunctionScoreQuery function -> compileFunctions(function, scoring);
            case NestedQuery nested -> compileNested(nested, scoring);
            case SynonymQuery synonyms when hasNoBoosts(synonyms) -> compileSynonyms(synonyms, scoring);
            case PhraseQuery phrase -> compilePhrase(phrase, scoring);
            case MultiPhraseQuery phrase -> {
                List<Plan> positions = new ArrayList<>();
                for (Term[] terms : phrase.getTermArrays()) {
                    TermInSetQuery position = new TermInSetQuery(
                            terms[0].field(), Stream.of(terms).map(Term::bytes).toList());
                    positions.add(new TermSetPlan(searcher, position, TermSet.decodeTerms(position), 0));
                }
                yield createLucenePlan(query, positions, scoring);
            }
            case DeferredRewriteQuery _ ->
                new ConstantPlan(createLucenePlan(query, List.of(), Scoring.NONE), constantScore);
            default -> {
                MultiTermQuery terms = unwrapMultiTermQuery(query);
                yield terms == null
                        ? createLucenePlan(query, List.of(), scoring)
                        : compileTermSet(terms, constantScore);
            }
        };
    }

    private Plan compileTermSet(MultiTermQuery query, float score) throws IOException {
        TermSet terms = analysis.findTerms(query);
        Plan postings = new TermSetPlan(searcher, query, terms, score);
        return terms == null ? postings : KeywordPlan.wrapPlan(searcher, terms, postings);
    }

    static boolean isTermSet(MultiTermQuery query) {
        return query.getRewriteMethod().equals(MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE);
    }

    /** The boosts need the live documents of each term counted, so they are computed only once a match is scored. */
    private Plan compileCrossFieldWord(Query query, Scoring scoring) throws IOException {
        CrossFieldTerms word = Objects.requireNonNull(ShardDependentQuery.findCrossFieldTerms(query));

        List<Plan> terms = new ArrayList<>(word.terms().size());
        var boosts = new Object() {
            private float @Nullable [] values;

            float getBoost(int index) throws IOException {
                values = values == null ? word.computeBoosts(searcher) : values;
                return values[index] * scoring.boost();
            }
        };
        for (Term term : word.terms()) {
            int index = terms.size();
            terms.add(wrapTerm(
                    scoring.needed()
                            ? createScoredTerm(term, () -> boosts.getBoost(index) * searcher.computeIdf(term))
                            : new TermPlan(searcher.findTerm(term), null)));
        }
        return terms.size() == 1 ? terms.getFirst() : createMaximum(terms, word.tieBreaker(), scoring.needed());
    }

    private static Plan wrapTerm(TermPlan term) {
        return term.getTerm().mayHaveCombinedPostings() ? TextShape.wrapTerm(term) : term;
    }

    private static Plan createMaximum(List<Plan> clauses, float tieBreaker, boolean scored) {
        Function<List<Plan>, Plan> factory = plans -> new DisjunctionPlan(plans, 1, tieBreaker, scored);
        return tieBreaker == 0 || !scored ? TextShape.createMaximum(clauses, factory) : factory.apply(clauses);
    }

    private List<Plan> compileQueries(Collection<Query> queries, Scoring scoring) throws IOException {
        List<Plan> plans = new ArrayList<>(queries.size());
        for (Query query : queries) {
            plans.add(compileQuery(query, scoring));
        }
        return plans;
    }

    private List<Plan> compileTerms(List<Term> terms) throws IOException {
        List<Plan> plans = new ArrayList<>(terms.size());
        for (Term term : terms) {
            plans.add(new TermPlan(searcher.findTerm(term), null));
        }
        return plans;
    }

    /**
     * An exact phrase occurs at most once for each occurrence of its first term. The other terms do not bound its score,
     * because an analyzer can emit the first one twice at a position.
     */
    private Plan compilePhrase(PhraseQuery phrase, Scoring scoring) throws IOException {
        List<Plan> terms = compileTerms(List.of(phrase.getTerms()));
        if (scoring.needed() && phrase.getSlop() == 0 && !terms.isEmpty()) {
            terms.set(0, createScoredTerm(phrase.getTerms()[0], () -> {
                double idfSum = 0;
                for (Term term : phrase.getTerms()) {
                    idfSum += searcher.computeIdf(term);
                }
                return scoring.boost() * (float) idfSum;
            }));
        }
        if (terms.size() > 1 && phrase.getSlop() <= ProximityPlan.MAX_SLOP) {
            terms.add(new ProximityPlan(searcher, phrase));
        }
        return createLucenePlan(phrase, terms, scoring);
    }

    private TermPlan createScoredTerm(Term term, IOSupplier<Float> weight) throws IOException {
        return new TermPlan(searcher.findTerm(term), () -> {
            searcher.checkDeadline();
            return new TermWeight(checkWeight(weight.get()), searcher.getNormalization(term.field()));
        });
    }

    private static float checkWeight(float weight) {
        if (Float.isInfinite(weight)) {
            throw new IllegalArgumentException("the product of the [boost] values is too large");
        }
        return weight;
    }

    private Plan compileSynonyms(SynonymQuery query, Scoring scoring) throws IOException {
        if (!scoring.needed()) {
            return createDisjunction(compileTerms(query.getTerms()), 1, false);
        }
        float lowestIdf = Float.MAX_VALUE;
        for (Term term : query.getTerms()) {
            lowestIdf = Math.min(lowestIdf, searcher.computeIdf(term));
        }
        float weight = scoring.boost() * lowestIdf;
        List<TermPlan> terms = new ArrayList<>();
        for (Term term : query.getTerms()) {
            terms.add(createScoredTerm(term, () -> weight));
        }
        return new SynonymPlan(terms, weight);
    }

    private static boolean hasNoBoosts(SynonymQuery query) {
        SynonymQuery.Builder unboosted = new SynonymQuery.Builder(query.getField());
        query.getTerms().forEach(unboosted::addTerm);
        return unboosted.build().equals(query);
    }

    private Plan compileBoolean(BooleanQuery query, Scoring scoring) throws IOException {
        List<Plan> required = new ArrayList<>();
        List<Query> optional = new ArrayList<>();
        List<Plan> prohibited = new ArrayList<>();

        for (BooleanClause clause : query.clauses()) {
            switch (clause.occur()) {
                case MUST -> required.add(compileQuery(clause.query(), scoring));
                case FILTER -> required.add(compileQuery(clause.query(), scoring.dropScores()));
                case SHOULD -> optional.add(clause.query());
                case MUST_NOT -> prohibited.add(compileQuery(clause.query(), scoring.dropScores()));
            }
        }
        int minClauseCount = Math.max(query.getMinimumNumberShouldMatch(), required.isEmpty() ? 1 : 0);
        Plan addition = null;
        if (minClauseCount > 0) {
            required.add(createDisjunction(compileQueries(optional, scoring), minClauseCount, scoring.needed()));
        } else if (scoring.needed() && !optional.isEmpty()) {
            addition = createDisjunction(compileQueries(optional, scoring), 1, true);
        }
        if (addition != null || !prohibited.isEmpty()) {
            return new BooleanPlan(required, addition, prohibited);
        }
        return required.size() == 1
                ? required.getFirst()
                : TextShape.createSum(required, required.size(), plans -> new BooleanPlan(plans, null, List.of()));
    }

    private static Plan createDisjunction(List<Plan> clauses, int minClauseCount, boolean scored) {
        return clauses.size() == 1 && minClauseCount == 1
                ? clauses.getFirst()
                : TextShape.createSum(
                        clauses, minClauseCount, plans -> new DisjunctionPlan(plans, minClauseCount, 1, scored));
    }

    private Plan compileFunctions(FunctionScoreQuery query, Scoring scoring) throws IOException {
        if (query.boostsResult()) {
            return compileFunctions(query.applyResultBoost(scoring.boost()), new Scoring(1, scoring.needed()));
        }
        if (!scoring.needed() && !query.getFormula().hasMinScore()) {
            return compileQuery(query.getQuery(), scoring);
        }
        List<@Nullable Plan> filters = new ArrayList<>();
        for (FunctionScoreQuery.ScoreFunction function : query.getFunctions()) {
            filters.add(function.filter() == null ? null : compileQuery(function.filter(), Scoring.NONE));
        }
        return new FunctionPlan(
                query,
                compileQuery(query.getQuery(), new Scoring(scoring.boost(), query.needsQueryScore())),
                filters,
                scoring.needed());
    }

    private Plan compileNested(NestedQuery query, Scoring scoring) throws IOException {
        float constantScore = scoring.needed() ? query.computeConstantScore(searcher, scoring.boost()) : 0;
        boolean scoresObjects = Float.isNaN(constantScore);
        Plan plan = createPlan(query.getCandidates().filter(), false);
        if (scoresObjects || !query.getCandidates().exact()) {
            Plan objectTest = createLucenePlan(query, List.of(), scoresObjects ? scoring : Scoring.NONE)
                    .testLast();
            plan = new BooleanPlan(new ArrayList<>(List.of(plan, objectTest)), null, List.of());
        }
        return scoresObjects || constantScore == 0 ? plan : new ConstantPlan(plan, constantScore);
    }

    private LucenePlan createLucenePlan(Query query, List<Plan> preconditions, Scoring scoring) {
        return scoring.needed()
                ? new LucenePlan(
                        () -> searcher.createCachedWeight(query, ScoreMode.COMPLETE, scoring.boost()),
                        preconditions,
                        Float.NaN)
                : new LucenePlan(
                        () -> searcher.createCachedWeight(query, ScoreMode.COMPLETE_NO_SCORES, 1), preconditions, 0);
    }

    /** Lucene rewrites such a query to a wrapper whose class is not public. Returns null for any other query. */
    private @Nullable MultiTermQuery unwrapMultiTermQuery(Query query) throws IOException {
        List<Query> leaves = new ArrayList<>(1);
        query.visit(new QueryVisitor() {
            @Override
            public void consumeTerms(Query leaf, Term... terms) {
                leaves.add(leaf);
            }

            @Override
            public void consumeTermsMatching(Query leaf, String field, Supplier<ByteRunAutomaton> automaton) {
                leaves.add(leaf);
            }
        });
        return leaves.size() == 1
                        && leaves.getFirst() instanceof MultiTermQuery terms
                        && MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE
                                .rewrite(searcher, terms)
                                .equals(query)
                ? terms
                : null;
    }
}
