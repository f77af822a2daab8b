package dev.tidemark.home.catalog;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.WrittenPaths;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.mapping.DefinitionUpdate;
import dev.tidemark.protocol.home.UpdateDefinitionRequest;
import java.util.Collection;
import tools.jackson.databind.node.ObjectNode;

/** The transitions that change an index's definition without a rebuild, or keep that possible, with the conventions of {@link CatalogEditor}. */
public record DefinitionEditor(CatalogEditor editor, Settings settings) {
    public Catalog updateDefinition(UpdateDefinitionRequest request) {
        IndexMetadata index = editor.catalog().getIndex(request.indexName());
        ObjectNode settingChanges = (ObjectNode) Json.MAPPER.readTree(request.settingChangesJson());
        IndexMetadata updated = new DefinitionUpdate(
                        settingChanges.path("analysis"),
                        IndexDefinitions.parseBody(request.mappingAdditions()),
                        settings)
                .applyTo(index);

        Catalog next = updated.equals(index)
                ? editor.catalog()
                : editor.catalog()
                        .replaceIndex(
                                updated.withChanges(index.changes().recordDefinition(editor.seqNo())), editor.seqNo());
        settingChanges.remove("analysis");
        if (settingChanges.isEmpty()) {
            return next;
        }
        MembershipEditor membership =
                new MembershipEditor(new CatalogEditor(next, editor.seqNo(), editor.replicaCountsByRegion()));
        return membership.checkReplicasPerNode(
                membership.updateIndexSettings(index.name(), settingChanges.toString()),
                settings.get(HomeSettings.MAX_REPLICAS_PER_NODE));
    }

    /** Begins to record the written paths of the index that {@code catalog} creates. */
    public static Catalog trackWrittenPaths(Catalog catalog, String indexName) {
        return catalog.replaceIndex(catalog.getIndex(indexName).withWrittenPaths(WrittenPaths.NONE), catalog.seqNo());
    }

    /** Amends {@code catalog}, which begins a rebuild that leaves {@code paths} unmapped. */
    public static Catalog addWrittenPaths(Catalog catalog, String indexName, Collection<String> paths) {
        IndexMetadata index = catalog.getIndex(indexName);
        return catalog.replaceIndex(index.withWrittenPaths(index.writtenPaths().addPaths(paths)), catalog.seqNo());
    }
}
