package dev.tidemark.index.partition;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.IndexSettings;
import dev.tidemark.index.copy.CommitCopy;
import dev.tidemark.index.copy.CopyProtocol.CommitDescription;
import dev.tidemark.index.partition.PartitionProtocol.PartitionReport;
import dev.tidemark.index.partition.PartitionProtocol.PartitionRequest;
import dev.tidemark.index.partition.PartitionProtocol.RunningBuild;
import dev.tidemark.index.partition.PartitionSet.LinkChoice;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches disjoint partitions until they cover one empty replica, and assembles them into its first commit. Of a shard's collecting
 * replicas, the first in placement order also assigns the ranges that no node has or builds. Confined to the event loop.
 */
public final class PartitionCollector {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_FETCH_COUNT = 2;

    /** The merges of the serving generation take and release space within this time. */
    private static final Duration SPACE_TIMEOUT = Duration.ofSeconds(60);

    /** The nodes learn of a rebuild at different times, and the first ones must not get all of its work. */
    private static final Duration SOURCE_WAIT = Duration.ofSeconds(2);

    /**
     * The replica that collects.
     *
     * @param scope receives the failures of the local disk
     * @param minimumSeqNo the replica cannot replay from an earlier position
     */
    public record Target(
            ShardId shard,
            HashRange range,
            long minimumSeqNo,
            ShardStorage storage,
            TaskScope scope,
            Executor diskExecutor) {}

    private final PartitionHost host;
    private final RoleContext context;
    private final EventLoop loop;
    private final Target target;
    private final PartitionSet set;
    private final TaskScope scope;
    private final ReportTable reportTable;
    private final Consumer<Commit> onAssembled;
    private final long startNanos;

    /** Disjoint, and stored on this node. */
    private final List<Partition> selectedPartitions = new ArrayList<>();

    private final Map<HashRange, String> fetchNodesByRange = new HashMap<>();
    private final List<Long> importIds = new ArrayList<>();
    private final Map<HashRange, Partition> timedPartitions = new HashMap<>();

    private Map<String, PartitionReport> reports = Map.of();
    private long nextPollNanos;
    private long buildableNanos;
    private long fittingNanos;
    private long lackingBytes;
    private boolean polledAllNodes;
    private boolean paused;
    private boolean assembling;
    private boolean closed;

    private PartitionCollector(PartitionHost host, PartitionSet set, Target target, Consumer<Commit> onAssembled) {
        this.host = host;
        this.set = set;
        this.target = target;
        this.onAssembled = onAssembled;
        context = host.getContext();
        loop = context.loop();
        scope = target.scope().createChild(cause -> {
            set.verifyPartitions();
            target.scope().reportFailure(cause);
        });
        reportTable = new ReportTable(context, scope);
        startNanos = loop.getNanoTime();
        nextPollNanos = startNanos;
        buildableNanos = startNanos;
        fittingNanos = startNanos;
        set.pinPartitions();
        set.setCollecting(true);
        scope.awaitResponse(set.awaitLoad(), _ -> {}, scope::reportFailure);
    }

    /** Returns nothing if the caller must try again later. The result must be closed, also after {@code onAssembled}. */
    public static Optional<PartitionCollector> openCollector(
            PartitionHost host, Target target, Consumer<Commit> onAssembled) {
        return host.openSet(target.shard())
                .filter(set -> !set.hasFailed())
                .map(set -> new PartitionCollector(host, set, target, onAssembled));
    }

