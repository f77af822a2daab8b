package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.read.RoundLimits;
import dev.tidemark.mapping.HiddenFields;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Directs one read to the generation with {@code publicNumber}, which its region has built or retained. */
record GenerationPreview(String indexName, String region, int publicNumber) {
    static final String PARAMETER = "generation";

    /** {@code adminCheck} gets the name of a feature that needs the role {@code admin}, and may throw. */
    ReadSession wrapSession(ReadSession session, Consumer<String> adminCheck) {
        ReadSession preview = new PreviewSession(session, activateGeneration(session.getCatalog()), region);
        IndexMetadata index = session.getCatalog().getIndex(indexName);
        Layout previewed = preview.getActiveGeneration(preview.getCatalog().getIndex(indexName))
                .layout();
        if (Stream.concat(Stream.of(session.getActiveGeneration(index)), index.findPendingGeneration(region).stream())
                .anyMatch(generation -> !HiddenFields.listExposedFields(generation.layout(), previewed)
                        .isEmpty())) {
            adminCheck.accept("a [generation] that may return fields which the active mapping's [_source] omits");
        }
        return preview;
    }

    ResponseWriter wrapWriter(ResponseWriter writer) {
        return (point, memoryReserver) -> writer.writeResponse(
                new ReadPoint(
                        region, point.tick(), activateGeneration(point.catalog()), point.lagMs(), point.stale(), true),
                memoryReserver);
    }

    /** Returns a catalog of the one index, in which the region serves the generation. */
    private Catalog activateGeneration(Catalog catalog) {
        IndexMetadata index = catalog.getIndex(indexName);
        List<Generation> held = index.listHeldGenerations(region);
        Generation generation = held.stream()
                .filter(candidate -> candidate.publicNumber() == publicNumber)
                .findFirst()
                .orElseThrow(() -> new ApiException(
                        404,
                        "resource_not_found_exception",
                        "region [" + region + "] has no [generation] " + publicNumber + " of index [" + indexName
                                + "]; it has "
                                + held.stream().map(Generation::publicNumber).toList()));
        IndexMetadata previewed =
                index.withGenerations(index.generations(), Map.of(region, generation.number()), index.rebuild());
        return catalog.withIndexes(List.of(previewed));
    }

    private record PreviewSession(ReadSession session, Catalog catalog, String region) implements ReadSession {
        @Override
        public long getWatermark() {
            return session.getWatermark();
        }

        @Override
        public Catalog getCatalog() {
            return catalog;
        }

        @Override
        public List<String> listReportedHolders(ShardId shard) {
            return session.listReportedHolders(shard);
        }

        @Override
        public Generation getActiveGeneration(IndexMetadata index) {
            return index.getActiveGeneration(region);
        }

        @Override
        public <R> CompletableFuture<List<NodeResponse<R>>> scatter(
                List<ShardId> shards,
                boolean laterRound,
                Function<List<ShardId>, Request<R>> requestFactory,
                RoundLimits<R> limits) {
            return session.scatter(shards, laterRound, requestFactory, limits);
        }

        @Override
        public <R> CompletableFuture<List<NodeResponse<R>>> callNodes(
                List<NodeRequest<R>> requests,
                Function<List<ShardId>, Request<R>> replacementFactory,
                RoundLimits<R> limits) {
            return session.callNodes(requests, replacementFactory, limits);
        }
    }
}
