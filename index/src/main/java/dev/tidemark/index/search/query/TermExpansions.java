package dev.tidemark.index.search.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * Finds the terms of a shard that start with, or resemble, a given one. Terms of deleted documents are skipped, because
 * they differ between replicas.
 */
final class TermExpansions {
    record SimilarTerm(Term term, float similarity) {}

    private TermExpansions() {}

    /** Returns the first {@code maxCount} terms that start with {@code prefix}. */
    static List<Term> listCompletions(IndexReader reader, Term prefix, int maxCount) throws IOException {
        List<Term> completions = new ArrayList<>();
        Terms terms = MultiTerms.getTerms(reader, prefix.field());
        TermsEnum cursor = terms == null ? TermsEnum.EMPTY : terms.iterator();
        BytesRef bytes = cursor.seekCeil(prefix.bytes()) == TermsEnum.SeekStatus.END ? null : cursor.term();
        while (bytes != null && completions.size() < maxCount && StringHelper.startsWith(bytes, prefix.bytes())) {
            Term term = new Term(prefix.field(), bytes);
            if (hasLiveDocument(reader, term)) {
                completions.add(term);
            }
            bytes = cursor.next();
        }
        return completions;
    }

    /** Returns the terms within {@code editCount} edits of {@code term}: the most similar first, then in term order. */
    static List<SimilarTerm> listSimilarTerms(
            IndexReader reader, Term term, int editCount, int prefixLength, boolean transpositions) throws IOException {
        List<SimilarTerm> similarTerms = new ArrayList<>();
        Terms terms = MultiTerms.getTerms(reader, term.field());
        if (terms != null) {
            FuzzyTermsEnum cursor = new FuzzyTermsEnum(terms, term, editCount, prefixLength, transpositions);
            for (BytesRef bytes = cursor.next(); bytes != null; bytes = cursor.next()) {
                similarTerms.add(new SimilarTerm(new Term(term.field(), bytes), cursor.getBoost()));
            }
        }
        similarTerms.sort(Comparator.comparingDouble(SimilarTerm::similarity).reversed());
        return similarTerms;
    }

    static boolean hasLiveDocument(IndexReader reader, Term term) throws IOException {
        for (LeafReaderContext leaf : reader.leaves()) {
            PostingsEnum postings = leaf.reader().postings(term, PostingsEnum.NONE);
            Bits liveDocs = leaf.reader().getLiveDocs();
            while (postings != null && postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                if (liveDocs == null || liveDocs.get(postings.docID())) {
                    return true;
                }
            }
        }
        return false;
    }
}
