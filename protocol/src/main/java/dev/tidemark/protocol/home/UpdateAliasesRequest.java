package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Adds and removes aliases, in one catalog record. */
public record UpdateAliasesRequest(List<Action> actions) implements CatalogChange {
    private static final int MAX_ACTION_COUNT = 1024;

    /** No index has a longer name. */
    private static final int MAX_INDEX_NAME_LENGTH = 255;

    /**
     * Adds {@code alias} to an index, or removes it. A removal from the index {@code *} applies to any index.
     *
     * @param writeFlag the {@code is_write_index} of an addition, if it has one. False refuses writes through the alias.
     */
    public record Action(
            boolean addition,
            String indexName,
            String alias,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Boolean writeFlag) {
        public static final String WRITE_FLAG_KEY = "is_write_index";

        public Action(boolean addition, String indexName, String alias) {
            this(addition, indexName, alias, null);
        }

        public static Action parseAddition(String indexName, String alias, JsonObjectReader parameters) {
            Boolean writeFlag =
                    parameters.findString(WRITE_FLAG_KEY) == null ? null : parameters.getBoolean(WRITE_FLAG_KEY, false);
            parameters.rejectUnreadKeys();
            return new Action(true, indexName, alias, writeFlag);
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
