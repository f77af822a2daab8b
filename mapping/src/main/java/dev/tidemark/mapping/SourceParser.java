package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.NameBoundedJsonFactory;
import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * One streaming pass over one document's source. Validation and indexing run the same pass, so a source that passes
 * validation can be indexed. Indexing omits only the checks that do not depend on the mapping.
 */
final class SourceParser {
    private static final JsonMapper VALIDATING_MAPPER = createMapper(true);
    static final JsonMapper INDEXING_MAPPER = createMapper(false);

    static final Consumer<ApiException> IGNORE_STRICT = _ -> {};

    /** Like {@link #IGNORE_STRICT}, and every field skips its malformed values. */
    static final Consumer<ApiException> IGNORE_MALFORMED = _ -> {};

    static final Consumer<ApiException> ENFORCE_STRICT = violation -> {
        throw violation;
    };

    private final AnalysisBudget budget = AnalysisBudget.getCurrent();
    private final Consumer<ApiException> onStrictViolation;
    private final @Nullable DynamicTemplates templates;
    private final boolean copiesNestedValues;
    private final @Nullable Consumer<IndexableField> rootDocument;
    private final String id;
    private final JsonParser parser;
    private final int sourceLength;
    private final int maxDepth;
    private final @Nullable Consumer<String> onUnmappedPath;

    /** Is a {@link NestedWriter} within an object of a {@code nested} field that is being indexed. */
    private @Nullable Consumer<IndexableField> document;

    /** The {@code nested} field whose object is being parsed, if the templates apply within it. */
    private @Nullable NestedMapping copyingScope;

    private @Nullable Map<NestedMapping, NestedWriter> nestedWriters;
    private boolean hasUnmappedName;

    /** The fields that take one value per document, and have received it. */
    private @Nullable Set<FieldMapping> filledFields;

    private SourceParser(
            RootMapping root,
            String id,
            JsonParser parser,
            int sourceLength,
            int maxDepth,
            @Nullable Consumer<IndexableField> document,
            Consumer<ApiException> onStrictViolation,
            @Nullable Consumer<String> onUnmappedPath) {
        this.onUnmappedPath = onUnmappedPath;
        this.onStrictViolation = onStrictViolation;
        this.sourceLength = sourceLength;
        templates = root.copyingTemplates();
        copiesNestedValues = templates != null && root.copiesNestedValues();
        rootDocument = document;
        this.id = id;
        this.parser = parser;
        this.maxDepth = maxDepth;
        this.document = document;
    }

    private static JsonMapper createMapper(boolean rejectDuplicateKeys) {
        // Responses embed the source as it is, so it must be UTF-8 without a byte-order mark.
        JsonFactory factory = new NameBoundedJsonFactory(JsonFactory.builder()
                .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
                .configure(StreamReadFeature.STRICT_DUPLICATE_DETECTION, rejectDuplicateKeys));
        return JsonMapper.builder(factory)
                .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .build();
    }

    /**
     * Appends the mapped fields of {@code source} to {@code document}, or only validates if that is null. A field that {@code dynamic: strict}
     * forbids is skipped if {@code onStrictViolation} returns.
     */
    static void parseSource(
            RootMapping root,
            String id,
            byte[] source,
            int maxDepth,
            @Nullable Consumer<IndexableField> document,
            Consumer<ApiException> onStrictViolation) {
        parseSource(root, id, source, maxDepth, document, onStrictViolation, null);
    }

