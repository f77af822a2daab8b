package dev.tidemark.index.search.cache;

import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.postings.MappedTerms;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.jspecify.annotations.Nullable;

/** The terms of one clause in ascending order, which all shards of a search share. Not thread-safe. */
public final class TermSet {
    private final String fieldName;
    private final BytesRef[] terms;

    // The last result of findPostings, and its argument.
    private @Nullable CachedSegment currentSegment;
    private @Nullable MappedPostings @Nullable [] currentPostings;

    public TermSet(String fieldName, BytesRef... terms) {
        this.fieldName = fieldName;
        this.terms = terms;
    }

    public static TermSet decodeTerms(TermInSetQuery query) throws IOException {
        List<BytesRef> terms = new ArrayList<>();
        BytesRefIterator iterator = query.getBytesRefIterator();
        for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
            terms.add(BytesRef.deepCopyOf(term));
        }
        return new TermSet(query.getField(), terms.toArray(BytesRef[]::new));
    }

    public String getFieldName() {
        return fieldName;
    }

    public int getTermCount() {
        return terms.length;
    }

    public BytesRef getTerm(int index) {
        return terms[index];
    }

    public boolean containsTerm(BytesRef term) {
        return Arrays.binarySearch(terms, term) >= 0;
    }

    /** Returns the terms from {@code fromIndex}, up to {@code maxCount} of them. */
    public TermSet sliceTerms(int fromIndex, int maxCount) {
        return fromIndex == 0 && maxCount >= terms.length
                ? this
                : new TermSet(
                        fieldName, Arrays.copyOfRange(terms, fromIndex, Math.min(terms.length, fromIndex + maxCount)));
    }

    /** Returns the postings by term index, or null if {@code segment} has no mapped terms of the field. */
    public @Nullable MappedPostings @Nullable [] findPostings(CachedSegment segment) throws IOException {
        if (!segment.equals(currentSegment)) {
            MappedTerms field = segment.getShard().getField(fieldName).mappedTerms[segment.getIndex()];
            currentPostings = field == null ? null : field.findPostings(terms);
            currentSegment = segment;
        }
        return currentPostings;
    }
}
