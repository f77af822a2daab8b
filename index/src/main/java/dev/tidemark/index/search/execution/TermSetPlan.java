package dev.tidemark.index.search.execution;

import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.postings.MappedTerms;
import dev.tidemark.index.postings.MappedTermsEnum;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.cache.ShardTerm;
import dev.tidemark.index.search.cache.TermSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * Any of a list or a range of terms, with a constant score. The most frequent terms stay separate clauses, so that a
 * search reads only the postings that it needs. The others are gathered into one set.
 */
final class TermSetPlan extends Plan {
    private static final int MAX_SEPARATE_TERM_COUNT = 16;

    /** In a large segment, sorting this many postings costs less than testing each batch against their list. */
    private static final int MAX_GATHERED_DOC_FREQ = 64;

    /** The cache lines of this many lookups stay in the first-level cache. */
    private static final int LOOKUPS_PER_BATCH = 128;

    /** Each term of a list up to this length is looked up in all segments at once; a longer list segment by segment. */
    private static final int MAX_SHARD_TERM_COUNT = 3;

    private final LiveSearcher searcher;

    private final MultiTermQuery query;

    /** Null unless the terms are a list. */
    private final @Nullable TermSet terms;

    private final List<ShardTerm> shardTerms = new ArrayList<>();

    // The terms of the segment that was opened last.
    private @Nullable CachedSegment currentSegment;
    private final List<Supplier<Matcher>> clauses = new ArrayList<>();

    TermSetPlan(LiveSearcher searcher, MultiTermQuery query, @Nullable TermSet terms, float score) {
        super(score);
        this.searcher = searcher;
        this.query = query;
        this.terms = terms;
    }

    static boolean isLookedUpByShard(TermSet terms) {
        return terms.getTermCount() <= MAX_SHARD_TERM_COUNT;
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return OpeningOrder.TERM_SET;
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        if (!range.segment().equals(currentSegment)) {
            Matcher test = terms == null
                    ? null
                    : TermValueMatcher.maybeOpenMatcher(workspace, range.segment(), terms, leadCost);
            if (test != null) {
                return test;
            }
            currentSegment = range.segment();
            findTerms(currentSegment);
        }
        List<Matcher> matchers = new ArrayList<>(clauses.size());
        for (Supplier<Matcher> clause : clauses) {
            matchers.add(clause.get());
        }
        return DisjunctionMatcher.uniteMatchers(matchers);
    }

    private void findTerms(CachedSegment segment) throws IOException {
        workspace.maybeCheckDeadline();
        clauses.clear();
        DocSetMatcher.Builder rareTerms = new DocSetMatcher.Builder(workspace, segment.getMaxDoc());
        if (terms != null && isLookedUpByShard(terms)) {
            findShardTerms(terms, segment, rareTerms);
        } else {
            findSegmentTerms(segment, rareTerms);
        }
        Matcher rareMatcher = rareTerms.buildMatcher();
        if (rareMatcher != null) {
            clauses.add(() -> rareMatcher);
        }
    }

    private void findShardTerms(TermSet terms, CachedSegment segment, DocSetMatcher.Builder rareTerms)
            throws IOException {
        while (shardTerms.size() < terms.getTermCount()) {
            shardTerms.add(searcher.findTerm(new Term(query.getField(), terms.getTerm(shardTerms.size()))));
        }
        for (ShardTerm term : shardTerms) {
            int docFreq = term.getDocFreq(segment);
            MappedPostings postings = term.findMappedPostings(segment);
            if (postings != null) {
                addMappedTerm(segment, postings, rareTerms);
            } else if (isSeparate(docFreq, segment)) {
                clauses.add(() ->
                        new IteratorMatcher(workspace, docFreq, () -> term.openPostings(segment, PostingsEnum.NONE)));
            } else if (docFreq > 0) {
                rareTerms.addIterator(term.openPostings(segment, PostingsEnum.NONE));
            }
        }
    }

    private void findSegmentTerms(CachedSegment segment, DocSetMatcher.Builder rareTerms) throws IOException {
        if (terms == null ? !tryFindMappedRange(segment, rareTerms) : !tryFindMappedTerms(terms, segment, rareTerms)) {
            findLuceneTerms(segment, rareTerms);
        }
    }

