package dev.tidemark.query.dsl;

import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;

/** The numeric fields whose values can decide which documents match the visited queries, and possibly others. Not thread-safe. */
public final class MatchFields extends QueryVisitor {
    private final Set<String> fieldNames = new HashSet<>();
    private boolean hasUnknownFields;

    public void addField(String fieldName) {
        fieldNames.add(fieldName);
    }

    public boolean mayContainField(String fieldName) {
        return hasUnknownFields || fieldNames.contains(fieldName);
    }

    /** Lucene's queries call {@link #visitLeaf} only for an accepted field, so that method sees only those without one. */
    @Override
    public boolean acceptField(String fieldName) {
        addField(fieldName);
        return false;
    }

    @Override
    public void visitLeaf(Query leaf) {
        switch (leaf) {
            case ColumnQuery column -> addField(column.getCondition().fieldName());
            case RangeSetQuery ranges -> addField(ranges.getEnclosingRange().fieldName());
            case DeferredRewriteQuery deferred -> deferred.getQuery().visit(this);
            case MatchAllDocsQuery _, MatchNoDocsQuery _ -> {}
            default -> hasUnknownFields |= ShardDependentQuery.findCrossFieldTerms(leaf) == null;
        }
    }

    @Override
    public QueryVisitor getSubVisitor(Occur occur, Query parent) {
        hasUnknownFields |= parent instanceof FunctionScoreQuery function
                && function.getFormula().hasMinScore();
        return this;
    }
}
