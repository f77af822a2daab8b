package dev.tidemark.index.lucene;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the consecutive openings at which each commit of a node had a read error, which may be transient. Thread-safe. */
final class UnreadableCommits {
    /** The delays between these openings add up to 7.5 s. */
    static final int MAX_FAILURE_COUNT = 5;

    private final Map<Path, Integer> failureCounts = new ConcurrentHashMap<>();

    /** Returns whether the error has lasted so long that the replica should continue without the commit. */
    boolean recordFailure(Path commitPath) {
        return failureCounts.merge(commitPath, 1, Integer::sum) >= MAX_FAILURE_COUNT;
    }

    void removeCommit(Path commitPath) {
        failureCounts.remove(commitPath);
    }

    List<Path> listCommits(Path shardPath) {
        return failureCounts.keySet().stream()
                .filter(path -> path.startsWith(shardPath))
                .toList();
    }
}
