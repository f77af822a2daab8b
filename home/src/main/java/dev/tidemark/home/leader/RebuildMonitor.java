package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.write.SourceErrorRedaction;
import dev.tidemark.protocol.home.RebuildStatus;
import dev.tidemark.protocol.home.RebuildStatus.RegionProgress;
import dev.tidemark.protocol.home.RebuildStatus.State;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the regions' progress on target generations, and derives cutovers and failures. Confined to the loop. */
final class RebuildMonitor {
    /** A replica is current if it holds a tick that covers every record older than this. */
    private static final Duration MAX_CURRENT_BACKLOG_AGE = Duration.ofSeconds(2);

    private static final int MAX_NAMED_REPLICA_COUNT = 8;

    private record BuildId(long indexId, int generation, long rollbackSeqNo, String region) {
        static BuildId ofTarget(IndexMetadata index, String region) {
            long rollbackSeqNo = index.rebuild() == null ? 0 : index.rebuild().rollbackSeqNo();
            return new BuildId(index.id(), index.getNextGeneration(region).number(), rollbackSeqNo, region);
        }
    }

    /** One region's work on one generation. */
    private static final class Build {
        long documentsDone;
        long documentsTotal;
        long firstDocumentsDone;
        long firstProgressNanos;

        /** The backlog of the slowest replica, or null while one has yet to assemble its partitions. */
        @Nullable
        Long backlogNanos;

        CutoverCondition condition = new CutoverCondition();
        boolean ready;
        boolean observed;

        /** Why the region cannot go on. It shows only in a rebuild that can no longer fail as a whole. */
        @Nullable
        String spaceError;

        /** A pause counts neither toward the rate nor toward the timeouts of a cutover. */
        void restartAfterPause(long nowNanos) {
            firstDocumentsDone = documentsDone;
            firstProgressNanos = nowNanos;
            condition = new CutoverCondition();
            ready = false;
            spaceError = null;
        }
    }

    /** By index id: since when every reachable region has served the target. A new leader starts again. */
    private final Map<Long, Long> switchedSinceNanos = new HashMap<>();

    private final EventLoop loop;
    private final CommitTimeline timeline;
    private final RegionMonitor regions;
    private final Map<BuildId, Build> builds = new HashMap<>();

    RebuildMonitor(EventLoop loop, CommitTimeline timeline, RegionMonitor regions) {
        this.loop = loop;
        this.timeline = timeline;
        this.regions = regions;
    }

    /** Takes a region's report, and returns the catalog after the first failure or cutover that it calls for. */
    Catalog evaluateReport(RegionStatus status, CatalogEditor editor) {
        Catalog catalog = editor.catalog();
        builds.keySet()
                .removeIf(id -> catalog.indexes().stream()
                        .noneMatch(index -> BuildId.ofTarget(index, id.region()).equals(id)));
        for (IndexMetadata index : catalog.indexes()) {
            if (index.rebuild() == null) {
                continue;
            }
            Map<ShardId, Map<String, ReplicaStatus>> replicas =
                    collectReplicas(status, index, index.getNextGeneration(status.region()));
            Build build = builds.computeIfAbsent(BuildId.ofTarget(index, status.region()), _ -> new Build());
            boolean building = index.listBuildingRegions().contains(status.region());
            if (building || !build.observed) {
                updateProgress(build, replicas, building ? countActiveDocuments(status, index) : 0);
            }
            if (index.isRebuildPaused(status.region())) {
                build.restartAfterPause(loop.getNanoTime());
                continue;
            }
            if (!building || isSuspendedByHold(catalog, index)) {
                continue;
            }
            updateReadiness(build, index, status, replicas);
            Optional<String> spaceError =
                    findSpaceError(index.getNextGeneration(status.region()), status.region(), replicas);
            build.spaceError = spaceError.orElse(null);
            Catalog next = findDocumentError(replicas)
                    .or(() -> spaceError)
                    .filter(_ -> buildsTarget(index, status.region()))
                    .map(error -> editor.failRebuild(index, error))
                    .orElse(catalog);
            if (next.seqNo() == catalog.seqNo() && build.ready) {
                next = planCutover(editor, index, status.region());
            }
            if (next.seqNo() != catalog.seqNo()) {
                return next;
            }
        }
        return catalog.writeHold() == null ? releaseExpiredGeneration(editor) : catalog;
    }