    /** Called periodically. While {@code pauses}, it keeps its partitions, and starts no fetch and no build. */
    public void updateCollection(boolean pauses) {
        paused = pauses;
        long now = loop.getNanoTime();
        set.setCollecting(!paused && !assembling);
        if (!set.isLoaded() || set.isVerifying() || assembling) {
            return;
        }
        selectLocalPartitions();
        if (listMissingRanges().isEmpty()) {
            assemblePartitions();
            return;
        }
        List<String> replicaNodes = host.getView().listReplicaNodes(target.shard());
        reports = reportTable.listRecentReports();
        Set<String> nodes = new LinkedHashSet<>(replicaNodes);
        List<String> sourceNodes = host.getView().listSourceNodes(target.shard());
        nodes.addAll(sourceNodes);
        nodes.addAll(reports.keySet());
        polledAllNodes |= reportTable.hasPolled(nodes);
        streamReportedPartitions()
                .filter(partition -> partition.buildMillis() > 0)
                .forEach(partition -> timedPartitions.put(partition.getRange(), partition));
        host.maybeEstimateLinks(target.shard(), set, target.range(), target.minimumSeqNo());
        observeShortages(now);
        if (!paused && !mayLinkLocally()) {
            reports.forEach(this::fetchPartitions);
        }
        if (now - nextPollNanos >= 0) {
            nextPollNanos = now + POLL_INTERVAL.toNanos();
            Map<String, List<HashRange>> assignments = selectAssignments(replicaNodes, sourceNodes);
            List<HashRange> missingRanges = listMissingRanges();
            nodes.forEach(node -> reportTable.sendRequest(
                    node, createRequest(missingRanges, assignments.getOrDefault(node, List.of()))));
        }
    }

    /** A node that lacks the space to build a range would also lack it for a backfill from home. */
    private void observeShortages(long nowNanos) {
        Map<String, PartitionReport> fittingReports = new HashMap<>(reports);
        fittingReports.values().removeIf(report -> report.lackingBytes() > 0);
        List<HashRange> obtainableRanges = new ArrayList<>(fetchNodesByRange.keySet());
        streamReportedPartitions().forEach(partition -> obtainableRanges.add(partition.getRange()));
        for (PartitionReport report : fittingReports.values()) {
            report.builds().forEach(build -> obtainableRanges.add(build.range()));
            report.sources().forEach(source -> obtainableRanges.add(source.range()));
        }
        boolean buildable = PartitionPlanner.subtractRanges(listMissingRanges(), obtainableRanges)
                .isEmpty();
        PartitionReport ownReport = reports.getOrDefault(context.node().name(), PartitionReport.EMPTY);
        lackingBytes = paused
                ? 0
                : streamReportedPartitions()
                        .filter(partition -> !mayLinkLocally()
                                && !fetchNodesByRange.containsKey(partition.getRange())
                                && !ownReport.partitions().contains(partition))
                        .mapToLong(host::computeLackingBytes)
                        .reduce(buildable ? 0 : ownReport.lackingBytes(), Math::max);
        if (lackingBytes == 0) {
            fittingNanos = nowNanos;
        }
        if (paused || buildable || lackingBytes > 0) {
            buildableNanos = nowNanos;
        }
    }

    /** Returns the disk space that has been missing for {@link #SPACE_TIMEOUT}, or 0. The replica keeps its partitions meanwhile. */
    public long getLackingBytes() {
        return assembling || loop.getNanoTime() - fittingNanos < SPACE_TIMEOUT.toNanos() ? 0 : lackingBytes;
    }

    /** Returns whether copying a peer's commit would cost no more than continuing: no partition has arrived, or one must be built. */
    public boolean prefersCopy() {
        return !assembling
                && lackingBytes == 0
                && !mayLinkLocally()
                && set.isLoaded()
                && ((selectedPartitions.isEmpty() && fetchNodesByRange.isEmpty())
                        || (polledAllNodes && !listUnclaimedRanges().isEmpty()));
    }

    /** Returns whether, for {@code timeout}, no node has been able to build some range that the replica lacks. */
    public boolean hasLackedSourceFor(Duration timeout) {
        return !assembling && loop.getNanoTime() - buildableNanos > timeout.toNanos();
    }

    /** Once this is true, the commit may be durable, so only a failure of the replica may close the collector early. */
    public boolean isAssembling() {
        return assembling;
    }