    private boolean tryFindMappedTerms(TermSet terms, CachedSegment segment, DocSetMatcher.Builder rareTerms)
            throws IOException {
        for (int start = 0; start < terms.getTermCount(); start += LOOKUPS_PER_BATCH) {
            workspace.maybeCheckDeadline();
            @Nullable
            MappedPostings[] lists = terms.sliceTerms(start, LOOKUPS_PER_BATCH).findPostings(segment);
            if (lists == null) {
                return false;
            }
            for (MappedPostings postings : lists) {
                if (postings != null) {
                    addMappedTerm(segment, postings, rareTerms);
                }
            }
        }
        return true;
    }

    private boolean tryFindMappedRange(CachedSegment segment, DocSetMatcher.Builder rareTerms) throws IOException {
        if (!(segment.getReader().terms(query.getField()) instanceof MappedTerms field)) {
            return false;
        }
        BytesRef first;
        Predicate<BytesRef> precedesEnd;
        if (query instanceof PrefixQuery prefix) {
            first = prefix.getPrefix().bytes();
            precedesEnd = term -> StringHelper.startsWith(term, first);
        } else if (query instanceof TermRangeQuery range && (range.includesLower() || range.getLowerTerm() == null)) {
            first = Objects.requireNonNullElseGet(range.getLowerTerm(), BytesRef::new);
            precedesEnd = term -> range.getUpperTerm() == null
                    || term.compareTo(range.getUpperTerm()) < (range.includesUpper() ? 1 : 0);
        } else {
            return false;
        }
        MappedTermsEnum position = field.iterator();
        BytesRef term = position.seekCeil(first) == TermsEnum.SeekStatus.END ? null : position.term();
        for (; term != null && precedesEnd.test(term); term = position.next()) {
            addMappedTerm(segment, position.openPostings(), rareTerms);
        }
        return true;
    }

    private void addMappedTerm(CachedSegment segment, MappedPostings postings, DocSetMatcher.Builder rareTerms)
            throws IOException {
        workspace.maybeCheckDeadline();
        if (isSeparate(postings.getDocFreq(), segment)) {
            clauses.add(() -> new TermMatcher(workspace, postings));
        } else {
            rareTerms.addPostings(postings);
        }
    }

    private void findLuceneTerms(CachedSegment segment, DocSetMatcher.Builder rareTerms) throws IOException {
        Terms dictionary = segment.getReader().terms(query.getField());
        if (dictionary == null) {
            return;
        }
        TermsEnum position = terms == null ? query.getTermsEnum(dictionary) : dictionary.iterator();
        PostingsEnum reused = null;
        for (int i = 0; terms == null ? position.next() != null : i < terms.getTermCount(); i++) {
            workspace.maybeCheckDeadline();
            if (terms != null && !position.seekExact(terms.getTerm(i))) {
                continue;
            }
            if (!isSeparate(position.docFreq(), segment)) {
                reused = position.postings(reused, PostingsEnum.NONE);
                rareTerms.addIterator(reused);
            } else {
                addLuceneClause(
                        dictionary, BytesRef.deepCopyOf(position.term()), position.termState(), position.docFreq());
            }
        }
    }

    private void addLuceneClause(Terms dictionary, BytesRef term, TermState state, int docFreq) {
        IOSupplier<DocIdSetIterator> opener = () -> {
            TermsEnum position = dictionary.iterator();
            position.seekExact(term, state);
            return position.postings(null, PostingsEnum.NONE);
        };
        clauses.add(() -> new IteratorMatcher(workspace, docFreq, opener));
    }

    private boolean isSeparate(int docFreq, CachedSegment segment) {
        boolean shortList = terms != null && terms.getTermCount() <= MAX_SEPARATE_TERM_COUNT;
        int maxGatheredCount =
                shortList ? Math.min(MAX_GATHERED_DOC_FREQ, segment.getMaxDoc() / 65_536) : segment.getMaxDoc() / 256;
        return clauses.size() < MAX_SEPARATE_TERM_COUNT && docFreq > 8 + maxGatheredCount;
    }
}
