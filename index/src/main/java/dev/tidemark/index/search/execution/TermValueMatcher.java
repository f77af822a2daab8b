package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.TermSet;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.jspecify.annotations.Nullable;

/** Tests whether a list of terms has any keyword of a document, so its cost follows the documents instead of the terms. */
final class TermValueMatcher extends Matcher {
    /** Opening the doc values costs as much as looking up this many terms. */
    private static final int MIN_TERM_COUNT = 32;

    /** Testing a document costs as much as reading the postings of this many terms. */
    private static final int TERMS_PER_TESTED_DOCUMENT = 2;

    private static final int VALUES_PER_DEADLINE_CHECK = 64;

    private final TermSet terms;
    private final SortedSetDocValues values;
    private final TermsEnum dictionary;

    private TermValueMatcher(Workspace workspace, CachedSegment segment, TermSet terms) throws IOException {
        super(workspace, COLUMN_TEST_COST);
        this.terms = terms;
        values = DocValues.getSortedSet(segment.getReader(), terms.getFieldName());
        dictionary = segment.openOrdinalTerms(terms.getFieldName(), values);
    }

    /** Returns null unless the result is cheaper than the postings of {@code terms}. A {@code leadCost} of 0 is unknown. */
    static @Nullable Matcher maybeOpenMatcher(Workspace workspace, CachedSegment segment, TermSet terms, long leadCost)
            throws IOException {
        if (leadCost == 0 || leadCost > (terms.getTermCount() - MIN_TERM_COUNT) / TERMS_PER_TESTED_DOCUMENT) {
            return null;
        }
        FieldInfo field = segment.getReader().getFieldInfos().fieldInfo(terms.getFieldName());
        return field != null && field.getDocValuesType() == DocValuesType.SORTED_SET
                ? new TermValueMatcher(workspace, segment, terms)
                : null;
    }

    @Override
    public int retainMatches(int[] docIds, int count) throws IOException {
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            docIds[retainedCount] = docIds[i];
            retainedCount += hasListedTerm(docIds[i]) ? 1 : 0;
        }
        return retainedCount;
    }

    private boolean hasListedTerm(int docId) throws IOException {
        for (int left = values.advanceExact(docId) ? values.docValueCount() : 0; left > 0; left--) {
            if (left % VALUES_PER_DEADLINE_CHECK == 0) {
                workspace.checkDeadline();
            }
            dictionary.seekExact(values.nextOrd());
            if (terms.containsTerm(dictionary.term())) {
                return true;
            }
        }
        return false;
    }
}