    /** {@code onUnmappedPath} receives the path of each key that an enabled object does not map, up to its first unmapped name. */
    static void parseSource(
            RootMapping root,
            String id,
            byte[] source,
            int maxDepth,
            @Nullable Consumer<IndexableField> document,
            Consumer<ApiException> onStrictViolation,
            @Nullable Consumer<String> onUnmappedPath) {
        if (document == null && !isValidUtf8(source)) {
            throw createError(id, "the source is not valid UTF-8");
        }
        try (JsonParser parser = (document == null ? VALIDATING_MAPPER : INDEXING_MAPPER).createParser(source)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw createError(id, "the source is not a JSON object");
            }
            SourceParser pass = new SourceParser(
                    root, id, parser, source.length, maxDepth, document, onStrictViolation, onUnmappedPath);
            pass.parseValue(root.object());
            if (parser.nextToken() != null) {
                throw createError(id, "the source has content after its JSON object");
            }
            if (pass.nestedWriters != null) {
                pass.nestedWriters.values().forEach(NestedWriter::finishDocument);
            }
            if (pass.hasUnmappedName
                    && root.indexesUnmappedPaths()
                    && document != null
                    && !(document instanceof FieldCounter || document instanceof FieldSelector)) {
                UnmappedPaths.listPaths(root.object(), new BytesRef(source)).stream()
                        .map(UnmappedPaths::createField)
                        .forEach(document);
            }
        } catch (JacksonException e) {
            throw createError(id, e.getOriginalMessage());
        }
    }

    private static boolean isValidUtf8(byte[] source) {
        int combinedBits = 0;
        for (byte value : source) {
            combinedBits |= value;
        }
        try {
            return combinedBits >= 0
                    || StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(source))
                            .hasRemaining();
        } catch (CharacterCodingException e) {
            return false;
        }
    }

    private static ApiException createError(String id, String problem) {
        return new ApiException(400, MappingParser.ERROR_TYPE, "failed to parse document [" + id + "]: " + problem);
    }

    /** Consumes the value at the current token. {@code mapping} is null for a value that is not indexed. */
    private void parseValue(@Nullable Mapping mapping) {
        JsonToken token = parser.currentToken();
        if (token.isStructStart() && parser.streamReadContext().getNestingDepth() > maxDepth) {
            throw createError(id, "the source is nested deeper than [limits.max_nesting_depth] of " + maxDepth);
        }
        if (document instanceof FieldSelector selector && isSkipped(mapping, selector)) {
            parser.skipChildren();
        } else if (mapping instanceof ObjectMapping object && object.nestedStructure() != null) {
            parseValue(object.nestedStructure(), null);
        } else if (mapping instanceof GeoPointMapping field && token.isStructStart()) {
            parsePoints(field);
        } else if (mapping instanceof VectorMapping field && token != JsonToken.VALUE_NULL) {
            parseVector(field);
        } else if (token == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                parseValue(mapping);
            }
        } else if (mapping instanceof FieldMapping field) {
            parseField(field, token);
        } else if (mapping instanceof ObjectMapping object && object.nested() != null) {
            copyingScope = copiesNestedValues ? object.nested() : null;
            parseNestedObject(object.nested());
            copyingScope = null;
        } else if (token == JsonToken.START_OBJECT) {
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                parseValue(
                        mapping instanceof ObjectMapping object
                                ? findProperty(object, name)
                                : findUnmappedField(mapping, name));
            }
        } else if (mapping instanceof UnmappedField field && templates != null && token != JsonToken.VALUE_NULL) {
            copyUnmappedValue(templates, field, token);
        } else if (mapping instanceof ObjectMapping object && object.enabled() && token != JsonToken.VALUE_NULL) {
            throw createError(id, "field [" + object.name() + "] is mapped as an object, but has a scalar value");
        } else if (document instanceof NestedWriter writer
                && ObjectMapping.UNINDEXED_VALUE.equals(mapping)
                && token != JsonToken.VALUE_NULL) {
            writer.addUnindexedValue();
        }
    }

    /** The values of a {@code nested} object are needed only together with all others, unless a template may copy them. */
    private boolean isSkipped(@Nullable Mapping mapping, FieldSelector selector) {
        return mapping instanceof FieldMapping field
                ? !selector.parsedFields().contains(field)
                : mapping instanceof ObjectMapping object && object.nested() != null && !copiesNestedValues;
    }

    /** Consumes the value at the current token, and appends its fields to {@code target} instead of {@link #document}. */
    private void parseValue(Mapping mapping, @Nullable Consumer<IndexableField> target) {
        Consumer<IndexableField> outerDocument = document;
        document = target;
        parseValue(mapping);
        document = outerDocument;
    }

    /** The targets of a template are outside every {@code nested} object. */
    private void copyUnmappedValue(DynamicTemplates copyingTemplates, UnmappedField field, JsonToken token) {
        Consumer<IndexableField> enclosingDocument = document;
        if (enclosingDocument instanceof NestedWriter writer) {
            writer.addUnindexedValue();
        }
        String text = parser.getString();
        budget.chargeSteps(copyingTemplates.countSteps(field.name().length()));
        document = rootDocument;
        copyingTemplates.listCopyTargets(field.name(), token, text).forEach(target -> addValue(target, text, token));
        document = enclosingDocument;
    }

    private void parseNestedObject(NestedMapping nested) {
        Consumer<IndexableField> target = document;
        if (target == null || target instanceof FieldCounter || parser.currentToken() != JsonToken.START_OBJECT) {
            parseValue(nested.getContent());
            return;
        }
        nestedWriters = nestedWriters == null ? new LinkedHashMap<>() : nestedWriters;
        NestedWriter writer = nestedWriters.computeIfAbsent(nested, _ -> new NestedWriter(nested, target));
        parseValue(nested.getContent(), writer);
        writer.finishObject();
    }

    /** Resolves {@code name}, which may be a dotted path, and returns null if its value is not indexed. */
    private @Nullable Mapping findProperty(ObjectMapping object, String name) {
        if (object.nested() != null) {
            throw createError(
                    id,
                    "field [" + object.name() + "] is [nested], so a dotted name cannot contain its field [" + name
                            + "]");
        }
        if (!object.enabled()) {
            ObjectMapping structure = object.nestedStructure();
            if (structure != null) {
                return findProperty(structure, name);
            }
            return ObjectMapping.UNINDEXED_VALUE.equals(object) ? object : null;
        }
        Mapping mapping = object.properties().get(name);
        if (mapping != null) {
            return mapping;
        }
        String[] path = name.split("\\.", 2);
        if ((path[0].isBlank() && object.dynamic() != Dynamic.NESTED)
                || (object.name().isEmpty() && MappingParser.METADATA_FIELDS.contains(path[0]))) {
            throw createError(id, "field name [" + name + "] is empty or reserved for metadata");
        }
        mapping = object.properties().get(path[0]);
        if (mapping instanceof ObjectMapping child) {
            return findProperty(child, path[1]);
        }
        if (mapping != null) {
            throw createError(
                    id, "field [" + mapping.getName() + "] is not an object, so it cannot contain [" + path[1] + "]");
        }
        if (object.dynamic() == Dynamic.STRICT
                || (object.dynamic() == Dynamic.NESTED_STRICT && parser.currentToken() != JsonToken.VALUE_NULL)) {
            onStrictViolation.accept(new ApiException(
                    400,
                    Schema.STRICT_ERROR_TYPE,
                    "mapping set to strict, dynamic introduction of [" + path[0] + "] within ["
                            + (object.name().isEmpty() ? "_doc" : object.name()) + "] is not allowed"));
        }
        if (onUnmappedPath != null) {
            onUnmappedPath.accept(object.name().isEmpty() ? path[0] : object.name() + "." + path[0]);
        }
        hasUnmappedName |= object.dynamic() == Dynamic.UNSPECIFIED;
        return switch (object.dynamic()) {
            case TRUE -> findUnmappedField(object, name);
            case NESTED ->
                copyingScope != null && copyingScope.containsObject(object)
                        ? findUnmappedField(object, name)
                        : ObjectMapping.UNINDEXED_VALUE;
            default -> null;
        };
    }

    /** Returns null if no template can copy the values of the field {@code name} in {@code parent}. */
    private @Nullable UnmappedField findUnmappedField(@Nullable Mapping parent, String name) {
        if (parent == null || templates == null) {
            return null;
        }
        String path = parent.getName().isEmpty() ? name : parent.getName() + "." + name;
        if (path.length() > DefinitionLimits.MAX_PATH_LENGTH) {
            throw createError(
                    id,
                    "the path of an unmapped field has more than " + DefinitionLimits.MAX_PATH_LENGTH + " characters");
        }
        return new UnmappedField(path);
    }

    private void parseField(FieldMapping field, JsonToken token) {
        if (token == JsonToken.START_OBJECT) {
            if (!field.ignoresObjects() || !field.copyTargets.stream().allMatch(FieldMapping::ignoresObjects)) {
                throw createFieldError(field, "the value is an object");
            }
            parseValue(null);
            return;
        }
        if (document == null
                && field instanceof TextMapping textField
                && sourceLength <= textField.getUncheckedLength()
                && field.copyTargets.isEmpty()) {
            return; // Every short text is valid, and the parser checks the syntax of a string that it skips.
        }
        String text = token == JsonToken.VALUE_NULL ? null : parser.getString();
        addValue(field, text, token);
        for (FieldMapping target : field.copyTargets) {
            addValue(target, text, token);
        }
    }

    private void addValue(FieldMapping field, @Nullable String text, JsonToken token) {
        budget.chargeSteps(field.getStepsPerValue() + (text == null ? 0 : text.length() / 4L));
        if (text != null && field instanceof RankFeatureMapping) {
            checkFirstValue(field);
        }
        try {
            field.addValue(text, token == JsonToken.VALUE_STRING, document);
        } catch (IllegalArgumentException e) {
            handleMalformedValue(field, e);
        }
    }

    private void checkFirstValue(FieldMapping field) {
        filledFields = filledFields == null ? new HashSet<>() : filledFields;
        if (!filledFields.add(field)) {
            throw createFieldError(field, "the field takes one value per document");
        }
    }

    private void parseVector(VectorMapping field) {
        checkFirstValue(field);
        try {
            field.addVector(parser, document);
        } catch (IllegalArgumentException e) {
            handleMalformedValue(field, e);
        }
    }

    private void parsePoints(GeoPointMapping field) {
        try {
            field.addPoints(parser.readValueAsTree(), document);
        } catch (IllegalArgumentException e) {
            handleMalformedValue(field, e);
        }
    }

    private void handleMalformedValue(FieldMapping field, IllegalArgumentException failure) {
        budget.chargeSteps(field.getStepsPerMalformedValue());
        if (!field.ignoresMalformed() && !onStrictViolation.equals(IGNORE_MALFORMED)) {
            String problem = String.valueOf(failure.getMessage());
            throw createFieldError(field, problem.length() > 200 ? problem.substring(0, 200) + "..." : problem);
        }
    }

    private ApiException createFieldError(FieldMapping field, String problem) {
        return new ApiException(
                400,
                MappingParser.ERROR_TYPE,
                "failed to parse field [" + field.getName() + "] of type [" + field.getTypeName()
                        + "] in document with id '" + id + "': " + problem);
    }
}
