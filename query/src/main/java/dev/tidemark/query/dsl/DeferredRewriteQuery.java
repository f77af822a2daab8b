package dev.tidemark.query.dsl;

import java.io.IOException;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * A query with a constant score that Lucene may simplify only once the enclosing query has its final form. Lucene rewrites it to match all or
 * no documents from statistics that include the deleted ones. That would flatten the enclosing clauses on some replicas
 * only, whose sums of scores would then round differently.
 */
public final class DeferredRewriteQuery extends Query {
    private final Query query;

    DeferredRewriteQuery(Query query) {
        this.query = query;
    }

    Query getQuery() {
        return query;
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        return searcher.createWeight(searcher.rewrite(query), scoreMode, boost);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return query.toString(defaultField);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DeferredRewriteQuery deferred && query.equals(deferred.query);
    }

    @Override
    public int hashCode() {
        return query.hashCode();
    }
}
