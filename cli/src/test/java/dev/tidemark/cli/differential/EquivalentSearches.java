package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.core.Json;
import dev.tidemark.core.Wildcards;
import dev.tidemark.mapping.DateFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Rewrites a search into one that has the same meaning, but avoids the cause of one known difference. */
final class EquivalentSearches {
    private static final String ISO_FORMAT = "strict_date_time";
    private static final int MAX_SCORE_ULPS = 4;

    private EquivalentSearches() {}

    /** Returns a copy of {@code search} whose epoch bounds beside a {@code time_zone} are ISO timestamps in UTC. */
    static ObjectNode replaceEpochBounds(ObjectNode search, GeneratedIndex index) {
        return rewriteZonedRanges(search, index, (bounds, format) -> {
            Stream.of("gt", "gte", "lt", "lte", "from", "to")
                    .filter(bounds::hasNonNull)
                    .forEach(key -> bounds.put(
                            key, replaceEpochTime(bounds.get(key).asString(), format, roundsUp(bounds, key))));
            bounds.put("format", format.contains("epoch_") ? ISO_FORMAT + "||" + format : format);
        });
    }

    /** Returns a copy of {@code search} in which a pattern replaces {@code basic_date} beside a {@code time_zone}. */
    static ObjectNode replaceBasicDateFormats(ObjectNode search, GeneratedIndex index) {
        return rewriteZonedRanges(
                search,
                index,
                (bounds, format) -> bounds.put("format", format.replaceAll("\\bbasic_date\\b", "uuuuMMdd")));
    }

    /** Copies {@code search}, and gives {@code rewriter} the parameters and the format of each range with a {@code time_zone}. */
    private static ObjectNode rewriteZonedRanges(
            ObjectNode search, GeneratedIndex index, BiConsumer<ObjectNode, String> rewriter) {
        ObjectNode copy = search.deepCopy();
        for (GeneratedField field : index.listFields(candidate -> candidate.hasType("date"))) {
            for (JsonNode range : copy.findValues("range")) {
                if (range.path(field.name()) instanceof ObjectNode bounds && bounds.has("time_zone")) {
                    rewriter.accept(bounds, bounds.path("format").asString(field.getDateFormat()));
                }
            }
        }
        return copy;
    }

    private static boolean roundsUp(ObjectNode bounds, String key) {
        return switch (key) {
            case "from" -> !bounds.path("include_lower").asBoolean(true);
            case "to" -> bounds.path("include_upper").asBoolean(true);
            default -> key.equals("gt") || key.equals("lte");
        };
    }

    /** A number is an epoch time if its value does not depend on the zone. Any date math after it is kept. */
    private static String replaceEpochTime(String bound, String format, boolean roundUp) {
        String date = bound.split("\\|\\|", 2)[0];
        if (!date.matches("-?[\\d.]+") || !format.contains("epoch_")) {
            return bound;
        }
        DateFormat parser = DateFormat.parseFormat(format);
        boolean roundsDateUp = roundUp && date.equals(bound);
        long millis = parser.parseMillis(date, roundsDateUp, ZoneOffset.UTC);
        return millis == parser.parseMillis(date, roundsDateUp, ZoneOffset.MAX)
                ? DateFormat.parseFormat(ISO_FORMAT).formatMillis(millis) + bound.substring(date.length())
                : bound;
    }

    /** Returns a copy of {@code search} in which Lucene cannot merge the expansions of different fuzzy words. */
    static ObjectNode isolateFuzzyWords(ObjectNode search) {
        ObjectNode copy = search.deepCopy();
        for (JsonNode node : RequestMinimizer.listQueries(copy)) {
            ObjectNode query = (ObjectNode) node;
            List<ObjectNode> clauses = listFuzzyWordQueries(query).stream()
                    .map(word -> createObject("function_score", createObject("query", word, "weight", 1)))
                    .toList();
            if (!clauses.isEmpty()) {
                query.removeAll().set("bool", createObject("should", clauses));
            }
        }
        return copy;
    }

    /** Returns a copy of {@code search} in which {@code cross_fields} matches the words of a synonym in any order. */
    static ObjectNode disableCrossFieldPhrases(ObjectNode search) {
        ObjectNode copy = search.deepCopy();
        copy.findValues("multi_match").stream()
                .filter(query -> query.path("type").asString("").equals("cross_fields"))
                .forEach(query -> ((ObjectNode) query).put("auto_generate_synonyms_phrase_query", false));
        return copy;
    }

    private static List<ObjectNode> listFuzzyWordQueries(ObjectNode query) {
        if (query.has("fuzzy")) {
            return List.of(query.deepCopy());
        }
        List<ObjectNode> wordQueries = new ArrayList<>();
        if ((query.has("match") || query.has("multi_match")) && query.findParent("fuzziness") != null) {
            for (String word : query.findPath("query").asString().split("[\\s/-]+", -1)) {
                wordQueries.add(query.deepCopy());
                wordQueries.getLast().findParent("fuzziness").put("query", word);
            }
        }
        return wordQueries;
    }

