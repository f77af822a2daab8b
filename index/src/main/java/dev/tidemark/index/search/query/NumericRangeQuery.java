package dev.tidemark.index.search.query;

import org.apache.lucene.document.LongField;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;

/** An inclusive range on a field with points and doc values. Unlike Lucene's query for that, it exposes its bounds. */
final class NumericRangeQuery extends Query {
    final Conjunction.Range range;

    NumericRangeQuery(Conjunction.Range range) {
        this.range = range;
    }

    @Override
    public Query rewrite(IndexSearcher searcher) {
        return LongField.newRangeQuery(range.fieldName(), range.lowest(), range.highest());
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return range.toString();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NumericRangeQuery query && range.equals(query.range);
    }

    @Override
    public int hashCode() {
        return range.hashCode();
    }
}
