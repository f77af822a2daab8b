package dev.tidemark.protocol.home;

import java.util.List;

/**
 * A change of the catalog that a client asks for. {@link CatalogChangeSender} sends it inside a {@link CatalogChangeRequest}.
 */
public sealed interface CatalogChange
        permits CatalogChange.OfIndex,
                AddNodesRequest,
                CompleteWriteHoldRequest,
                CreateIndexRequest,
                DeferReseedRequest,
                DrainNodeRequest,
                MoveHomeRequest,
                PurgeIndexRequest,
                RecordLoadedExportRequest,
                RecoverCatalogRequest,
                ReleaseWriteHoldRequest,
                RemoveNodeRequest,
                RemoveRegionRequest,
                ReseedRequest,
                RestoreIndexRequest,
                RevokeNodeRequest,
                UpdateAliasesRequest,
                UpdateSettingsRequest {
    /** A change of an existing index. */
    sealed interface OfIndex extends CatalogChange
            permits OfRebuild,
                    BeginRebuildRequest,
                    DeleteIndexRequest,
                    UpdateDefinitionRequest,
                    UpdateIndexSettingsRequest {
        String indexName();

        @Override
        default List<String> listTargetNames() {
            return List.of(indexName());
        }
    }

    /** A change of the latest rebuild of an index. */
    sealed interface OfRebuild extends OfIndex
            permits AbortRebuildRequest,
                    AllowCutoverRequest,
                    PauseRebuildRequest,
                    ReleaseGenerationRequest,
                    RollBackRebuildRequest,
                    RollBackRegionRequest {}

    /** Returns the names or aliases by which this change selects existing indexes. */
    default List<String> listTargetNames() {
        return List.of();
    }
}
