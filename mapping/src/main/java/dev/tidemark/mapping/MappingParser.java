package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Builds the mapping tree of one {@code mappings} object. */
final class MappingParser {
    static final String ERROR_TYPE = "mapper_parsing_exception";
    static final Set<String> METADATA_FIELDS = Set.of(
            "_id", "_index", "_source", "_seq_no", "_version", "_routing", "_field_names", "_ignored", "_primary_term");
    private static final int MAX_FIELD_COUNT = 1000;
    private static final int MAX_TEMPLATE_COUNT = 100;

    private final Analyzers analyzers;
    private final int indexingVersion;
    private final Map<String, Mapping> mappingsByPath = new TreeMap<>();
    private final Map<FieldMapping, List<String>> copyTargetNames = new LinkedHashMap<>();
    private final List<String> rootIncludingNames = new ArrayList<>();
    private final NestedParser nestedParser = new NestedParser(this::parseLeaf);

    MappingParser(Analyzers analyzers, int indexingVersion) {
        this.indexingVersion = indexingVersion;
        this.analyzers = analyzers;
    }

    /** Returns a copy of {@code mappings} with dotted field names expanded to objects, and sorted properties. */
    static ObjectNode normalizeMappings(JsonNode mappings, int maxDepth) {
        DefinitionLimits.checkExpandedPaths(mappings);
        return normalizeDefinition(mappings.deepCopy(), maxDepth);
    }

    /** May modify {@code mappings}. */
    private static ObjectNode normalizeDefinition(JsonNode mappings, int remainingDepth) {
        if (remainingDepth <= 0) {
            throw ApiException.illegalArgument("the mappings are nested deeper than [limits.max_nesting_depth]");
        }
        JsonObjectReader reader = new JsonObjectReader(mappings, "mappings", ERROR_TYPE);
        ObjectNode properties = Json.MAPPER.createObjectNode();
        for (Map.Entry<String, JsonNode> property : reader.listProperties("properties")) {
            String[] path = property.getKey().split("\\.", 2);
            JsonNode definition = property.getValue();
            if (path[0].isBlank() || !definition.isObject()) {
                throw reader.createError(
                        "field [" + property.getKey() + "] needs a name and an object as its definition");
            }
            ObjectNode target = properties.withObjectProperty(path[0]);
            if (path.length == 2) {
                target.withObjectProperty("properties").set(path[1], definition);
            } else {
                ObjectNode copy = Json.MAPPER.createObjectNode().setAll((ObjectNode) definition);
                if (target.has("properties") && copy.path("properties").isObject()) {
                    target.withObjectProperty("properties").setAll((ObjectNode) copy.remove("properties"));
                }
                target.setAll(copy);
            }
        }
        ObjectNode normalized = Json.MAPPER.createObjectNode().setAll((ObjectNode) mappings);
        normalized.remove("properties");
        if (mappings.path("dynamic").isBoolean()) {
            normalized.put("dynamic", mappings.get("dynamic").asString());
        }
        Layouts.sortProperties(properties);
        for (Map.Entry<String, JsonNode> property : properties.properties()) {
            normalized
                    .withObjectProperty("properties")
                    .set(property.getKey(), normalizeDefinition(property.getValue(), remainingDepth - 1));
        }
        if (!properties.isEmpty() && normalized.path("type").asString("").equals("object")) {
            normalized.remove("type");
        }
        return normalized;
    }

    RootMapping parseRoot(JsonNode mappings) {
        JsonObjectReader reader = new JsonObjectReader(mappings, "mappings", ERROR_TYPE);
        reader.listProperties("_meta");
        reader.getChoice("numeric_detection", "false");
        int templateCount = reader.listNodes("dynamic_templates").size();
        if (templateCount > MAX_TEMPLATE_COUNT) {
            throw reader.createError("has more than " + MAX_TEMPLATE_COUNT + " [dynamic_templates]");
        }
        ObjectMapping root = parseObject("", reader, templateCount == 0 ? Dynamic.UNSPECIFIED : Dynamic.TRUE);
        DynamicTemplates templates =
                new DynamicTemplates(reader, name -> resolveCopyTarget(reader, "a dynamic template", name));
        JsonObjectReader routing = readMetadataField(reader, "_routing");
        routing.getChoice("required", "false");
        JsonObjectReader source = readMetadataField(reader, "_source");
        source.getChoice("enabled", "true");
        RootMapping result = new RootMapping(
                root,
                templates.listTargetGroups().isEmpty() ? null : templates,
                indexingVersion >= SkippedCopies.MIN_COPYING_VERSION,
                new SkippedCopies(mappings, templates, indexingVersion),
                indexingVersion >= UnmappedPaths.MIN_INDEXING_VERSION,
                source.listStrings("includes"),
                source.listStrings("excludes"));
        List.of(routing, source, reader).forEach(JsonObjectReader::rejectUnreadKeys);
        copyTargetNames.forEach((field, names) -> names.forEach(
                name -> field.copyTargets.addAll(resolveCopyTarget(reader, "field [" + field.getName() + "]", name))));
        return result;
    }

    private static JsonObjectReader readMetadataField(JsonObjectReader mappings, String name) {
        return new JsonObjectReader(
                Objects.requireNonNullElseGet(mappings.findNode(name), Json.MAPPER::createObjectNode),
                name,
                ERROR_TYPE);
    }

