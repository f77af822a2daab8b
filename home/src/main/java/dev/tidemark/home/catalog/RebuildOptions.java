package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Generation;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The keys of a rebuild request other than its layout. */
public record RebuildOptions(Generation.Source source, boolean manualCutover) {
    /** Parses the options and removes them from {@code body}, or throws status 400. */
    public static RebuildOptions extractOptions(ObjectNode body) {
        // Every region keeps whole sources, so "auto" can always read locally.
        boolean fromHome =
                extractChoice(body, "source", List.of("auto", "home", "local")).equals("home");
        boolean manual =
                extractChoice(body, "cutover", List.of("auto", "manual")).equals("manual");
        return new RebuildOptions(fromHome ? Generation.Source.HOME : Generation.Source.LOCAL, manual);
    }

    private static String extractChoice(ObjectNode body, String key, List<String> choices) {
        JsonNode value = body.remove(key);
        if (value == null) {
            return choices.getFirst();
        }
        if (!value.isString() || !choices.contains(value.asString())) {
            throw ApiException.illegalArgument("[" + key + "] must be one of " + choices + ", got [" + value + "]");
        }
        return value.asString();
    }
}
