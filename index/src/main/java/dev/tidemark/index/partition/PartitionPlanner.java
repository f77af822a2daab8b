package dev.tidemark.index.partition;

import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.partition.PartitionProtocol.BuildSource;
import dev.tidemark.index.partition.PartitionProtocol.PartitionReport;
import dev.tidemark.index.partition.PartitionProtocol.RunningBuild;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Assigns the hash ranges that a replica lacks to builders. The reports may be outdated, which costs duplicate work and never
 * correctness.
 */
final class PartitionPlanner {
    /** Below this, the duration of a build says little about its node. */
    private static final long MIN_REPEAT_DELAY_MILLIS = 5000;

    /** The expected duration until a first partition has been built. */
    private static final double DEFAULT_MILLIS_PER_DOCUMENT = 0.05;

    private static final int MIN_DOCUMENT_COUNT = 100_000;
    private static final long MAX_BYTE_COUNT = 4L << 30;

    /** The threads of a node's slots are twice its cores, of which searches use at least half. */
    private static final int SLOTS_PER_SHARE = 4;

    private final Map<String, PartitionReport> reportsByNode;
    private final int maxDocumentCount;
    private final Map<String, List<HashRange>> assignments = new LinkedHashMap<>();

    PartitionPlanner(Map<String, PartitionReport> reportsByNode, int maxDocumentCount) {
        this.reportsByNode = reportsByNode;
        this.maxDocumentCount = maxDocumentCount;
    }

    /** Returns the parts of {@code ranges} that are outside all of {@code removedRanges}, in the order of {@code ranges}. */
    static List<HashRange> subtractRanges(List<HashRange> ranges, Collection<HashRange> removedRanges) {
        List<HashRange> sortedRanges = removedRanges.stream()
                .sorted(Comparator.comparingLong(HashRange::start))
                .toList();
        List<HashRange> remainders = new ArrayList<>();
        for (HashRange range : ranges) {
            long start = range.start();
            for (HashRange removed : sortedRanges) {
                if (removed.overlaps(range)) {
                    if (removed.start() > start) {
                        remainders.add(new HashRange(start, removed.start()));
                    }
                    start = Math.max(start, removed.end());
                }
            }
            if (start < range.end()) {
                remainders.add(new HashRange(start, range.end()));
            }
        }
        return remainders;
    }

    /** Divides {@code unclaimedRanges} into partitions, and returns those for which a node has a free slot, by node. */
    Map<String, List<HashRange>> assignRanges(List<HashRange> unclaimedRanges) {
        List<HashRange> remainingRanges = unclaimedRanges;
        for (BuildSource source : streamSources().toList()) {
            for (HashRange range : remainingRanges) {
                if (range.overlaps(source.range())) {
                    assignParts(range.intersect(source.range()), source);
                }
            }
            remainingRanges = subtractRanges(remainingRanges, List.of(source.range()));
        }
        return assignments;
    }

    /**
     * Assigns each build that has taken twice the expected time to an idle node as well.
     *
     * @param finishedPartitions those of the shard whose duration is known
     */
    Map<String, List<HashRange>> repeatSlowBuilds(List<RunningBuild> builds, Collection<Partition> finishedPartitions) {
        double[] durations = finishedPartitions.stream()
                .mapToDouble(partition -> (double) partition.buildMillis() / Math.max(1, partition.getDocumentCount()))
                .sorted()
                .toArray();
        double millisPerDocument =
                durations.length == 0 ? DEFAULT_MILLIS_PER_DOCUMENT : durations[durations.length / 2];
        for (RunningBuild build : builds) {
            double documentCount = findSource(build.range())
                    .map(source -> source.estimateDocumentCount(build.range()))
                    .orElse(0.0);
            boolean slow = build.elapsedMillis() > MIN_REPEAT_DELAY_MILLIS + 2 * millisPerDocument * documentCount;
            if (slow
                    && builds.stream()
                                    .filter(other -> other.range().overlaps(build.range()))
                                    .count()
                            == 1) {
                findBuilder(build.range())
                        .filter(node -> countBuilds(node) == 0)
                        .ifPresent(node -> addAssignment(node, build.range()));
            }
        }
        return assignments;
    }

    private void assignParts(HashRange range, BuildSource source) {
        long partCount = countParts(range, source);
        for (long partNumber = 0; partNumber < partCount; partNumber++) {
            HashRange part = new HashRange(
                    range.start() + range.getWidth() * partNumber / partCount,
                    range.start() + range.getWidth() * (partNumber + 1) / partCount);
            String node = findBuilder(part).orElse(null);
            if (node == null) {
                return;
            }
            addAssignment(node, part);
        }
    }

    /** Each segment costs every search, so a source is divided only as far as that keeps all of its nodes busy. */
    private long countParts(HashRange range, BuildSource source) {
        int shareCount = listSourceNodes(source).stream()
                .mapToInt(node -> Math.ceilDiv(getReport(node).maxBuildCount(), SLOTS_PER_SHARE))
                .sum();
        double documentCount = source.estimateDocumentCount(range);
        double shareDocumentCount = Math.max(MIN_DOCUMENT_COUNT, (double) source.documentCount() / shareCount);
        double byteCount =
                (double) source.byteCount() * range.getWidth() / source.range().getWidth();
        double minPartCount = Math.ceil(Math.max(documentCount / maxDocumentCount, byteCount / MAX_BYTE_COUNT));
        double partCount = Math.max(minPartCount, Math.rint(documentCount / shareDocumentCount));
        return Math.clamp((long) partCount, 1, range.getWidth());
    }

    /**
     * Returns the node with a source for {@code range} that uses the smallest share of its slots, unless all are in use. The replicas of
     * several shards plan at once, so ties go by the position of the range in its source.
     */
    private Optional<String> findBuilder(HashRange range) {
        BuildSource source = findSource(range).orElse(null);
        if (source == null) {
            return Optional.empty();
        }
        List<String> nodes = new ArrayList<>(listSourceNodes(source));
        long offset = range.start() + range.getWidth() / 2 - source.range().start();
        Collections.rotate(nodes, (int) -(offset * nodes.size() / source.range().getWidth()));
        return nodes.stream()
                .filter(node -> countBuilds(node) < getReport(node).maxBuildCount())
                .min(Comparator.comparingDouble(
                        node -> (double) countBuilds(node) / getReport(node).maxBuildCount()));
    }

    private Optional<BuildSource> findSource(HashRange range) {
        return streamSources().filter(source -> source.range().encloses(range)).findFirst();
    }

    private List<String> listSourceNodes(BuildSource source) {
        return reportsByNode.keySet().stream()
                .filter(node -> getReport(node).sources().stream()
                        .map(BuildSource::range)
                        .anyMatch(source.range()::equals))
                .sorted()
                .toList();
    }

    private PartitionReport getReport(String node) {
        return Objects.requireNonNull(reportsByNode.get(node));
    }

    private int countBuilds(String node) {
        return getReport(node).buildCount()
                + assignments.getOrDefault(node, List.of()).size();
    }

    private void addAssignment(String node, HashRange range) {
        assignments.computeIfAbsent(node, _ -> new ArrayList<>()).add(range);
    }

    private Stream<BuildSource> streamSources() {
        return reportsByNode.values().stream().flatMap(report -> report.sources().stream());
    }
}