    /** The lost history may have ended a rebuild that began before the write hold. */
    private static boolean isSuspendedByHold(Catalog catalog, IndexMetadata index) {
        return catalog.writeHold() != null
                && index.getTargetSeqNo()
                        < Math.max(catalog.history().findRestoreSeqNo(catalog.seqNo()), catalog.knownLossSeqNo());
    }

    private Catalog planCutover(CatalogEditor editor, IndexMetadata index, String region) {
        Catalog next = editor.cutOverRegion(index, region);
        return next.seqNo() == editor.catalog().seqNo() || !buildsTarget(index, region)
                ? next
                : new SourceFilterBarrier(regions)
                        .planDelay(editor, index, region)
                        .orElse(next);
    }

    private static boolean buildsTarget(IndexMetadata index, String region) {
        return index.getNextGeneration(region).number()
                == index.getTargetGeneration().number();
    }

    private Catalog releaseExpiredGeneration(CatalogEditor editor) {
        Map<Long, Long> previousSinceNanos = Map.copyOf(switchedSinceNanos);
        switchedSinceNanos.clear();
        Catalog next = editor.catalog();
        for (IndexMetadata index : editor.catalog().indexes()) {
            Long retentionMillis = Optional.ofNullable(index.rebuild())
                    .map(Rebuild::fallback)
                    .map(Rebuild.Fallback::retentionMillis)
                    .orElse(null);
            List<String> buildingRegions = retentionMillis == null ? List.of() : index.listBuildingRegions();
            if (retentionMillis != null
                    && buildingRegions.size() < index.activeGenerations().size()
                    && buildingRegions.stream().noneMatch(regions::isReachable)) {
                long sinceNanos = previousSinceNanos.getOrDefault(index.id(), loop.getNanoTime());
                switchedSinceNanos.put(index.id(), sinceNanos);
                if (TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - sinceNanos) >= retentionMillis) {
                    next = editor.releaseRetainedGeneration(index.name());
                }
            }
        }
        return next;
    }

    /** Returns the catalog in which {@code region} serves the retained generation, if each shard has a current replica. */
    Catalog rollBackRegion(CatalogEditor editor, String indexName, String region) {
        Catalog next = editor.rollBackRegion(indexName, region);
        IndexMetadata index = next.getIndex(indexName);
        Generation previous = index.getActiveGeneration(region);
        Map<ShardId, Map<String, ReplicaStatus>> replicas = regions.findRecentStatus(region)
                .map(status -> collectReplicas(status, index, previous))
                .orElseThrow(() -> ApiException.unavailable("region [" + region + "] is unreachable"));
        long beginSeqNo = index.getTargetGeneration().beginSeqNo();
        for (ShardId shard : index.listShards(previous)) {
            if (previous.listReplicaNodes(region, shard.shardNumber()).stream()
                    .map(replicas.getOrDefault(shard, Map.of())::get)
                    .noneMatch(replica -> replica != null && isCurrent(replica, beginSeqNo))) {
                throw ApiException.unavailable("shard " + shard.shardNumber() + " of the previous generation of index ["
                        + index.name() + "] has no current replica in region [" + region + "]");
            }
        }
        return next;
    }

    RebuildStatus describeRebuild(Catalog catalog, IndexMetadata index) {
        Rebuild rebuild = CatalogEditor.getRebuild(index);
        Map<String, RegionProgress> progress = new LinkedHashMap<>();
        for (String region : catalog.topology().listRegions()) {
            progress.put(
                    region,
                    switch (rebuild.state()) {
                        case STARTED -> describeProgress(index, region);
                        case FAILED -> new RegionProgress(State.FAILED, 0, 0, null);
                        case ABORTED -> new RegionProgress(State.ABORTED, 0, 0, null);
                    });
        }
        List<String> exposingRegions = new SourceFilterBarrier(regions).listExposingRegions(catalog, index);
        for (String region : progress.keySet()) {
            if (rebuild.state() == Rebuild.State.STARTED && progress.get(region).state() == State.FAILED) {
                String error = Objects.requireNonNull(builds.get(BuildId.ofTarget(index, region))).spaceError
                        + ". Region [" + region + "] continues once more space is free";
                return new RebuildStatus(rebuild.generation(), State.FAILED, error, progress, exposingRegions);
            }
        }
        State state = progress.values().stream()
                .map(RegionProgress::state)
                .min(Comparator.naturalOrder())
                .orElseThrow();
        String error = rebuild.error();
        if (error != null && error.startsWith("document [") && SourceErrorRedaction.isRequired(index)) {
            error = SourceErrorRedaction.redactReason(error);
        }
        return new RebuildStatus(rebuild.generation(), state, error, progress, exposingRegions);
    }

    private RegionProgress describeProgress(IndexMetadata index, String region) {
        Generation target = index.getTargetGeneration();
        Build build = builds.getOrDefault(BuildId.ofTarget(index, region), new Build());
        if (index.isRebuildPaused(region)) {
            return new RegionProgress(State.PAUSED, build.documentsDone, build.documentsTotal, null);
        }
        boolean switched = index.getActiveGeneration(region).number() == target.number();
        if (switched || (build.ready && buildsTarget(index, region))) {
            // The region is active only once its own read point has passed the cutover.
            boolean active = switched
                    && regions.findNewestStatus(region)
                            .filter(status -> status.point().seqNo() > target.beginSeqNo()
                                    && status.generations().getOrDefault(index.name(), 0) == target.publicNumber())
                            .isPresent();
            return new RegionProgress(
                    active ? State.ACTIVE : State.READY, build.documentsDone, build.documentsDone, 0L);
        }
        if (build.spaceError != null) {
            return new RegionProgress(State.FAILED, build.documentsDone, build.documentsTotal, null);
        }
        long copiedCount = build.documentsDone - build.firstDocumentsDone;
        double elapsedMs = (loop.getNanoTime() - build.firstProgressNanos) / 1e6;
        Long etaMs = copiedCount > 0 && regions.isReachable(region)
                ? estimateRemainingMs(build, target, elapsedMs, copiedCount)
                : null;
        return new RegionProgress(State.BUILDING, build.documentsDone, build.documentsTotal, etaMs);
    }

    /** The replicas of a local rebuild fetch and replay after the last document is indexed. */
    private static long estimateRemainingMs(Build build, Generation target, double elapsedMs, long copiedCount) {
        double indexingMs = elapsedMs / copiedCount * (build.documentsTotal - build.documentsDone);
        double backlogMs = target.source() == Generation.Source.LOCAL ? elapsedMs + indexingMs : 0;
        if (build.backlogNanos != null) {
            backlogMs = build.backlogNanos / 1e6;
        }
        return Math.round(indexingMs + backlogMs * RebuildEstimator.REPLAY_TIME_RATIO);
    }

    /** The replicas' own total lacks each shard that has no chunk yet, so {@code activeDocumentCount} bounds it. */
    private void updateProgress(
            Build build, Map<ShardId, Map<String, ReplicaStatus>> replicas, long activeDocumentCount) {
        build.documentsTotal = Math.max(build.documentsTotal, activeDocumentCount);
        if (replicas.isEmpty()) {
            return;
        }
        long documentsDone = sumShardMaximums(replicas, ReplicaStatus::documentsDone);
        long documentsTotal = Math.max(activeDocumentCount, sumShardMaximums(replicas, ReplicaStatus::documentsTotal));
        if (!build.observed || documentsDone <= build.firstDocumentsDone) {
            build.firstDocumentsDone = documentsDone;
            build.firstProgressNanos = loop.getNanoTime();
        }
        long appliedSeqNo = replicas.values().stream()
                .flatMap(copies -> copies.values().stream())
                .filter(replica -> replica.getState() != ReplicaStatus.State.FAILED)
                .mapToLong(ReplicaStatus::appliedSeqNo)
                .min()
                .orElse(0);
        build.backlogNanos = appliedSeqNo == 0 ? null : timeline.getBacklogAgeNanos(appliedSeqNo, loop.getNanoTime());
        build.observed = true;
        build.documentsDone = documentsDone;
        build.documentsTotal = Math.max(documentsTotal, documentsDone);
    }

    private static long countActiveDocuments(RegionStatus status, IndexMetadata index) {
        return sumShardMaximums(
                collectReplicas(status, index, index.getActiveGeneration(status.region())),
                ReplicaStatus::documentsDone);
    }

    private static long sumShardMaximums(
            Map<ShardId, Map<String, ReplicaStatus>> replicas, ToLongFunction<ReplicaStatus> counter) {
        return replicas.values().stream()
                .mapToLong(copies -> copies.values().stream().mapToLong(counter).reduce(0, Math::max))
                .sum();
    }

    private void updateReadiness(
            Build build, IndexMetadata index, RegionStatus status, Map<ShardId, Map<String, ReplicaStatus>> replicas) {
        // A report from before a rollback may list replicas that the region has deleted since.
        long beginSeqNo = index.getTargetSeqNo();
        build.ready = build.condition.evaluateReport(
                index, status, replicas, replica -> isCurrent(replica, beginSeqNo), loop.getNanoTime());
    }

    private boolean isCurrent(ReplicaStatus replica, long beginSeqNo) {
        long heldSeqNo = replica.getNewestHeldSeqNo();
        return replica.getState() == ReplicaStatus.State.FOLLOWING
                && heldSeqNo > beginSeqNo
                && timeline.getBacklogAgeNanos(heldSeqNo, loop.getNanoTime()) <= MAX_CURRENT_BACKLOG_AGE.toNanos();
    }

    private static Optional<String> findDocumentError(Map<ShardId, Map<String, ReplicaStatus>> replicas) {
        return replicas.values().stream()
                .flatMap(copies -> copies.values().stream())
                .filter(replica -> !replica.isOutOfSpace())
                .flatMap(replica -> Optional.ofNullable(replica.rebuildError()).stream())
                .min(Comparator.naturalOrder());
    }

    /** Finds a shard for which none of its nodes has space. With one replica, the region can switch, which frees space for the others. */
    private static Optional<String> findSpaceError(
            Generation generation, String region, Map<ShardId, Map<String, ReplicaStatus>> replicas) {
        return replicas.entrySet().stream()
                .flatMap(entry -> {
                    List<ReplicaStatus> copies =
                            generation.listReplicaNodes(region, entry.getKey().shardNumber()).stream()
                                    .map(entry.getValue()::get)
                                    .toList();
                    return copies.stream().allMatch(copy -> copy != null && copy.isOutOfSpace())
                            ? copies.stream()
                            : Stream.empty();
                })
                .map(ReplicaStatus::rebuildError)
                .sorted()
                .limit(MAX_NAMED_REPLICA_COUNT)
                .reduce((first, second) -> first + "; " + second);
    }

    /** Returns the reported replicas of {@code generation}, by shard and node. */
    private static Map<ShardId, Map<String, ReplicaStatus>> collectReplicas(
            RegionStatus status, IndexMetadata index, Generation generation) {
        Map<ShardId, Map<String, ReplicaStatus>> replicas = new HashMap<>();
        status.replicas().forEach((node, nodeReplicas) -> {
            for (ReplicaStatus replica : nodeReplicas) {
                if (replica.shard().indexId() == index.id() && replica.shard().generation() == generation.number()) {
                    replicas.computeIfAbsent(replica.shard(), _ -> new HashMap<>())
                            .put(node, replica);
                }
            }
        });
        return replicas;
    }
}