    /** Returns the field {@code name} with the multi-fields that receive its copied values. */
    private List<FieldMapping> resolveCopyTarget(JsonObjectReader mappings, String origin, String name) {
        if (!(mappingsByPath.get(name) instanceof FieldMapping target)) {
            throw mappings.createError("[copy_to] of " + origin + " names the unmapped field [" + name + "]");
        }
        return indexingVersion >= 2
                ? Stream.concat(Stream.of(target), target.multiFields.stream()).toList()
                : List.of(target);
    }

    /** Returns every object, field and multi-field by its full path, in path order. */
    Map<String, Mapping> getMappingsByPath() {
        return mappingsByPath;
    }

    /** Returns the {@code nested} objects that contain one with {@code include_in_root}. */
    List<String> getRootIncludingNames() {
        return rootIncludingNames;
    }

    private ObjectMapping parseObject(String path, JsonObjectReader reader, Dynamic inheritedDynamic) {
        String dynamicText = reader.findString("dynamic");
        Dynamic dynamic = switch (dynamicText) {
            case null -> inheritedDynamic;
            case "false" -> Dynamic.FALSE;
            case "strict" -> Dynamic.STRICT;
            case "true" -> Dynamic.TRUE;
            default ->
                throw reader.createError(
                        "does not support [dynamic: " + dynamicText + "]; expected true, false or strict");
        };
        Map<String, Mapping> properties = new HashMap<>();
        for (Map.Entry<String, JsonNode> property : reader.listProperties("properties")) {
            String name = path.isEmpty() ? property.getKey() : path + "." + property.getKey();
            properties.put(property.getKey(), parseMapping(name, property.getValue(), dynamic));
        }
        return new ObjectMapping(path, dynamic, reader.getBoolean("enabled", true), properties);
    }

    private Mapping parseMapping(String name, JsonNode definition, Dynamic dynamic) {
        JsonObjectReader reader = new JsonObjectReader(definition, name, ERROR_TYPE);
        if (METADATA_FIELDS.contains(name)) {
            throw reader.createError("is a metadata field and cannot be mapped");
        }
        String type = reader.getString("type", "object");
        Mapping mapping = switch (type) {
            case "object" -> parseObject(name, reader, dynamic);
            case "nested" -> {
                if (definition.findValue("copy_to") != null) {
                    throw reader.createError("is [nested], so its fields do not support [copy_to]");
                }
                if (definition.findValues("include_in_root").stream().anyMatch(value -> value.asBoolean(false))) {
                    rootIncludingNames.add(name);
                }
                List.of("properties", "dynamic").forEach(reader::findNode);
                yield parseNested(name, definition, dynamic);
            }
            default -> parseField(name, reader);
        };
        reader.rejectUnreadKeys();
        mappingsByPath.put(name, mapping);
        if (mappingsByPath.size() > MAX_FIELD_COUNT) {
            throw ApiException.illegalArgument("the mappings have more than " + MAX_FIELD_COUNT + " fields");
        }
        return mapping;
    }

    private ObjectMapping parseNested(String name, JsonNode definition, Dynamic dynamic) {
        if (indexingVersion >= NestedMapping.MIN_INDEXING_VERSION) {
            return ObjectMapping.createNested(name, null, nestedParser.parseNested(name, definition, dynamic));
        }
        return ObjectMapping.createNested(
                name,
                indexingVersion >= 3 ? NestedParser.parseStructure(name, definition, dynamic == Dynamic.STRICT) : null,
                null);
    }

    private FieldMapping parseLeaf(String name, JsonObjectReader reader) {
        String type = reader.getString("type");
        FieldType fieldType = FieldType.findType(type)
                .orElseThrow(() -> reader.createError("has the unsupported field type [" + type + "]"));
        FieldMapping field;
        try {
            field = switch (fieldType) {
                case TEXT -> new TextMapping(name, reader, analyzers);
                case KEYWORD -> new KeywordMapping(name, reader, analyzers);
                case GEO_POINT -> new GeoPointMapping(name, reader, indexingVersion);
                case KNN_VECTOR -> new VectorMapping(name, reader);
                case RANK_FEATURE -> new RankFeatureMapping(name, reader);
                case SCALED_FLOAT -> new NumericMapping(name, NumericType.DOUBLE, reader, indexingVersion);
                case LONG, INTEGER, SHORT, BYTE, DOUBLE, FLOAT, DATE, BOOLEAN ->
                    new NumericMapping(name, NumericType.valueOf(fieldType.name()), reader, indexingVersion);
            };
        } catch (IllegalArgumentException e) {
            throw reader.createError(String.valueOf(e.getMessage()));
        }
        reader.listProperties("meta");
        reader.getBoolean("eager_global_ordinals", false);
        reader.getChoice("similarity", "bm25");
        // Term vectors serve only highlighting, which analyzes the source instead.
        reader.findString("term_vector");
        return field;
    }

    private FieldMapping parseField(String name, JsonObjectReader reader) {
        FieldMapping field = parseLeaf(name, reader);
        if (field instanceof GeoPointMapping || field instanceof VectorMapping) {
            return field;
        }
        copyTargetNames.put(field, reader.listStrings("copy_to"));
        for (Map.Entry<String, JsonNode> entry : reader.listProperties("fields")) {
            JsonNode definition = entry.getValue();
            if (entry.getKey().contains(".")
                    || definition.has("fields")
                    || definition.has("copy_to")
                    || !(parseMapping(name + "." + entry.getKey(), definition, Dynamic.FALSE)
                            instanceof FieldMapping multiField)) {
                throw reader.createError("multi-field [" + entry.getKey()
                        + "] must have a leaf type, a name without dots, and no [fields] or [copy_to]");
            }
            field.multiFields.add(multiField);
            field.copyTargets.add(multiField);
        }
        return field;
    }
}
