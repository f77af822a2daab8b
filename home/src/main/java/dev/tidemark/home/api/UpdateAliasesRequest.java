package dev.tidemark.home.api;

import dev.tidemark.core.JsonObjectReader;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Adds and removes aliases, in one catalog record. */
public record UpdateAliasesRequest(List<Action> actions) implements CatalogChange {
    /** Adds {@code alias} to an index, or removes it. A removal from the index {@code *} applies to any index. */
    public record Action(boolean addition, String indexName, String alias) {
        /** Checks the {@code parameters} of an alias, of which only those without an effect are supported. */
        public static Action parseAddition(String indexName, String alias, JsonObjectReader parameters) {
            parameters.getChoice("is_write_index", "true");
            parameters.rejectUnreadKeys();
            return new Action(true, indexName, alias);
        }
    }

    /** Parses the {@code aliases} of a create-index request, and removes them from {@code body}. */
    public static List<Action> extractAliases(String indexName, ObjectNode body) {
        List<Action> actions = new JsonObjectReader(body, "index definition", "parse_exception")
                .listProperties("aliases").stream()
                        .map(alias -> Action.parseAddition(
                                indexName,
                                alias.getKey(),
                                new JsonObjectReader(alias.getValue(), "aliases", "illegal_argument_exception")))
                        .toList();
        body.remove("aliases");
        return actions;
    }
}
