package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds the mappings of the {@code nested} fields of one {@code mappings} object. Earlier indexing versions accept any definition below such a field,
 * so an unsupported one is no error here: its values are not indexed, and a query that names it gets the reason.
 */
final class NestedParser {
    private static final int MAX_FIELD_COUNT = 1000;

    private final BiFunction<String, JsonObjectReader, FieldMapping> leafParser;
    private Map<String, Mapping> mappingsByPath = Map.of();
    private NavigableMap<String, String> unindexedReasons = new TreeMap<>();
    private List<String> includedPaths = List.of();
    private int fieldCount;

    /** {@code leafParser} takes a field's path and parameters, and reads neither {@code fields} nor {@code copy_to}. */
    NestedParser(BiFunction<String, JsonObjectReader, FieldMapping> leafParser) {
        this.leafParser = leafParser;
    }

    /** Returns a mapping of the objects in {@code definition} that indexes nothing. A leaf field is a disabled object, which takes any value. */
    static ObjectMapping parseStructure(String name, JsonNode definition, boolean inheritsStrict) {
        JsonObjectReader reader = new JsonObjectReader(definition, name, MappingParser.ERROR_TYPE);
        boolean strict =
                reader.getString("dynamic", inheritsStrict ? "strict" : "false").equals("strict");
        boolean enabled = List.of("object", "nested").contains(reader.getString("type", "object"))
                && reader.getBoolean("enabled", true);
        Map<String, Mapping> properties = new HashMap<>();
        reader.listProperties("properties")
                .forEach(property -> properties.put(
                        property.getKey(), parseStructure(property.getKey(), property.getValue(), strict)));
        return new ObjectMapping(
                name, strict ? Dynamic.NESTED_STRICT : Dynamic.NESTED, enabled, Map.copyOf(properties));
    }

    NestedMapping parseNested(String path, JsonNode definition, Dynamic parentDynamic) {
        mappingsByPath = new TreeMap<>();
        unindexedReasons = new TreeMap<>();
        includedPaths = new ArrayList<>();
        Dynamic inherited = switch (parentDynamic) {
            case STRICT -> Dynamic.NESTED_STRICT;
            case FALSE -> Dynamic.FALSE;
            default -> Dynamic.NESTED;
        };
        return new NestedMapping(
                parseObject(path, definition, inherited), mappingsByPath, unindexedReasons, includedPaths);
    }

    private ObjectMapping parseObject(String path, JsonNode definition, Dynamic inheritedDynamic) {
        JsonObjectReader reader = new JsonObjectReader(definition, path, MappingParser.ERROR_TYPE);
        Dynamic dynamic = switch (reader.findString("dynamic")) {
            case null -> inheritedDynamic;
            case "strict" -> Dynamic.NESTED_STRICT;
            case "false" -> Dynamic.FALSE;
            default -> Dynamic.NESTED;
        };
        boolean enabled = reader.getBoolean("enabled", true);
        Map<String, Mapping> properties = new HashMap<>();
        if (enabled) {
            reader.listProperties("properties")
                    .forEach(property -> properties.put(
                            property.getKey(),
                            parseProperty(path + "." + property.getKey(), property.getValue(), dynamic)));
        }
        ObjectMapping object = new ObjectMapping(path, enabled ? dynamic : Dynamic.FALSE, enabled, properties);
        mappingsByPath.put(path, object);
        return object;
    }

    private Mapping parseProperty(String path, JsonNode definition, Dynamic dynamic) {
        String type = new JsonObjectReader(definition, path, MappingParser.ERROR_TYPE).getString("type", "object");
        if (type.equals("object")) {
            return parseObject(path, definition, dynamic);
        }
        if (type.equals("nested")) {
            unindexedReasons.put(path, "only one level of [nested] is supported");
            if (definition.path("include_in_parent").asBoolean(false)) {
                includedPaths.add(path);
            }
            return ObjectMapping.createNested(
                    path, parseStructure(path, definition, dynamic == Dynamic.NESTED_STRICT), null);
        }
        FieldMapping field = tryParseField(path, definition);
        if (field == null) {
            return ObjectMapping.UNINDEXED_VALUE;
        }
        definition.path("fields").forEachEntry((name, multiDefinition) -> {
            FieldMapping multiField = tryParseField(path + "." + name, multiDefinition);
            if (multiField != null) {
                field.multiFields.add(multiField);
                field.copyTargets.add(multiField);
            }
        });
        return field;
    }

    private @Nullable FieldMapping tryParseField(String path, JsonNode definition) {
        try {
            FieldMapping field = parseField(path, definition);
            mappingsByPath.put(path, field);
            return field;
        } catch (ApiException e) {
            unindexedReasons.put(path, e.getReason());
            return null;
        }
    }

    /** Nothing sorts or aggregates by these fields, so a searchable one has the same structures whatever its {@code index} and {@code doc_values}. */
    private FieldMapping parseField(String path, JsonNode definition) {
        JsonObjectReader declared = new JsonObjectReader(definition, path, MappingParser.ERROR_TYPE);
        String type = declared.getString("type");
        if (type.equals(VectorMapping.TYPE_NAME) || type.equals(RankFeatureMapping.TYPE_NAME)) {
            throw declared.createError("has the type [" + type + "], which [nested] does not support");
        }
        if (fieldCount >= MAX_FIELD_COUNT) {
            throw declared.createError("is beyond the first " + MAX_FIELD_COUNT + " fields in [nested] objects");
        }
        ObjectNode parameters = ((ObjectNode) definition).deepCopy().without("fields");
        if (!type.equals("text")) {
            boolean searchable = declared.getBoolean("index", true) || declared.getBoolean("doc_values", true);
            parameters
                    .put("index", searchable)
                    .put("doc_values", searchable && !type.equals("keyword") && !type.equals("boolean"));
        }
        JsonObjectReader reader = new JsonObjectReader(parameters, path, MappingParser.ERROR_TYPE);
        FieldMapping field = leafParser.apply(path, reader);
        reader.rejectUnreadKeys();
        field.emulatesDocValues = field.isIndexed() && !declared.getBoolean("index", true);
        fieldCount++;
        return field;
    }
}
