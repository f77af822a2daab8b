package dev.tidemark.home.leader;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.MemberVersions;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.home.catalog.AliasEditor;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.catalog.DefinitionEditor;
import dev.tidemark.home.catalog.IndexDefinitions;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.Proposer;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.EstimateRebuildRequest;
import dev.tidemark.protocol.home.RebuildOptions;
import dev.tidemark.protocol.home.UpdateAliasesRequest;
import dev.tidemark.protocol.home.UpdateDefinitionRequest;
import java.lang.ref.Reference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads and changes the catalog in one term. Each change applies to the newest proposed catalog, which orders
 * cutovers, aborts and failures against each other. Confined to the term's event loop.
 */
final class CatalogService {

    private static final int MAX_PENDING_CHANGE_COUNT = 16;
    private static final int MAX_ENTRY_CATALOG_BYTES = ReplicatedLog.MAX_PAYLOAD_BYTES * 3 / 4;

    private static final String PURGE_ADVICE = "; purge deleted indexes with DELETE /_deleted_indices/{uuid}";

    private final LeaderTerm term;
    private final Proposer proposer;
    private final Predicate<String> regionReachable;
    private final Map<String, Integer> replicaCountsByRegion;
    private final RebuildEstimator rebuildEstimator;
    private int pendingChangeCount;

    CatalogService(LeaderTerm term, Proposer proposer, Predicate<String> regionReachable) {
        this.term = term;
        this.proposer = proposer;
        this.regionReachable = regionReachable;
        replicaCountsByRegion = term.settings().get(HomeSettings.REPLICAS_BY_REGION);
        rebuildEstimator = new RebuildEstimator(regionReachable);
    }

    RebuildEstimator getRebuildEstimator() {
        return rebuildEstimator;
    }

    /** Proposes the result of {@link MemberVersions#selectVersion} if it is higher than the current version. */
    void maybeRaiseClusterVersion(boolean awaitsUnknownBuilds) {
        Catalog catalog = proposer.getCatalog();
        ClusterVersion version = term.memberVersions().selectVersion(catalog, awaitsUnknownBuilds);
        if (!catalog.supports(version) && !proposer.isStopped()) {
            var _ = proposer.proposeCatalog(
                    catalog.withSeqNo(proposer.getNextSeqNo()).withClusterVersion(version), null);
        }
    }

    CompletableFuture<Function<CatalogEditor, Catalog>> prepareCreation(CreateIndexRequest request) {
        String name = request.indexName();
        // A feed that creates its index at each start tolerates only this error, whatever its definition.
        createEditor().checkNewIndexName(name);
        // A new cluster does not await a member that has never connected, so its first write has the latest formats.
        maybeRaiseClusterVersion(!term.memberVersions().isFounder()
                || !proposer.getCatalog().indexes().isEmpty());
        int indexingVersion = Layout.selectIndexingVersion(proposer.getCatalog());
        return parseOnWorker(() -> {
            ObjectNode body = IndexDefinitions.parseBody(request.body());
            List<UpdateAliasesRequest.Action> aliases = UpdateAliasesRequest.extractAliases(name, body);
            List<String> confirmedFields = RebuildOptions.extractConfirmedFields(body);
            Layout layout = Layouts.parseLayout(body, null, term.settings(), indexingVersion);
            RebuildOptions.checkNewIndex(layout, confirmedFields);
            return editor -> {
                checkDeletedSize(editor.catalog());
                return checkSize(AliasEditor.applyActions(
                        DefinitionEditor.trackWrittenPaths(editor.createIndex(name, layout), name),
                        editor.seqNo(),
                        aliases));
            };
        });
    }

