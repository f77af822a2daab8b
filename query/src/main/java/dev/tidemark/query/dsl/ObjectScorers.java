package dev.tidemark.query.dsl;

import dev.tidemark.mapping.NestedMapping;
import dev.tidemark.mapping.NestedObjects;
import dev.tidemark.mapping.NumericMapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.BytesRefIterator;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Compiles the query of a {@link NestedQuery} to a function of one object, which scores as Lucene would if each object were a document. Not thread-safe. */
final class ObjectScorers {
    static final float NO_MATCH = -1;

    private static final int WORK_PER_DEADLINE_CHECK = 1 << 20;

    private final NestedMapping nested;
    private final ShardSearcher searcher;
    private final Map<TermInSetQuery, BytesRefHash> termSets;
    private int clauseCount;
    private long uncheckedWork;

    interface ObjectScorer {
        /** Returns the score of the current object, or {@link #NO_MATCH}. */
        float scoreObject(NestedObjects object);
    }

    /** {@code constantScore} is NaN unless every match has it. */
    record Clause(ObjectScorer scorer, float constantScore) {}

    /** {@code termSets} is a thread-safe cache. */
    ObjectScorers(NestedMapping nested, ShardSearcher searcher, Map<TermInSetQuery, BytesRefHash> termSets) {
        this.termSets = termSets;
        this.nested = nested;
        this.searcher = searcher;
    }

    /** Returns how often the compiled queries may read each byte of an object. */
    int getClauseCount() {
        return clauseCount;
    }

    /** Checks the deadline at intervals. A unit of {@code work} is a clause or a byte of an object. */
    void addWork(int work) {
        uncheckedWork += work;
        if (uncheckedWork > WORK_PER_DEADLINE_CHECK) {
            uncheckedWork = 0;
            searcher.checkDeadline();
        }
    }

    private boolean seekField(NestedObjects object, int ordinal) {
        addWork(object.getObjectLength());
        return object.seekField(ordinal);
    }

    /** {@link NestedCandidates} has accepted {@code query}. */
    Clause compileQuery(Query query, float boost, boolean scored) throws IOException {
        clauseCount++;
        float score = scored ? boost : 0;
        if (Float.isInfinite(score)) {
            throw new IllegalArgumentException("the product of the [boost] values is too large");
        }
        return switch (query) {
            case BooleanQuery bool -> compileBoolean(bool, boost, scored);
            case BoostQuery boosted -> compileQuery(boosted.getQuery(), boost * boosted.getBoost(), scored);
            case ConstantScoreQuery constant -> {
                ObjectScorer filter = compileQuery(constant.getQuery(), score, false).scorer;
                yield score == 0
                        ? new Clause(filter, 0)
                        : new Clause(object -> filter.scoreObject(object) == NO_MATCH ? NO_MATCH : score, score);
            }
            case DisjunctionMaxQuery best -> compileBest(best, boost, scored);
            case MatchAllDocsQuery _ -> new Clause(_ -> score, score);
            case MatchNoDocsQuery _ -> new Clause(_ -> NO_MATCH, 0);
            case TermQuery term
            when nested.findOrdinal(term.getTerm().field()) < 0 ->
                compileExists(term.getTerm().text(), score);
            case DeferredRewriteQuery deferred ->
                compileExists(((FieldExistsQuery) deferred.getQuery()).getField(), score);
            case TermQuery term -> compileSynonyms(List.of(term.getTerm()), boost, scored);
            case SynonymQuery synonyms -> compileSynonyms(synonyms.getTerms(), boost, scored);
            case PhraseQuery phrase -> compilePhrase(phrase, boost, scored);
            case TermInSetQuery terms -> {
                BytesRefHash termSet = getTermSet(terms);
                yield compileTermTest(terms.getField(), term -> termSet.find(term) >= 0, score);
            }
            case PrefixQuery prefix ->
                compileTermTest(
                        prefix.getField(),
                        term -> StringHelper.startsWith(term, prefix.getPrefix().bytes()),
                        score);
            case TermRangeQuery range -> compileTermTest(range.getField(), term -> containsTerm(range, term), score);
            case ColumnQuery column ->
                compileNumberTest(column.getCondition().fieldName(), column.getCondition()::containsValue, score);
            case RangeSetQuery ranges ->
                compileNumberTest(ranges.getEnclosingRange().fieldName(), ranges::containsValue, score);
            default -> throw new IllegalStateException("unexpected query in [nested]: " + query);
        };
    }

    private List<Clause> compileQueries(Collection<Query> queries, float boost, boolean scored) throws IOException {
        List<Clause> clauses = new ArrayList<>();
        for (Query query : queries) {
            clauses.add(compileQuery(query, boost, scored));
        }
        return clauses;
    }

