package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.TermSet;
import java.io.IOException;
import java.util.IdentityHashMap;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.jspecify.annotations.Nullable;

/** The part of planning that depends on no shard, computed once for all shards of a search. Not thread-safe. */
public final class QueryAnalysis {
    private final IdentityHashMap<Query, TermSet> termSets = new IdentityHashMap<>(4);

    // The last result of needsRewrite, and its argument.
    private @Nullable Query checkedQuery;
    private boolean needsRewrite;

    @SuppressWarnings("ReferenceEquality")
    boolean needsRewrite(Query query) {
        if (query != checkedQuery) {
            needsRewrite = RewriteCheck.needsRewrite(query);
            checkedQuery = query;
        }
        return needsRewrite;
    }

    /** Returns null unless {@code query} is a list of terms. */
    @Nullable
    TermSet findTerms(MultiTermQuery query) throws IOException {
        if (!(query instanceof TermInSetQuery set)) {
            return null;
        }
        TermSet terms = termSets.get(set);
        if (terms == null) {
            terms = TermSet.decodeTerms(set);
            termSets.put(set, terms);
        }
        return terms;
    }
}
