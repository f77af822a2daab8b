package dev.tidemark.protocol.home;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Units;
import dev.tidemark.mapping.HiddenFields;
import dev.tidemark.mapping.MappingChanges;
import dev.tidemark.mapping.StoredDocuments;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The keys of a rebuild request other than its layout.
 *
 * @param confirmedFields the fields that the new mapping may drop or retype
 * @param keepPrevious how long the previous generation stays current after the last cutover
 * @param regions those that begin to build, while the others begin paused; empty for all
 * @param ignoresDiskSpace whether the rebuild begins even if a node seems to lack the space for it
 */
public record RebuildOptions(
        Generation.Source source,
        boolean manualCutover,
        List<String> confirmedFields,
        Duration keepPrevious,
        List<String> regions,
        boolean ignoresDiskSpace) {
    public static final String CONFIRMED_FIELDS_KEY = "confirm_field_changes";
    public static final String IGNORE_DISK_SPACE_KEY = "ignore_disk_space";
    public static final String REGIONS_KEY = "regions";

    public RebuildOptions(Generation.Source source, boolean manualCutover) {
        this(source, manualCutover, List.of(), Duration.ZERO, List.of(), false);
    }

    /** Parses the options and removes them from {@code body}, or throws status 400. */
    public static RebuildOptions extractOptions(ObjectNode body) {
        // Every region keeps whole sources, so "auto" can always read locally.
        boolean fromHome =
                extractChoice(body, "source", List.of("auto", "home", "local")).equals("home");
        boolean manual =
                extractChoice(body, "cutover", List.of("auto", "manual")).equals("manual");
        List<String> confirmedFields = extractConfirmedFields(body);
        JsonObjectReader reader = new JsonObjectReader(body, "rebuild", "illegal_argument_exception");
        List<String> regions = reader.listStrings(REGIONS_KEY);
        if (regions.isEmpty() && body.hasNonNull(REGIONS_KEY)) {
            throw ApiException.illegalArgument("[" + REGIONS_KEY + "] must name a region; omit it to build in all");
        }
        boolean ignoresDiskSpace = reader.getBoolean(IGNORE_DISK_SPACE_KEY, false);
        Duration keepPrevious;
        try {
            keepPrevious = Units.parseRetention(reader.getString("keep_previous", "0s"));
        } catch (IllegalArgumentException e) {
            throw ApiException.illegalArgument("invalid [keep_previous]: " + e.getMessage());
        }
        body.remove(List.of("keep_previous", REGIONS_KEY, IGNORE_DISK_SPACE_KEY));
        return new RebuildOptions(
                fromHome ? Generation.Source.HOME : Generation.Source.LOCAL,
                manual,
                confirmedFields,
                keepPrevious,
                regions,
                ignoresDiskSpace);
    }

    /** Throws status 400 until every node can pause a rebuild. */
    public static void checkPauseSupported(Catalog catalog) {
        if (!catalog.clusterVersion().hasRebuildControls()) {
            throw ApiException.illegalArgument("a paused rebuild needs cluster version 0.6, and the cluster has "
                    + catalog.clusterVersion().getLabel() + "; upgrade every node first");
        }
    }

    /** Removes {@link #CONFIRMED_FIELDS_KEY}, which the body of a new index may have too, and returns its names. */
    public static List<String> extractConfirmedFields(ObjectNode body) {
        List<String> confirmedFields =
                new JsonObjectReader(body, "rebuild", "illegal_argument_exception").listStrings(CONFIRMED_FIELDS_KEY);
        body.remove(CONFIRMED_FIELDS_KEY);
        return confirmedFields;
    }

    /** Throws status 400 if the {@code layout} of a new index exposes a hidden field, and {@code confirmedFields} lacks {@code _source}. */
    public static void checkNewIndex(Layout layout, List<String> confirmedFields) {
        List<String> exposedFields = HiddenFields.listNewExposures(null, layout);
        if (!exposedFields.isEmpty() && !confirmedFields.contains(StoredDocuments.SOURCE_FIELD)) {
            throw ApiException.illegalArgument("[copy_to], [fields] or [dynamic_templates] make the hidden fields "
                    + exposedFields
                    + " searchable; map each with [index] and [doc_values] false and without copies, or as an"
                    + " object with [enabled] false, or confirm it with \"" + CONFIRMED_FIELDS_KEY
                    + "\": [\"_source\"]");
        }
    }

    /** Throws status 400 if {@code next} drops or retypes a field of {@code previous} that is not confirmed. */
    public void checkFieldChanges(Layout previous, Layout next) {
        Map<String, String> changes = MappingChanges.findBreakingChanges(previous, next);
        String unconfirmed = changes.entrySet().stream()
                .filter(change -> !confirmedFields.contains(change.getKey()))
                .map(change -> "[" + change.getKey() + "] " + change.getValue())
                .collect(Collectors.joining(", "));
        if (!unconfirmed.isEmpty()) {
            throw ApiException.illegalArgument(
                    "the new mappings replace the old ones, and change what existing queries match or return: "
                            + unconfirmed
                            + "; keep these fields, each [copy_to] and [_source], or confirm a rebuild with \""
                            + CONFIRMED_FIELDS_KEY + "\": "
                            + Json.MAPPER.writeValueAsString(changes.keySet())
                            + " (--confirm-field-changes of tidemark rebuild)");
        }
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
