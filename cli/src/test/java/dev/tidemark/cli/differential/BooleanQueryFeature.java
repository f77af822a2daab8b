package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Generates {@code bool} and {@code constant_score} queries. Clauses often repeat, also in different roles. */
record BooleanQueryFeature(RandomJson random) implements SearchFeature {
    @Override
    public List<Supplier<ObjectNode>> listCompoundQueries(Supplier<ObjectNode> clauses) {
        Supplier<ObjectNode> bool = () -> createBooleanQuery(clauses);
        return List.of(
                bool,
                bool,
                bool,
                bool,
                bool,
                () -> createObject(
                        "constant_score",
                        createObject("filter", clauses.get(), "boost", SearchGenerator.createBoost(random))));
    }

    private ObjectNode createBooleanQuery(Supplier<ObjectNode> clauses) {
        List<ObjectNode> usedClauses = new ArrayList<>();
        Supplier<ObjectNode> repeatingClauses = () -> {
            usedClauses.add(
                    !usedClauses.isEmpty() && random.nextBoolean(20)
                            ? random.pickElement(usedClauses).deepCopy()
                            : clauses.get());
            return usedClauses.getLast();
        };
        ObjectNode parameters = createObject(
                "minimum_should_match",
                SearchGenerator.createMinimumShouldMatch(random),
                "boost",
                SearchGenerator.createBoost(random));
        for (String role :
                random.createList(1, 3, () -> random.pickOne("must", "filter", "should", "should", "must_not"))) {
            parameters.setAll(createObject(
                    role,
                    random.nextBoolean(25)
                            ? repeatingClauses.get()
                            : random.createList(
                                    random.nextBoolean(10) ? 0 : 1, role.equals("should") ? 4 : 2, repeatingClauses)));
        }
        return createObject("bool", parameters);
    }
}
