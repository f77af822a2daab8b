package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A change of the mappings or the analysis under which every document ever written yields the same Lucene fields, so that it needs no
 * rebuild. A replica may therefore index any earlier record under the result. See journal/definition-updates.md.
 */
public record DefinitionUpdate(JsonNode analysisChanges, JsonNode mappingAdditions, Settings clusterSettings) {
    public static final String REBUILD_REQUIRED_TYPE = "rebuild_required_exception";

    /** Returns {@code index} with this change in every generation. Throws status 400, of {@link #REBUILD_REQUIRED_TYPE} if the change is valid. */
    public IndexMetadata applyTo(IndexMetadata index) {
        List<Generation> generations = new ArrayList<>();
        for (Generation generation : index.generations().reversed()) {
            Layout previous = generation.layout();
            ObjectNode mappings = MappingChanges.addMappings(
                    previous, mappingAdditions, clusterSettings.get(CoreSettings.MAX_NESTING_DEPTH));
            Layout next = Layouts.updateDefinition(previous, analysisChanges, mappings, clusterSettings);
            checkParameters(
                    "",
                    Layouts.renderMappings(previous),
                    Layouts.renderMappings(next),
                    path -> checkUnwritten(path, index, generation));
            checkIndexing(Schema.of(previous), Schema.of(next));
            List<String> exposedFields = HiddenFields.listNewExposures(previous, next);
            if (!exposedFields.isEmpty()) {
                throw createRebuildError("the hidden fields " + exposedFields + " become searchable");
            }
            generations.addFirst(
                    next.computeDefinitionDigest().equals(previous.computeDefinitionDigest())
                            ? generation
                            : generation.withLayout(next));
        }
        return index.withGenerations(generations, index.activeGenerations(), index.rebuild());
    }

    /** Passes the path of each new property to {@code additionCheck}, and refuses any other difference that can affect indexing. */
    private static void checkParameters(String path, JsonNode previous, JsonNode next, Consumer<String> additionCheck) {
        next.forEachEntry((key, value) -> {
            if (key.equals("properties") || key.equals("fields")) {
                value.forEachEntry((name, definition) -> {
                    String childPath = path.isEmpty() ? name : path + "." + name;
                    if (previous.path(key).has(name)) {
                        checkParameters(childPath, previous.path(key).path(name), definition, additionCheck);
                    } else if (key.equals("fields")) {
                        throw createRebuildError("the multi-field [" + childPath + "] indexes existing values");
                    } else {
                        additionCheck.accept(childPath);
                    }
                });
            } else if (!key.equals(path.isEmpty() ? "_meta" : "search_analyzer") && !value.equals(previous.path(key))) {
                throw createRebuildError("[" + key + "] of [" + (path.isEmpty() ? "_doc" : path) + "] changes");
            }
        });
    }

    private static void checkUnwritten(String path, IndexMetadata index, Generation generation) {
        Schema schema = Schema.of(generation.layout());
        // Every generation is checked, so one of them is known to fit the documents.
        boolean forbidden =
                schema.findDynamic(path) == Dynamic.STRICT && !StrictWaiver.mayViolateStrict(index, generation);
        if (!schema.readsPath(path)
                || schema.findEnclosingNested(path) != null
                || (!forbidden && index.writtenPaths().overlapsPath(path))) {
            throw createRebuildError("a stored document may contain [" + path + "]");
        }
    }

    private static void checkIndexing(Schema previous, Schema next) {
        for (NestedMapping nested : previous.getNestedMappings()) {
            // A field there becomes supported, for example, once its analyzer is defined.
            if (!listFieldNames(nested)
                    .equals(listFieldNames(Objects.requireNonNull(next.findEnclosingNested(nested.getPath()))))) {
                throw createRebuildError("the indexed fields of the [nested] object [" + nested.getPath() + "] change");
            }
        }
        for (FieldMapping field : previous.getAllFields()) {
            FieldMapping nextField = Objects.requireNonNull(next.findField(field.getName()));
            if (previous.getAttributeFields().isAttribute(field.getName())
                    && !next.getAttributeFields().isAttribute(field.getName())) {
                throw createRebuildError("the attribute [" + field.getName() + "] becomes a target of [copy_to]");
            }
            if (!nextField.listAnalysisDefinitions().equals(field.listAnalysisDefinitions())) {
                throw createRebuildError(
                        "field [" + field.getName()
                                + "] is indexed with an analysis component that changes, instead of using it only in its [search_analyzer]");
            }
        }
    }

    private static List<String> listFieldNames(NestedMapping nested) {
        return nested.getFields().stream().map(FieldMapping::getName).toList();
    }

    private static ApiException createRebuildError(String cause) {
        return new ApiException(400, REBUILD_REQUIRED_TYPE, cause + "; this needs a rebuild: POST /{index}/_rebuild");
    }
}
