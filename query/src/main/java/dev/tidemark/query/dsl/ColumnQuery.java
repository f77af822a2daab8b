package dev.tidemark.query.dsl;

import dev.tidemark.mapping.StalePoints;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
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
        Query luceneQuery = condition.createLuceneQuery(indexed);
        Weight luceneWeight = searcher.createWeight(searcher.rewrite(luceneQuery), scoreMode, boost);
        return new ConstantScoreWeight(this, boost) {
            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
                StalePoints points = findStalePoints(leaf);
                if (points == null) {
                    return luceneWeight.scorerSupplier(leaf);
                }
                ScorerSupplier storedMatches = luceneQuery
                        .createWeight(searcher, ScoreMode.COMPLETE_NO_SCORES, 1)
                        .scorerSupplier(points.getStoredSegment().getContext());
                return new StalePointsScorerSupplier(
                        condition, leaf.reader(), storedMatches, points.iterateUpdatedDocuments(), score());
            }

            @Override
            public int count(LeafReaderContext leaf) throws IOException {
                return findStalePoints(leaf) == null ? luceneWeight.count(leaf) : -1;
            }

            @Override
            public boolean isCacheable(LeafReaderContext leaf) {
                return false;
            }
        };
    }

    private @Nullable StalePoints findStalePoints(LeafReaderContext leaf) throws IOException {
        return leaf.reader().getPointValues(condition.fieldName()) instanceof StalePoints points ? points : null;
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
