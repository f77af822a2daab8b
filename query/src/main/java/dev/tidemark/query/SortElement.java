package dev.tidemark.query;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * One element of a search's {@code sort}.
 *
 * @param options its options, of which only {@code order} has been read
 */
public record SortElement(String name, boolean descending, JsonObjectReader options) {
    /** Throws {@link IllegalArgumentException} or an {@link ApiException} of status 400 for invalid input. */
    public static List<SortElement> parseElements(List<JsonNode> sort) {
        List<SortElement> elements = new ArrayList<>();
        for (JsonNode element : sort) {
            if (element.isString()) {
                elements.add(parseElement(element.asString(), Json.MAPPER.createObjectNode()));
            } else if (element.isObject()) {
                element.forEachEntry((name, options) -> elements.add(parseElement(name, options)));
            } else {
                throw new IllegalArgumentException("an element of [sort] must be a field name or an object");
            }
        }
        return elements;
    }

    private static SortElement parseElement(String name, JsonNode json) {
        JsonObjectReader options = new JsonObjectReader(
                json.isString() ? Json.MAPPER.createObjectNode().set("order", json) : json,
                "sort." + name,
                "x_content_parse_exception");
        String order = name.equals("_score")
                ? options.getChoice("order", "desc", "asc")
                : options.getChoice("order", "asc", "desc");
        return new SortElement(name, order.equals("desc"), options);
    }

    /** Returns whether {@code elements} request nothing but the descending score, which is the default. */
    public static boolean isRelevanceOrder(List<SortElement> elements) {
        return elements.size() <= 1
                && elements.stream().allMatch(element -> element.name.equals("_score") && element.descending);
    }
}