    private static ObjectScorer[] listScorers(List<Clause> clauses) {
        return clauses.stream().map(Clause::scorer).toArray(ObjectScorer[]::new);
    }

    private Clause compileBoolean(BooleanQuery bool, float boost, boolean scored) throws IOException {
        List<Clause> requiredClauses = compileQueries(bool.getClauses(Occur.FILTER), boost, false);
        requiredClauses.addAll(compileQueries(bool.getClauses(Occur.MUST), boost, scored));
        ObjectScorer[] required = listScorers(requiredClauses);
        ObjectScorer[] optional = listScorers(compileQueries(bool.getClauses(Occur.SHOULD), boost, scored));
        ObjectScorer[] prohibited = listScorers(compileQueries(bool.getClauses(Occur.MUST_NOT), boost, false));
        int minOptionalCount = Math.max(bool.getMinimumNumberShouldMatch(), required.length == 0 ? 1 : 0);
        double constantSum = 0;
        for (Clause clause : requiredClauses) {
            constantSum += clause.constantScore;
        }
        ObjectScorer scorer = object -> {
            double sum = 0;
            for (ObjectScorer clause : required) {
                float score = clause.scoreObject(object);
                if (score == NO_MATCH) {
                    return NO_MATCH;
                }
                sum += score;
            }
            for (ObjectScorer clause : prohibited) {
                if (clause.scoreObject(object) != NO_MATCH) {
                    return NO_MATCH;
                }
            }
            int matchCount = 0;
            for (int i = 0; i < optional.length && (scored || matchCount < minOptionalCount); i++) {
                float score = optional[i].scoreObject(object);
                matchCount += score == NO_MATCH ? 0 : 1;
                sum += Math.max(score, 0);
            }
            return matchCount < minOptionalCount ? NO_MATCH : (float) sum;
        };
        return new Clause(scorer, scored && optional.length > 0 ? Float.NaN : (float) constantSum);
    }

    private Clause compileBest(DisjunctionMaxQuery best, float boost, boolean scored) throws IOException {
        ObjectScorer[] disjuncts = listScorers(compileQueries(best.getDisjuncts(), boost, scored));
        ObjectScorer scorer = object -> {
            float maximum = NO_MATCH;
            double sum = 0;
            for (ObjectScorer disjunct : disjuncts) {
                float score = disjunct.scoreObject(object);
                maximum = Math.max(maximum, score);
                sum += Math.max(score, 0);
            }
            return maximum == NO_MATCH
                    ? NO_MATCH
                    : (float) (maximum + (sum - maximum) * best.getTieBreakerMultiplier());
        };
        return new Clause(scorer, scored ? Float.NaN : 0);
    }

    private Clause compileExists(String name, float score) {
        int ordinal = nested.findOrdinal(name);
        return new Clause(
                name.equals(nested.getPath())
                        ? object -> object.getObjectLength() > 0 ? score : NO_MATCH
                        : object -> seekField(object, ordinal) ? score : NO_MATCH,
                score);
    }

    private Clause compileNumberTest(String fieldName, LongPredicate test, float score) {
        int ordinal = nested.findOrdinal(fieldName);
        ObjectScorer scorer = object -> {
            if (seekField(object, ordinal)) {
                while (object.hasNextValue()) {
                    if (test.test(object.readNumber())) {
                        return score;
                    }
                }
            }
            return NO_MATCH;
        };
        return new Clause(scorer, score);
    }

    private Clause compileTermTest(String fieldName, Predicate<BytesRef> test, float score) {
        int ordinal = nested.findOrdinal(fieldName);
        ObjectScorer scorer = object -> {
            if (seekField(object, ordinal)) {
                object.readNorm();
                while (object.hasNextValue()) {
                    if (test.test(object.readTerm())) {
                        return score;
                    }
                }
            }
            return NO_MATCH;
        };
        return new Clause(scorer, score);
    }

