package dev.tidemark.index.search.cache;

import dev.tidemark.index.postings.MappedTerms;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.Terms;
import org.jspecify.annotations.Nullable;

/** The term dictionaries of one field in the segments of a {@link CachedShard}, by segment index. Thread-safe. */
final class ShardField {
    final @Nullable Terms[] terms;

    /** Null for a segment in memory or in an older format. */
    final @Nullable MappedTerms[] mappedTerms;

    private final String name;

    /** The numbers of distinct doc values, or 0. Racing threads fill it on demand, with the same numbers. */
    private final int[] valueCounts;

    ShardField(List<CachedSegment> segments, String name) throws IOException {
        this.name = name;
        terms = new Terms[segments.size()];
        mappedTerms = new MappedTerms[terms.length];
        valueCounts = new int[terms.length];
        for (int i = 0; i < terms.length; i++) {
            terms[i] = segments.get(i).getReader().terms(name);
            mappedTerms[i] = terms[i] instanceof MappedTerms mapped ? mapped : null;
        }
    }

    /** Returns whether the ordinals of a keyword field's mapped terms are also those of its doc values. */
    boolean sharesOrdinals(CachedSegment segment) throws IOException {
        int index = segment.getIndex();
        MappedTerms mapped = mappedTerms[index];
        if (mapped != null && valueCounts[index] == 0) {
            valueCounts[index] = Math.toIntExact(
                    DocValues.getSortedSet(segment.getReader(), name).getValueCount());
        }
        return mapped != null && mapped.size() == valueCounts[index];
    }
}
