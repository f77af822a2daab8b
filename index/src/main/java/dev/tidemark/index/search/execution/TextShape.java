package dev.tidemark.index.search.execution;

import dev.tidemark.index.combined.PostingsCombiner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Some terms, each searched in the same fields, of which a match has at least {@code minTermCount}. That covers {@code match}, and
 * {@code multi_match} without a tie breaker.
 *
 * @param plans by term, in the order in which their scores are added, and then by field
 * @param fieldNames ascending
 * @param perField whether one field must have enough terms, and the best field's sum is the score. Otherwise each term scores in its best field.
 */
record TextShape(List<List<TermPlan>> plans, List<String> fieldNames, int minTermCount, boolean perField) {
    /** The number of probes rises with its square. */
    static final int MAX_TERM_COUNT = 12;

    int getTermCount() {
        return plans.size();
    }

    int getFieldCount() {
        return fieldNames.size();
    }

    TermPlan getPlan(int term, int field) {
        return plans.get(term).get(field);
    }

    static Plan wrapTerm(TermPlan term) {
        return new TextPlan(
                new TextShape(List.of(List.of(term)), List.of(term.getTerm().getFieldName()), 1, false), term);
    }

    /** {@code factory} creates a plan that requires {@code minClauseCount} of its arguments, and adds their scores. */
    static Plan createSum(List<Plan> clauses, int minClauseCount, Function<List<Plan>, Plan> factory) {
        List<TextShape> shapes = findShapes(clauses);
        if (shapes == null || shapes.size() > MAX_TERM_COUNT) {
            return factory.apply(clauses);
        }
        List<String> fieldNames = shapes.getFirst().fieldNames;
        List<List<TermPlan>> plans = new ArrayList<>(shapes.size());
        for (TextShape shape : shapes) {
            if (shape.getTermCount() > 1 || !shape.fieldNames.equals(fieldNames)) {
                return factory.apply(clauses);
            }
            plans.add(shape.plans.getFirst());
        }
        return new TextPlan(new TextShape(plans, fieldNames, minClauseCount, false), factory.apply(listTrees(clauses)));
    }

    /** {@code factory} creates a plan that requires one of its arguments, and has the best one's score. */
    static Plan createMaximum(List<Plan> clauses, Function<List<Plan>, Plan> factory) {
        List<TextShape> shapes = findShapes(clauses);
        if (shapes == null || shapes.size() > PostingsCombiner.MAX_FIELD_COUNT) {
            return factory.apply(clauses);
        }
        shapes.sort(Comparator.comparing(shape -> shape.fieldNames.getFirst()));
        TextShape first = shapes.getFirst();
        List<String> fieldNames = new ArrayList<>(shapes.size());
        for (TextShape shape : shapes) {
            if (shape.getFieldCount() > 1
                    || fieldNames.contains(shape.fieldNames.getFirst())
                    || !shape.hasTermsOf(first)) {
                return factory.apply(clauses);
            }
            fieldNames.add(shape.fieldNames.getFirst());
        }
        List<List<TermPlan>> plans = new ArrayList<>(first.getTermCount());
        for (int term = 0; term < first.getTermCount(); term++) {
            List<TermPlan> fields = new ArrayList<>(shapes.size());
            for (TextShape shape : shapes) {
                fields.add(shape.getPlan(term, 0));
            }
            plans.add(fields);
        }
        return new TextPlan(
                new TextShape(plans, fieldNames, first.minTermCount, plans.size() > 1),
                factory.apply(listTrees(clauses)));
    }

    private boolean hasTermsOf(TextShape other) {
        boolean equal = minTermCount == other.minTermCount && getTermCount() == other.getTermCount();
        for (int term = 0; equal && term < getTermCount(); term++) {
            equal = getPlan(term, 0)
                    .getTerm()
                    .getBytes()
                    .equals(other.getPlan(term, 0).getTerm().getBytes());
        }
        return equal;
    }

    /** Returns null unless there are several {@code clauses}, all have a shape, and all or none are scored. */
    private static @Nullable List<TextShape> findShapes(List<Plan> clauses) {
        List<TextShape> shapes = new ArrayList<>(clauses.size());
        for (Plan clause : clauses) {
            if (!(clause instanceof TextPlan text)
                    || clause.hasConstantScore() != clauses.getFirst().hasConstantScore()) {
                return null;
            }
            shapes.add(text.shape);
        }
        return shapes.size() > 1 ? shapes : null;
    }

    /** Replaces each {@link TextPlan} by its tree. One that is optional or prohibited gains too little for the memory of its postings. */
    static List<Plan> listTrees(List<Plan> clauses) {
        List<Plan> trees = new ArrayList<>(clauses.size());
        for (Plan clause : clauses) {
            trees.add(findTree(clause));
        }
        return trees;
    }

    static Plan findTree(Plan clause) {
        return clause instanceof TextPlan text ? text.tree : clause;
    }
}