    private BytesRefHash getTermSet(TermInSetQuery query) throws IOException {
        BytesRefHash terms = termSets.get(query);
        if (terms == null) {
            terms = new BytesRefHash();
            BytesRefIterator iterator = query.getBytesRefIterator();
            for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
                if (term.length <= IndexWriter.MAX_TERM_LENGTH) {
                    terms.add(term);
                }
            }
            termSets.put(query, terms);
        }
        return terms;
    }

    private static boolean containsTerm(TermRangeQuery range, BytesRef term) {
        return (range.getLowerTerm() == null || term.compareTo(range.getLowerTerm()) >= (range.includesLower() ? 0 : 1))
                && (range.getUpperTerm() == null
                        || range.getUpperTerm().compareTo(term) >= (range.includesUpper() ? 0 : 1));
    }

    /** Scores {@code terms} as one term, with their highest document frequency. */
    private Clause compileSynonyms(List<Term> terms, float boost, boolean scored) throws IOException {
        String fieldName = terms.getFirst().field();
        int ordinal = nested.findOrdinal(fieldName);
        BytesRef firstTerm = terms.getFirst().bytes();
        // As in Lucene's SynonymQuery, a term adds its frequency as often as the query lists it.
        Map<BytesRef, Integer> countsByTerm =
                terms.stream().collect(Collectors.toMap(Term::bytes, _ -> 1, Integer::sum));
        ToIntFunction<BytesRef> counter = terms.size() == 1
                ? term -> firstTerm.bytesEquals(term) ? 1 : 0
                : term -> countsByTerm.getOrDefault(term, 0);
        Predicate<BytesRef> test = term -> counter.applyAsInt(term) > 0;
        if (!scored) {
            return compileTermTest(fieldName, test, 0);
        }
        long objectCount = 0;
        for (Term term : terms) {
            objectCount = Math.max(objectCount, searcher.countOccurrences(term));
        }
        SimScorer similarity = createSimilarity(fieldName, boost, List.of(objectCount));
        if (nested.getFields().get(ordinal) instanceof NumericMapping) {
            return compileTermTest(fieldName, test, similarity.score(1, 1));
        }
        ObjectScorer scorer = object -> {
            if (!seekField(object, ordinal)) {
                return NO_MATCH;
            }
            byte norm = object.readNorm();
            int frequency = 0;
            while (object.hasNextValue()) {
                frequency += counter.applyAsInt(object.readTerm());
            }
            return frequency == 0 ? NO_MATCH : similarity.score(frequency, norm);
        };
        return new Clause(scorer, Float.NaN);
    }

    private Clause compilePhrase(PhraseQuery phrase, float boost, boolean scored) throws IOException {
        Term[] terms = phrase.getTerms();
        int[] offsets = phrase.getPositions();
        clauseCount += terms.length;
        List<Long> objectCounts = new ArrayList<>();
        for (int i = 0; scored && i < terms.length; i++) {
            objectCounts.add(searcher.countOccurrences(terms[i]));
        }
        @Nullable SimScorer similarity = scored ? createSimilarity(phrase.getField(), boost, objectCounts) : null;
        int ordinal = nested.findOrdinal(phrase.getField());
        IntsRefBuilder starts = new IntsRefBuilder();
        ObjectScorer scorer = object -> {
            byte norm = 0;
            // One pass for each term narrows the starts of the phrase, so the memory does not grow with its length.
            for (int i = 0; i < terms.length; i++) {
                if (!seekField(object, ordinal)) {
                    return NO_MATCH;
                }
                norm = object.readNorm();
                narrowStarts(object, terms[i].bytes(), offsets[i], starts, i == 0);
                if (starts.length() == 0) {
                    return NO_MATCH;
                }
            }
            return similarity == null ? 0 : similarity.score(starts.length(), norm);
        };
        return new Clause(scorer, scored ? Float.NaN : 0);
    }

    /** Keeps those of the ascending {@code starts} that {@code term} follows by {@code offset} positions. The first term replaces them. */
    private static void narrowStarts(
            NestedObjects object, BytesRef term, int offset, IntsRefBuilder starts, boolean isFirstTerm) {
        int candidateCount = starts.length();
        int index = 0;
        starts.clear();
        while (object.hasNextValue()) {
            if (!term.bytesEquals(object.readTerm())) {
                continue;
            }
            int start = object.getPosition() - offset;
            if (isFirstTerm) {
                starts.append(start);
                continue;
            }
            for (; index < candidateCount && starts.intAt(index) <= start; index++) {
                if (starts.intAt(index) == start) {
                    starts.append(start);
                }
            }
        }
    }

    private SimScorer createSimilarity(String fieldName, float boost, List<Long> termObjectCounts) throws IOException {
        long objectCount = Math.max(1, searcher.countOccurrences(NestedMapping.createObjectCountTerm(fieldName)));
        long tokenCount = objectCount + searcher.countOccurrences(NestedMapping.createExtraTokenTerm(fieldName));
        return searcher.getSimilarity()
                .scorer(
                        boost,
                        new CollectionStatistics(fieldName, objectCount, objectCount, tokenCount, objectCount),
                        termObjectCounts.stream()
                                .map(count ->
                                        new TermStatistics(new BytesRef(), Math.max(1, count), Math.max(1, count)))
                                .toArray(TermStatistics[]::new));
    }
}