    /** Returns the documents that the region has indexed for the shard, wherever they are. */
    public long getDocumentsDone() {
        Map<HashRange, Long> countsByRange = new HashMap<>();
        streamKnownPartitions()
                .forEach(partition -> countsByRange.put(partition.getRange(), partition.getDocumentCount()));
        listBuilds().forEach(build -> countsByRange.merge(build.range(), build.documentsDone(), Math::max));
        return countsByRange.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the position of the oldest partition that the replica may use, or {@code maximumSeqNo} if that is lower or the collector is paused. */
    public long findOldestSeqNo(long maximumSeqNo) {
        return paused
                ? maximumSeqNo
                : Stream.concat(
                                streamKnownPartitions().map(Partition::getSeqNo),
                                listBuilds().stream().map(RunningBuild::seqNo))
                        .reduce(maximumSeqNo, Math::min);
    }

    /** Names a document that the new mapping rejects. */
    public @Nullable String getRebuildError() {
        return Stream.concat(
                        streamKnownPartitions()
                                .map(partition -> partition.commit().state().unindexedDocumentError()),
                        reports.values().stream().map(PartitionReport::rebuildError))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Returns a phrase for the log, which follows the name of the shard. */
    public String describeProgress() {
        return "has " + selectedPartitions.size() + " partitions, fetches " + fetchNodesByRange.size() + ", and awaits "
                + listBuilds().size() + " builds and " + listUnclaimedRanges().size() + " unassigned ranges";
    }

    /** Ends the fetches and the leases. The finished partitions stay for a while. */
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        set.setCollecting(false);
        if (target.scope().isOpen()) {
            reportTable.broadcastRequest(createRequest(List.of(), List.of()));
        }
        scope.close(() -> {
            importIds.stream().filter(id -> !set.containsCommit(id)).forEach(set::deleteCommit);
            set.unpinPartitions();
        });
    }

    private PartitionRequest createRequest(List<HashRange> missingRanges, List<HashRange> assignedRanges) {
        return new PartitionRequest(target.shard(), target.minimumSeqNo(), missingRanges, assignedRanges);
    }

    private void selectLocalPartitions() {
        set.deletePartitions(partition -> partition.getSeqNo() < target.minimumSeqNo());
        List<Partition> storedPartitions = set.listPartitions();
        selectedPartitions.retainAll(storedPartitions);
        for (Partition partition : storedPartitions) {
            if (isUsable(partition)) {
                selectedPartitions.add(partition);
            }
        }
    }

    private boolean isUsable(Partition partition) {
        return isMissing(partition.getRange())
                && partition.getSeqNo() >= target.minimumSeqNo()
                && !host.getView()
                        .conflictsWith(target.shard(), partition.commit().state());
    }

    private boolean isMissing(HashRange range) {
        return target.range().encloses(range)
                && selectedPartitions.stream().map(Partition::getRange).noneMatch(range::overlaps);
    }

    private List<HashRange> listMissingRanges() {
        return PartitionPlanner.subtractRanges(
                List.of(target.range()),
                selectedPartitions.stream().map(Partition::getRange).toList());
    }

    private List<HashRange> listUnclaimedRanges() {
        List<HashRange> claimedRanges = new ArrayList<>(fetchNodesByRange.keySet());
        streamReportedPartitions().forEach(partition -> claimedRanges.add(partition.getRange()));
        listBuilds().forEach(build -> claimedRanges.add(build.range()));
        reportTable.listPendingRequests().forEach(request -> claimedRanges.addAll(request.assignedRanges()));
        return PartitionPlanner.subtractRanges(listMissingRanges(), claimedRanges);
    }

    private Stream<Partition> streamReportedPartitions() {
        return reports.values().stream()
                .flatMap(report -> report.partitions().stream())
                .filter(this::isUsable);
    }

    private Stream<Partition> streamKnownPartitions() {
        return Stream.concat(selectedPartitions.stream(), streamReportedPartitions());
    }

    private List<RunningBuild> listBuilds() {
        return reports.values().stream()
                .flatMap(report -> report.builds().stream())
                .filter(build -> isMissing(build.range()))
                .toList();
    }

    private Map<String, List<HashRange>> selectAssignments(List<String> replicaNodes, List<String> sourceNodes) {
        if (paused) {
            return Map.of();
        }
        if (mayLinkLocally()) {
            return planLink();
        }
        return polledAllNodes && !awaitsSources(sourceNodes) && isAssigner(replicaNodes) ? planAssignments() : Map.of();
    }

    /** Returns whether the replica ignores other nodes, because its own one links the shard, or may yet decide so. */
    private boolean mayLinkLocally() {
        PartitionReport ownReport = reports.get(context.node().name());
        boolean canLink = ownReport == null
                || !ownReport.sources().isEmpty()
                || !ownReport.builds().isEmpty()
                || loop.getNanoTime() - startNanos < SOURCE_WAIT.toNanos();
        return (set.getLinkChoice() == LinkChoice.ESTIMATING || set.getLinkChoice() == LinkChoice.LINKS)
                && canLink
                && selectedPartitions.isEmpty()
                && fetchNodesByRange.isEmpty();
    }

    /** The node ignores the assignment while it builds any part of the range. */
    private Map<String, List<HashRange>> planLink() {
        return set.getLinkChoice() == LinkChoice.LINKS
                ? Map.of(context.node().name(), List.of(target.range()))
                : Map.of();
    }

    private boolean awaitsSources(List<String> sourceNodes) {
        return loop.getNanoTime() - startNanos < SOURCE_WAIT.toNanos()
                && sourceNodes.stream()
                        .anyMatch(node -> reports.getOrDefault(node, PartitionReport.EMPTY)
                                .sources()
                                .isEmpty());
    }

    private boolean isAssigner(List<String> replicaNodes) {
        return replicaNodes.stream()
                .takeWhile(node -> !node.equals(context.node().name()))
                .noneMatch(node ->
                        reports.getOrDefault(node, PartitionReport.EMPTY).collecting());
    }

    private Map<String, List<HashRange>> planAssignments() {
        Map<String, PartitionReport> currentReports = new LinkedHashMap<>(reports);
        currentReports.keySet().removeIf(reportTable::isAwaitingResponse);
        List<HashRange> unclaimedRanges = listUnclaimedRanges();
        if (!unclaimedRanges.isEmpty()) {
            return createPlanner(currentReports).assignRanges(unclaimedRanges);
        }
        Collection<HashRange> builtRanges =
                streamReportedPartitions().map(Partition::getRange).toList();
        List<RunningBuild> awaitedBuilds = listBuilds().stream()
                .filter(build -> !builtRanges.contains(build.range()))
                .toList();
        return createPlanner(currentReports).repeatSlowBuilds(awaitedBuilds, timedPartitions.values());
    }

    private PartitionPlanner createPlanner(Map<String, PartitionReport> reportsByNode) {
        return new PartitionPlanner(reportsByNode, context.settings().get(IndexSettings.PARTITION_DOCUMENT_COUNT));
    }

    /** Fetches one partition at a time from each node, so that the peers that have fetched a partition pass it on. */
    private void fetchPartitions(String node, PartitionReport report) {
        if (node.equals(context.node().name())
                || fetchNodesByRange.size() >= MAX_FETCH_COUNT
                || fetchNodesByRange.containsValue(node)) {
            return;
        }
        report.partitions().stream()
                .filter(partition -> isUsable(partition)
                        && host.computeLackingBytes(partition) == 0
                        && fetchNodesByRange.keySet().stream().noneMatch(partition.getRange()::overlaps))
                .findFirst()
                .ifPresent(partition -> startFetch(node, report.openingId(), partition));
    }

    private void startFetch(String node, long openingId, Partition partition) {
        fetchNodesByRange.put(partition.getRange(), node);
        CommitCopy copy = new CommitCopy(
                new CommitCopy.Environment(context.endpoint(), target.diskExecutor(), host.getMetrics(), () -> false),
                scope,
                target.shard(),
                set.getStorage(),
                node,
                false,
                copied -> finishFetch(partition, copied));
        scope.submitTask(target.diskExecutor(), set.getStorage()::beginImport, importId -> {
            importIds.add(importId);
            copy.startCopy(importId, new CommitDescription(openingId, partition.commit(), partition.files()));
        });
    }

    private void finishFetch(Partition partition, Optional<Commit> copied) {
        copied.ifPresent(commit -> set.addPartition(new Partition(commit, partition.files(), 0)));
        selectLocalPartitions();
        scope.scheduleTask(
                copied.isPresent() ? Duration.ZERO : POLL_INTERVAL,
                () -> fetchNodesByRange.remove(partition.getRange()));
    }

    private void assemblePartitions() {
        assembling = true;
        reports = Map.of();
        selectedPartitions.sort(
                Comparator.comparingLong(partition -> partition.getRange().start()));
        List<Long> commitIds = selectedPartitions.stream()
                .map(partition -> partition.commit().id())
                .toList();
        ShardState state = Partition.combineStates(selectedPartitions);
        scope.submitTask(
                target.diskExecutor(),
                () -> target.storage().assemblePartitions(set.getStorage(), commitIds, state),
                onAssembled);
    }
}
