package dev.tidemark.query.dsl;

import java.io.IOException;
import java.util.stream.Stream;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;

/** A query that each shard rewrites to ordinary Lucene queries, from its own terms and statistics. */
public final class ShardDependentQuery extends Query {
    private final Expansion expansion;

    /** Implemented by records, which supply the query's equality. */
    interface Expansion {
        Query expandQuery(ShardSearcher searcher) throws IOException;

        /** Returns queries that together match whatever an expansion could, for highlighting. */
        Stream<Query> streamUnexpandedQueries();

        /** Returns false if the shard decides only the scores. */
        default boolean affectsMatches() {
            return !(this instanceof CrossFieldTerms);
        }
    }

    ShardDependentQuery(Expansion expansion) {
        this.expansion = expansion;
    }

    /** Returns whether other documents of the shard, through its terms or statistics, can decide if one matches {@code query}. */
    public static boolean hasShardDependentMatches(Query query) {
        var visitor = new QueryVisitor() {
            boolean dependent;

            @Override
            public void visitLeaf(Query leaf) {
                dependent |= leaf instanceof ShardDependentQuery expanded && expanded.expansion.affectsMatches();
            }

            @Override
            public QueryVisitor getSubVisitor(Occur occur, Query parent) {
                dependent |= parent instanceof FunctionScoreQuery function
                        && function.getFormula().hasMinScore();
                return this;
            }
        };
        query.visit(visitor);
        return visitor.dependent;
    }

    /** Returns null unless {@code query} is one position of a {@code cross_fields} query. */
    public static @Nullable CrossFieldTerms findCrossFieldTerms(Query query) {
        return query instanceof ShardDependentQuery dependent && dependent.expansion instanceof CrossFieldTerms terms
                ? terms
                : null;
    }

    Expansion getExpansion() {
        return expansion;
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        return expansion.expandQuery((ShardSearcher) searcher);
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
