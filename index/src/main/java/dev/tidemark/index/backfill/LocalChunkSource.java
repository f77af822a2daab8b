package dev.tidemark.index.backfill;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.channel.readpoint.RegionLink;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reads chunks from the region's active generation, and from home when none of its replicas can serve one. Its chunks
 * lack tombstones. Confined to the event loop.
 */
public final class LocalChunkSource implements ChunkSource {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final RoleContext context;
    private final Supplier<RegionLink.View> viewSupplier;
    private final ChunkSource home;

    public LocalChunkSource(RoleContext context, Supplier<RegionLink.View> viewSupplier, ChunkSource home) {
        this.context = context;
        this.viewSupplier = viewSupplier;
        this.home = home;
    }

    @Override
    public CompletableFuture<BackfillChunk> fetchChunk(BackfillRequest request) {
        RegionLink.View view = viewSupplier.get();
        List<String> nodes = view.latestCatalog()
                .findIndex(request.indexId())
                .map(index -> listSourceNodes(view, index, request.range().start()))
                .orElse(List.of());
        return fetchFromNodes(request, nodes);
    }

    private List<String> listSourceNodes(RegionLink.View view, IndexMetadata index, long hash) {
        String region = context.node().region();
        Generation active = index.getActiveGeneration(region);
        int shardNumber = HashRange.findShard(hash, active.layout().shardCount());
        ShardId shard = new ShardId(index.id(), active.number(), shardNumber);
        List<String> nodes = new ArrayList<>();
        // A replica that has moved is no longer in the placement, and serves until its successor is current.
        for (String node : new TreeSet<>(view.replicas().keySet())) {
            if (view.replicas().getOrDefault(node, List.of()).stream()
                    .anyMatch(status ->
                            status.shard().equals(shard) && status.getState() == ReplicaStatus.State.FOLLOWING)) {
                nodes.add(node);
            }
        }
        Collections.rotate(nodes, context.random().nextInt(Integer.MAX_VALUE));
        if (nodes.remove(context.node().name())) {
            nodes.addFirst(context.node().name());
        }
        return nodes;
    }

    private CompletableFuture<BackfillChunk> fetchFromNodes(BackfillRequest request, List<String> nodes) {
        if (nodes.isEmpty()) {
            return home.fetchChunk(request);
        }
        return context.endpoint()
                .call(new Address(nodes.getFirst(), Role.INDEX), Lane.BULK, request, TIMEOUT)
                .exceptionallyComposeAsync(
                        _ -> fetchFromNodes(request, nodes.subList(1, nodes.size())), context.loop());
    }
}
