package dev.tidemark.index.partition;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.partition.PartitionProtocol.BuildSource;
import dev.tidemark.index.partition.PartitionProtocol.PartitionReport;
import dev.tidemark.index.partition.PartitionProtocol.PartitionRequest;
import dev.tidemark.index.partition.PartitionProtocol.RunningBuild;
import dev.tidemark.index.partition.PartitionSet.LinkChoice;
import dev.tidemark.index.partition.RebuildView.SourceSnapshot;
import dev.tidemark.index.runtime.IndexExecutors;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.DiskPressure;
import dev.tidemark.index.store.DiskSpaceException;
import dev.tidemark.index.store.NodeStorage;
import dev.tidemark.index.store.PartitionTask;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardStorage.CommitFile;
import dev.tidemark.transport.RoleContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the partitions that new replicas assign to one node, and stores them for as long as a replica needs them. The node need not
 * hold the new shard. Confined to the event loop.
 */
public final class PartitionHost {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionHost.class);

    private final RoleContext context;
    private final EventLoop loop;
    private final NodeStorage storage;
    private final IndexMetrics metrics;
    private final RebuildView view;
    private final TaskScope scope;

    /** The shards with partitions from before the start of the process, until a catalog tells whether they are needed. */
    private final Set<ShardId> unopenedShards = new LinkedHashSet<>();

    private final Map<ShardId, PartitionSet> sets = new LinkedHashMap<>();
    private final Map<ShardId, CompletableFuture<Void>> deletions = new HashMap<>();
    private final Map<ShardId, BuildFailures> failures = new HashMap<>();
    private final List<PartitionBuild> builds = new ArrayList<>();
    private DiskPressure pressure = DiskPressure.NONE;

    /** Lists the stored partitions, which blocks. */
    public PartitionHost(RoleContext context, NodeStorage storage, IndexMetrics metrics, RebuildView view) {
        this.context = context;
        this.storage = storage;
        this.metrics = metrics;
        this.view = view;
        loop = context.loop();
        scope = new TaskScope(loop, cause -> LOG.error("Cannot delete the partitions of a rebuild", cause));
        try {
            unopenedShards.addAll(storage.listPartitionedShards());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the partitions of rebuilds: " + e, e);
        }
        context.endpoint()
                .onRequest(
                        PartitionRequest.class,
                        loop,
                        (sender, request) -> CompletableFuture.completedFuture(handleRequest(sender.node(), request)));
    }

    /** Returns the shards for which this node stores or builds partitions. */
    public Set<ShardId> listShards() {
        return new HashSet<>(sets.keySet());
    }

    /** Cancels the builds and deletes the partitions that no replica needs. */
    public void updatePartitions(DiskPressure newPressure) {
        pressure = newPressure;
        for (ShardId shard : List.copyOf(unopenedShards)) {
            if (openSet(shard).isEmpty() && !view.isAheadOfCatalog(shard)) {
                discardPartitions(shard);
            }
        }
        failures.keySet().removeIf(shard -> view.findTargetLayout(shard).isEmpty());
        for (PartitionBuild build : builds) {
            PartitionSet set = sets.get(build.getShard());
            RunningBuild running = build.describeBuild(loop.getNanoTime());
            if (set == null || view.isPaused(build.getShard()) || !set.isLeased(running.range(), running.seqNo())) {
                build.cancelBuild();
            }
        }
        new LinkedHashMap<>(sets).forEach((shard, set) -> {
            set.prunePartitions(pressure != DiskPressure.CRITICAL);
            set.deletePartitions(
                    partition -> view.conflictsWith(shard, partition.commit().state()));
            boolean obsolete = set.hasFailed() || view.findTargetLayout(shard).isEmpty();
            if (!set.isPinned() && (obsolete || set.isUnused())) {
                discardPartitions(shard);
            }
        });
    }

    /** Deletes the partitions of {@code shard}, whose replica on this node is closed. The future never fails. */
    public CompletableFuture<Void> discardPartitions(ShardId shard) {
        PartitionSet set = sets.remove(shard);
        if (set == null && !unopenedShards.remove(shard)) {
            return deletions.getOrDefault(shard, CompletableFuture.completedFuture(null));
        }
        builds.stream().filter(build -> build.getShard().equals(shard)).forEach(PartitionBuild::cancelBuild);
        CompletableFuture<Void> deleted = new CompletableFuture<>();
        deletions.put(shard, deleted);
        Runnable finishDeletion = () -> {
            builds.removeIf(build -> build.getShard().equals(shard));
            deletions.remove(shard);
            deleted.complete(null);
        };
        Runnable deleteFiles = () -> scope.createChild(cause -> {
                    scope.reportFailure(cause);
                    finishDeletion.run();
                })
                .submitAction(getExecutors(shard).disk(), () -> storage.deletePartitions(shard), finishDeletion);
        if (set == null) {
            deleteFiles.run();
        } else {
            set.getScope().close(deleteFiles);
        }
        return deleted;
    }

    /** Returns the storage from which a request with {@code openingId} reads, if that has the partition {@code commitId}. */
    public Optional<ShardStorage> findStorage(ShardId shard, long openingId, long commitId) {
        return Optional.ofNullable(sets.get(shard))
                .filter(set -> set.getOpeningId() == openingId && set.containsCommit(commitId))
                .map(PartitionSet::getStorage);
    }

    public void verifyPartitions(ShardId shard) {
        Optional.ofNullable(sets.get(shard)).ifPresent(PartitionSet::verifyPartitions);
    }

    /** Cancels the builds, and keeps the files. The future completes once no task runs. */
    public CompletableFuture<Void> closeHost() {
        builds.forEach(PartitionBuild::cancelBuild);
        CompletableFuture<Void> closed = new CompletableFuture<>();
        scope.close(() -> closed.complete(null));
        return closed;
    }

    long computeLackingBytes(Partition partition) {
        return storage.computeLackingBytes(
                partition.files().stream().mapToLong(CommitFile::length).sum());
    }

    RoleContext getContext() {
        return context;
    }

    RebuildView getView() {
        return view;
    }

    IndexMetrics getMetrics() {
        return metrics;
    }

    /** Returns nothing if the region does not build {@code shard} from partitions, or while earlier ones are being deleted. */
    Optional<PartitionSet> openSet(ShardId shard) {
        Layout layout = view.findTargetLayout(shard).orElse(null);
        if (layout == null || deletions.containsKey(shard) || !scope.isOpen()) {
            return Optional.empty();
        }
        unopenedShards.remove(shard);
        return Optional.of(sets.computeIfAbsent(
                shard,
                _ -> new PartitionSet(
                        shard,
                        storage.openPartitions(shard, layout),
                        context.random().nextLong(),
                        loop,
                        getExecutors(shard).disk(),
                        scope)));
    }

    private IndexExecutors getExecutors(ShardId shard) {
        return IndexExecutors.createExecutors(context.resources(), shard);
    }

    private PartitionReport handleRequest(String node, PartitionRequest request) {
        ShardId shard = request.shard();
        if (request.missingRanges().isEmpty() && !sets.containsKey(shard)) {
            return PartitionReport.EMPTY;
        }
        PartitionSet set = openSet(shard).orElse(null);
        if (set == null) {
            return PartitionReport.EMPTY;
        }
        set.renewLease(node, request);
        BuildFailures failure = failures.get(shard);
        boolean mayBuild = set.isLoaded()
                && pressure == DiskPressure.NONE
                && !view.isPaused(shard)
                && (failure == null || loop.getNanoTime() - failure.retryNanos() >= 0);
        for (HashRange range : request.assignedRanges()) {
            Stream<HashRange> claimedRanges = Stream.concat(
                    listPartitions(set, request).stream().map(Partition::getRange),
                    listBuilds(request).stream().map(RunningBuild::range));
            if (mayBuild && builds.size() < storage.getMaxBuildCount() && claimedRanges.noneMatch(range::overlaps)) {
                view.acquireSource(shard, range, request.minimumSeqNo())
                        .ifPresent(source -> startBuild(shard, set, range, source));
            }
        }
        List<BuildSource> sources = mayBuild ? view.listSources(shard, request.minimumSeqNo()) : List.of();
        boolean hasProgress = listBuilds(request).stream().anyMatch(build -> build.documentsDone() > 0);
        return new PartitionReport(
                set.getOpeningId(),
                listPartitions(set, request),
                listBuilds(request),
                sources,
                builds.size(),
                storage.getMaxBuildCount(),
                set.isCollecting(),
                failure == null ? null : failure.rebuildError(),
                failure == null || hasProgress ? 0 : failure.lackingBytes());
    }

    private static List<Partition> listPartitions(PartitionSet set, PartitionRequest request) {
        return set.listPartitions().stream()
                .filter(partition -> request.acceptsPartition(partition.getRange(), partition.getSeqNo()))
                .toList();
    }

    private List<RunningBuild> listBuilds(PartitionRequest request) {
        return builds.stream()
                .filter(build -> build.getShard().equals(request.shard()) && !build.isCancelled())
                .map(build -> build.describeBuild(loop.getNanoTime()))
                .filter(running -> request.acceptsPartition(running.range(), running.seqNo()))
                .toList();
    }

    /** Decides between links and partitions, once the node has a current source with exactly the {@code range} of {@code shard}. */
    void maybeEstimateLinks(ShardId shard, PartitionSet set, HashRange range, long minimumSeqNo) {
        if (set.getLinkChoice() != LinkChoice.UNKNOWN
                || view.listSources(shard, minimumSeqNo).stream()
                        .map(BuildSource::range)
                        .noneMatch(range::equals)) {
            return;
        }
        view.acquireSource(shard, range, minimumSeqNo).ifPresent(source -> {
            PartitionTask task = createTask(shard, range, source, true, _ -> {});
            set.setLinkChoice(LinkChoice.ESTIMATING);
            // A build meets the cause of a failure again, and reports it.
            set.getScope()
                    .createChild(_ -> set.setLinkChoice(LinkChoice.NO_LINKS))
                    .submitTask(
                            getExecutors(shard).disk(),
                            () -> {
                                try (HeldTick _ = source.held()) {
                                    return set.getStorage().prefersLinks(task);
                                }
                            },
                            links -> set.setLinkChoice(links ? LinkChoice.LINKS : LinkChoice.NO_LINKS));
        });
    }

    private PartitionTask createTask(
            ShardId shard, HashRange range, SourceSnapshot source, boolean links, DoubleConsumer progressListener) {
        return new PartitionTask(
                source.held().snapshot(),
                source.held().state(),
                source.layout(),
                view.findTargetLayout(shard).orElseThrow(),
                range,
                links,
                view.limitsSteps(shard),
                progressListener);
    }

    private void startBuild(ShardId shard, PartitionSet set, HashRange range, SourceSnapshot source) {
        HeldTick held = source.held();
        PartitionBuild build = new PartitionBuild(
                shard, range, held.getSeqNo(), source.description().estimateDocumentCount(range), loop.getNanoTime());
        boolean links = set.getLinkChoice() == LinkChoice.LINKS
                && range.equals(source.description().range());
        PartitionTask task = createTask(shard, range, source, links, build::recordProgress);
        builds.add(build);
        LOG.info(
                "Shard {} {} {} from shard {} at seqNo {}",
                shard,
                links ? "links" : "builds",
                range,
                source.shard(),
                held.getSeqNo());
        TaskScope.Task<Partition> buildPartition = () -> {
            try (held) {
                Commit commit = set.getStorage().buildPartition(task);
                return new Partition(commit, set.getStorage().listFiles(commit.id()), 0);
            }
        };
        set.getScope()
                .createChild(cause -> handleBuildFailure(build, source.shard(), cause))
                .submitTask(getExecutors(shard).bulk(), buildPartition, result -> finishBuild(build, set, result));
    }

    private void finishBuild(PartitionBuild build, PartitionSet set, Partition result) {
        long elapsedMillis = Math.max(1, build.describeBuild(loop.getNanoTime()).elapsedMillis());
        builds.remove(build);
        failures.remove(build.getShard());
        set.addPartition(new Partition(result.commit(), result.files(), elapsedMillis));
        metrics.backfilledDocuments().increment((double) result.getDocumentCount());
        LOG.info(
                "Shard {} has built {} with {} documents in {} ms",
                build.getShard(),
                result.getRange(),
                result.getDocumentCount(),
                elapsedMillis);
    }

    private void handleBuildFailure(PartitionBuild build, ShardId sourceShard, Throwable cause) {
        builds.remove(build);
        if (build.isCancelled()) {
            return;
        }
        ShardId shard = build.getShard();
        BuildFailures previous = failures.get(shard);
        failures.put(shard, BuildFailures.addFailure(previous, cause, loop.getNanoTime()));
        if (!(cause instanceof DiskSpaceException)) {
            LOG.error("Shard {} cannot build a partition from shard {}", shard, sourceShard, cause);
            view.scrubSource(sourceShard);
        } else if (previous == null) {
            LOG.warn("Shard {} builds no partition on this node: {}", shard, cause.getMessage());
        }
    }
}
