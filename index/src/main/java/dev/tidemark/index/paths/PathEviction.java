package dev.tidemark.index.paths;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One pass that removes useless copies, and evicts paths for builds of a higher priority. Not thread-safe. */
final class PathEviction {
    /** Within a tier, a build evicts only a path with this many times less credit per byte. */
    private static final int MIN_RANK_RATIO = 2;

    /** In ascending priority. */
    private enum Tier {
        IDLE_COPY,
        IDLE_TABLE,
        COPY,
        TABLE
    }

    private record Priority(Tier tier, double creditPerByte) {
        static final Comparator<Priority> ORDER =
                Comparator.comparing(Priority::tier).thenComparingDouble(Priority::creditPerByte);

        boolean canEvict(Priority other) {
            return ORDER.compare(this, new Priority(other.tier, MIN_RANK_RATIO * other.creditPerByte)) > 0;
        }
    }

    /** {@code copy} is null for a table. */
    private record Resident(
            Priority priority,
            long byteCount,
            BuildRunner segment,
            @Nullable PathKey copy) {}

    private record Demand(Priority priority, long byteCount, BuildRunner segment) {}

    private final List<Resident> residents = new ArrayList<>();
    private final List<Demand> demands = new ArrayList<>();

    /** Adds the paths of {@code segment}, and its due {@code builds}. Those of an {@code idle} segment evict nothing. */
    void addSegment(BuildRunner segment, List<PathBuild> builds, boolean idle) {
        // The table of a point in time competes with the copies that serve all other searches.
        Tier tableTier = segment.getPaths().getUsage() instanceof PathUsage.Live ? Tier.TABLE : Tier.COPY;
        for (PathBuild build : builds) {
            if (!idle && !(build.target() instanceof PathBuild.Replacement)) {
                Tier tier = build.target() instanceof PathBuild.Fields ? tableTier : Tier.COPY;
                demands.add(new Demand(new Priority(tier, build.creditPerByte()), build.byteCount(), segment));
            }
        }
        PathSelector selector = segment.createSelector();
        segment.getPaths().getCombinedPaths().copyBands().forEach((path, band) -> {
            long byteCount = band.allocation().getByteCount();
            if (byteCount > 0) {
                Priority priority = new Priority(idle ? Tier.IDLE_COPY : Tier.COPY, selector.rankCopy(path, byteCount));
                residents.add(new Resident(priority, byteCount, segment, path));
            }
        });
        PathSet.Inventory inventory = segment.getPaths().createInventory();
        if (inventory == null) {
            return;
        }
        double tableRank = selector.rankFields(inventory.layout().listFieldNames());
        residents.add(new Resident(
                new Priority(idle ? Tier.IDLE_TABLE : tableTier, tableRank), inventory.tableBytes(), segment, null));
        inventory.copies().forEach((path, copy) -> {
            if (selector.credits().isWorthKeeping(path)
                    && PathSet.hasCurrentKey(copy, inventory.version().findColumn(path.fieldName()))) {
                // A build has the same rank, so that no copy evicts its equal in another segment.
                double rank = selector.rankCopy(path, copy.definition().computeMaxBytes(selector.rowCount()));
                residents.add(new Resident(
                        new Priority(idle ? Tier.IDLE_COPY : Tier.COPY, rank),
                        copy.allocation().getByteCount(),
                        segment,
                        path));
            } else {
                segment.getPaths().removeCopy(path);
            }
        });
    }

    /** Makes room for at most one build of each segment, and returns the number of evicted paths. */
    int evictPaths(long reclaimableBytes) {
        residents.sort(Comparator.comparing(Resident::priority, Priority.ORDER));
        demands.sort(Comparator.comparing(Demand::priority, Priority.ORDER.reversed()));
        Set<BuildRunner> servedSegments = new HashSet<>();
        long freeBytes = reclaimableBytes;
        int evictionCount = 0;
        for (Demand demand : demands) {
            int end = evictionCount;
            long byteCount = freeBytes;
            while (byteCount < demand.byteCount
                    && end < residents.size()
                    && demand.priority.canEvict(residents.get(end).priority)) {
                byteCount += residents.get(end++).byteCount;
            }
            if (byteCount >= demand.byteCount && servedSegments.add(demand.segment)) {
                freeBytes = byteCount - demand.byteCount;
                evictionCount = end;
            }
        }
        for (Resident victim : residents.subList(0, evictionCount)) {
            if (!servedSegments.contains(victim.segment)) {
                victim.segment.delayBuilds();
            }
            if (victim.copy == null) {
                victim.segment.getPaths().removePaths();
            } else if (victim.copy.kind() == PathKey.Kind.COMBINED) {
                victim.segment.getPaths().getCombinedPaths().removeBand(victim.copy);
            } else {
                victim.segment.getPaths().removeCopy(victim.copy);
            }
        }
        return evictionCount;
    }
}
