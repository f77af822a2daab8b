package dev.tidemark.index.search.query;

import java.io.IOException;
import java.util.stream.Stream;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;

/** A query that each shard rewrites to ordinary Lucene queries, from its own terms and statistics. */
public final class ShardDependentQuery extends Query {
    private final Expansion expansion;

    /** Implemented by records, which supply the query's equality. */
    interface Expansion {
        Query expandQuery(IndexSearcher searcher) throws IOException;

        /** Returns queries that together match whatever an expansion could, for highlighting. */
        Stream<Query> streamUnexpandedQueries();
    }

    ShardDependentQuery(Expansion expansion) {
        this.expansion = expansion;
    }

    Expansion getExpansion() {
        return expansion;
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        return expansion.expandQuery(searcher);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return expansion.toString();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShardDependentQuery query && expansion.equals(query.expansion);
    }

    @Override
    public int hashCode() {
        return expansion.hashCode();
    }
}
