package dev.tidemark.protocol.home;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Adds and removes aliases, in one catalog record. */
public record UpdateAliasesRequest(List<Action> actions) implements CatalogChange {
    private static final int MAX_ACTION_COUNT = 1024;

    /** No index has a longer name. */
    private static final int MAX_INDEX_NAME_LENGTH = 255;

    /** Adds {@code alias} to an index, or removes it. A removal from the index {@code *} applies to any index. */
    public record Action(boolean addition, String indexName, String alias) {
        /** Checks the {@code parameters} of an alias, of which only those without an effect are supported. */
        public static Action parseAddition(String indexName, String alias, JsonObjectReader parameters) {
            parameters.getChoice("is_write_index", "true");
            parameters.rejectUnreadKeys();
            return new Action(true, indexName, alias);
        }
    }

    @Override
    public List<String> listTargetNames() {
        return actions.stream()
                .map(action -> action.indexName().equals("*") ? action.alias() : action.indexName())
                .toList();
    }

    /** Throws status 400 beyond a limit. Each action repeats its index name, so a small body can encode to gigabytes. */
    public static void checkLimits(List<Action> actions) {
        if (actions.size() > MAX_ACTION_COUNT) {
            throw ApiException.illegalArgument(
                    "the request has " + actions.size() + " alias actions; the maximum is " + MAX_ACTION_COUNT);
        }
        if (actions.stream().anyMatch(action -> action.indexName().length() > MAX_INDEX_NAME_LENGTH)) {
            throw ApiException.illegalArgument(
                    "the [index] of an alias action has more than " + MAX_INDEX_NAME_LENGTH + " characters");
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