    CompletableFuture<Function<CatalogEditor, Catalog>> prepareRebuild(BeginRebuildRequest request) {
        String name = request.indexName();
        IndexMetadata index = proposer.getCatalog().getIndex(name);
        Layout previous = index.getTargetGeneration().layout();
        int indexingVersion = Layout.selectIndexingVersion(proposer.getCatalog());
        return parseOnWorker(() -> {
            ObjectNode body = IndexDefinitions.parseRebuildBody(request.body(), index);
            RebuildOptions options = RebuildOptions.extractOptions(body);
            Layout layout = Layouts.parseLayout(body, previous, term.settings(), indexingVersion);
            options.checkFieldChanges(previous, layout);
            List<String> unreportedPaths = Schema.of(previous).listUnreportedPaths(Schema.of(layout));
            return editor -> {
                Generation target = editor.catalog().getIndex(name).getTargetGeneration();
                if (!target.layout().equals(previous)
                        || (request.expectedBeginSeqNo() != 0
                                && request.expectedBeginSeqNo()
                                        != editor.catalog().getIndex(name).getTargetDefinitionSeqNo())) {
                    throw new ApiException(
                            409, "rebuild_conflict_exception", "index [" + name + "] changed concurrently");
                }

                Catalog begun = editor.beginRebuild(name, layout, options, regionReachable);
                if (!options.ignoresDiskSpace()) {
                    rebuildEstimator.checkDiskSpace(begun.getIndex(name));
                }
                return checkSize(DefinitionEditor.addWrittenPaths(begun, name, unreportedPaths));
            };
        });
    }

    CompletableFuture<EstimateRebuildRequest.Result> estimateRebuild(EstimateRebuildRequest request) {
        CatalogEditor editor = createEditor();
        IndexMetadata index = editor.catalog().getIndex(request.indexName());
        int indexingVersion = Layout.selectIndexingVersion(editor.catalog());
        return parseOnWorker(() -> {
                    ObjectNode body = IndexDefinitions.parseRebuildBody(request.body(), index);
                    Generation.Source source =
                            RebuildOptions.extractOptions(body).source();
                    Layout layout = Layouts.parseLayout(
                            body, index.getTargetGeneration().layout(), term.settings(), indexingVersion);
                    Map<Integer, EstimateRebuildRequest.Method> methods = new HashMap<>();
                    for (Generation previous : index.generations()) {
                        methods.put(
                                previous.number(), RebuildEstimator.selectMethod(previous.layout(), layout, source));
                    }
                    return Map.entry(editor.planGeneration(index, 0, layout, source), methods);
                })
                .thenApply(plan -> rebuildEstimator.estimateRebuild(index, plan.getKey(), plan.getValue()));
    }

    /** A trial on a worker compiles the schemas. The transition repeats it on the newest catalog, whose written paths decide. */
    CompletableFuture<Function<CatalogEditor, Catalog>> prepareDefinitionUpdate(UpdateDefinitionRequest request) {
        DefinitionEditor trial = new DefinitionEditor(createEditor(), term.settings());
        return parseOnWorker(() -> {
            List<Schema> schemas = trial.updateDefinition(request).getIndex(request.indexName()).generations().stream()
                    .map(generation -> Schema.of(generation.layout()))
                    .toList();
            return editor -> {
                try {
                    return checkSize(new DefinitionEditor(editor, term.settings()).updateDefinition(request));
                } finally {
                    Reference.reachabilityFence(schemas);
                }
            };
        });
    }

    /** Returns what {@code reader} computes or throws now, once the catalog that it read is confirmed as current. */
    <R> CompletableFuture<R> readCatalog(Function<Catalog, R> reader) {
        try {
            R result = reader.apply(proposer.getCatalog());
            return proposer.awaitCommit().thenApply(_ -> result);
        } catch (ApiException e) {
            return failWhenConfirmed(e);
        }
    }

    /** Proposes the catalog that {@code change} returns. A refusal, too, is returned only after a commit. */
    CompletableFuture<CatalogResponse> changeCatalog(Function<CatalogEditor, Catalog> change) {
        Catalog next;
        try {
            next = change.apply(createEditor());
        } catch (ApiException e) {
            return failWhenConfirmed(e);
        }
        return commitCatalog(next, null);
    }

    /** Proposes {@code next}, with a receipt for {@code requestId}, or only confirms it if it is the current catalog. */
    CompletableFuture<CatalogResponse> commitCatalog(Catalog next, @Nullable UUID requestId) {
        CatalogResponse response = new CatalogResponse(next, next.seqNo() + 1);
        return proposeChange(next, requestId).thenApply(_ -> response);
    }