    /** Returns copies of {@code search} whose score in {@code search_after} differs by up to {@link #MAX_SCORE_ULPS}. */
    static List<ObjectNode> listAdjacentScoreCursors(ObjectNode search) {
        List<ObjectNode> copies = new ArrayList<>();
        for (int column = 0; column < search.path("search_after").size(); column++) {
            if (search.path("sort").path(column).has("_score")) {
                int bits = Float.floatToIntBits(
                        (float) search.get("search_after").get(column).asDouble());
                for (int offset = -MAX_SCORE_ULPS; offset <= MAX_SCORE_ULPS; offset++) {
                    copies.add(search.deepCopy());
                    copies.getLast()
                            .withArrayProperty("search_after")
                            .set(column, Float.intBitsToFloat(Math.max(0, bits + offset)));
                }
            }
        }
        return copies;
    }

    static ObjectNode useStandardAnalyzer(ObjectNode search) {
        ObjectNode copy = search.deepCopy();
        for (JsonNode query : RequestMinimizer.listQueries(copy)) {
            query.forEachEntry((type, body) -> {
                if (type.equals("multi_match") || type.equals("simple_query_string")) {
                    ((ObjectNode) body).put("analyzer", "standard");
                } else if (type.matches("match(_phrase|_phrase_prefix|_bool_prefix)?")) {
                    body.properties()
                            .forEach(field -> field.setValue((field.getValue() instanceof ObjectNode parameters
                                            ? parameters
                                            : createObject("query", field.getValue()))
                                    .put("analyzer", "standard")));
                }
            });
        }
        return copy;
    }

    static ObjectNode moveMinScoreIntoQuery(ObjectNode search) {
        ObjectNode copy = search.deepCopy();
        return copy.remove("min_score") == null
                ? copy
                : copy.set(
                        "query",
                        createObject("function_score", search.deepCopy().retain("query", "min_score")));
    }

    /** Returns a copy of {@code search} with a {@code constant_score} around each query for both values of a boolean without doc values. */
    static ObjectNode scoreBothBooleansAsConstant(ObjectNode search, GeneratedIndex index) {
        ObjectNode copy = search.deepCopy();
        for (GeneratedField field :
                index.listFields(candidate -> candidate.hasType("boolean") && !candidate.hasDocValues())) {
            for (JsonNode query : RequestMinimizer.listQueries(copy)) {
                JsonNode bounds = query.path("range").path(field.name());
                boolean hasBothTerms = query.path("terms")
                                .path(field.name())
                                .valueStream()
                                .map(JsonNode::asString)
                                .distinct()
                                .count()
                        == 2;
                if (hasBothTerms || (bounds.isObject() && containsBothBooleans(bounds))) {
                    ObjectNode constant = createObject(
                            "filter",
                            query.deepCopy(),
                            "boost",
                            query.findPath("boost").asDouble(1));
                    ((ObjectNode) query).removeAll().set("constant_score", constant);
                }
            }
        }
        return copy;
    }

    private static boolean containsBothBooleans(JsonNode bounds) {
        return !bounds.has("gt")
                && !bounds.has("lt")
                && (!bounds.has("from") || bounds.path("include_lower").asBoolean(true))
                && (!bounds.has("to") || bounds.path("include_upper").asBoolean(true))
                && Stream.of("gte", "from").noneMatch(key -> bounds.path(key).asBoolean(false))
                && Stream.of("lte", "to").allMatch(key -> bounds.path(key).asBoolean(true));
    }

    /** Returns a copy of {@code search} in which each {@code multi_match} lists the searchable fields of its patterns. */
    static ObjectNode expandFieldPatterns(ObjectNode search, GeneratedIndex index) {
        ObjectNode copy = search.deepCopy();
        for (JsonNode node : copy.findValues("multi_match")) {
            ObjectNode query = (ObjectNode) node;
            List<String> patterns = query.path("fields").isEmpty()
                    ? List.of("*")
                    : query.get("fields").valueStream().map(JsonNode::asString).toList();
            ArrayNode names = query.putArray("fields");
            for (String boosted : patterns) {
                String pattern = boosted.split("\\^", 2)[0];
                if (pattern.equals("*") && !query.has("lenient")) {
                    query.put("lenient", true);
                }
                if (pattern.contains("*")) {
                    index.listFields(field -> field.isSearchable()
                                    && !field.hasType("geo_point")
                                    && Wildcards.matchesWildcard(pattern, field.name()))
                            .forEach(field -> names.add(field.name() + boosted.substring(pattern.length())));
                } else {
                    names.add(boosted);
                }
            }
        }
        return copy;
    }

    /**
     * Returns a copy of {@code search} without the dates that OpenSearch cannot round up. It can round them down, so date math supplies the
     * end of their day or minute.
     */
    static ObjectNode replaceRoundedDates(ObjectNode search) {
        return (ObjectNode) Json.MAPPER.readTree(
                search.toString().replaceAll("(\\d [AP]M)\"", "$1||/m\"").replaceAll("(\\d-W\\d+-\\d)\"", "$1||/d\""));
    }
}
