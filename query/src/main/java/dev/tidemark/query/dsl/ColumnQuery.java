package dev.tidemark.query.dsl;

import java.io.IOException;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** A condition on a field with numeric doc values. Unlike Lucene's queries for that, it is still visible after a rewrite. */
public final class ColumnQuery extends Query {
    private final ColumnCondition condition;
    private final boolean indexed;

    /** {@code indexed} tells whether the field also has points. */
    public ColumnQuery(ColumnCondition condition, boolean indexed) {
        this.condition = condition;
        this.indexed = indexed;
    }

    public ColumnCondition getCondition() {
        return condition;
    }

    public boolean isIndexed() {
        return indexed;
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        return searcher.createWeight(searcher.rewrite(condition.createLuceneQuery(indexed)), scoreMode, boost);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return condition.toString();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ColumnQuery query && condition.equals(query.condition);
    }

    @Override
    public int hashCode() {
        return condition.hashCode();
    }
}