    CatalogEditor createEditor() {
        return new CatalogEditor(proposer.getCatalog(), proposer.getNextSeqNo(), replicaCountsByRegion);
    }

    private CompletableFuture<@Nullable Void> proposeChange(Catalog next, @Nullable UUID requestId) {
        if (proposer.isStopped() || next.seqNo() == proposer.getCatalog().seqNo()) {
            return proposer.awaitCommit();
        }
        if (pendingChangeCount >= MAX_PENDING_CHANGE_COUNT) {
            return CompletableFuture.failedFuture(ApiException.rejected(
                    MAX_PENDING_CHANGE_COUNT + " catalog changes are pending; retry with backoff"));
        }
        // Aliases, nodes and settings could otherwise outgrow a Raft entry.
        if (requestId != null
                && countBytes(next) > MAX_ENTRY_CATALOG_BYTES
                && countBytes(next) > countBytes(proposer.getCatalog())) {
            return failWhenConfirmed(
                    ApiException.illegalArgument("the catalog would have more than " + MAX_ENTRY_CATALOG_BYTES
                            + " bytes" + (next.deletedIndexes().isEmpty() ? "" : PURGE_ADVICE)));
        }
        pendingChangeCount++;
        return proposer.proposeCatalog(next, requestId).handle((_, failure) -> {
            pendingChangeCount--;
            if (failure != null) {
                throw proposer.createLeadershipFailure(next.seqNo());
            }
            return null;
        });
    }

    private <R extends @Nullable Object> CompletableFuture<R> failWhenConfirmed(ApiException failure) {
        return proposer.awaitCommit().thenCompose(_ -> CompletableFuture.failedFuture(failure));
    }

    /** Parsing builds analyzers, which would stall the serial step. The result completes on the event loop. */
    private <T> CompletableFuture<T> parseOnWorker(Supplier<T> parser) {
        return CompletableFuture.supplyAsync(parser, term.deferredCheckWorkers())
                .whenCompleteAsync((_, _) -> {}, term.loop());
    }

    /** A catalog that exhausts a node's memory would do so again after every restart. */
    Catalog checkSize(Catalog catalog) {
        int maxReplicaCount = term.settings().get(HomeSettings.MAX_REPLICAS_PER_NODE);
        Map<String, Integer> replicaCounts = new HashMap<>();
        catalog.indexes().stream()
                .flatMap(index -> index.generations().stream())
                .flatMap(generation -> generation.placement().values().stream())
                .flatMap(List::stream)
                .flatMap(List::stream)
                .forEach(node -> {
                    if (replicaCounts.merge(node, 1, Integer::sum) > maxReplicaCount) {
                        throw ApiException.illegalArgument("node [" + node + "] would hold more replicas than ["
                                + HomeSettings.MAX_REPLICAS_PER_NODE.key() + "] of " + maxReplicaCount);
                    }
                });
        // Only the target generations count, or an index with over half of the limit could not be rebuilt.
        int byteCount = countBytes(catalog.withDeletedIndexes(List.of()))
                - catalog.indexes().stream()
                        .flatMap(
                                index -> index.generations().reversed().stream().skip(1))
                        .mapToInt(CatalogService::countBytes)
                        .sum();
        if (byteCount > IndexDefinitions.MAX_CATALOG_BYTES) {
            throw ApiException.illegalArgument("the definitions of all indexes would have " + byteCount
                    + " bytes, over the limit of " + IndexDefinitions.MAX_CATALOG_BYTES);
        }
        return catalog;
    }

    /** Only a creation is refused, because a deletion must neither fail nor purge another index early. */
    private static void checkDeletedSize(Catalog catalog) {
        int byteCount = catalog.deletedIndexes().stream()
                .mapToInt(CatalogService::countBytes)
                .sum();
        if (byteCount > IndexDefinitions.MAX_CATALOG_BYTES) {
            throw ApiException.illegalArgument("the definitions of the deleted indexes have " + byteCount
                    + " bytes, over the limit of " + IndexDefinitions.MAX_CATALOG_BYTES + PURGE_ADVICE);
        }
    }

    private static int countBytes(Record value) {
        return Json.BINARY_MAPPER.writeValueAsBytes(value).length;
    }
}
