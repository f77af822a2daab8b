package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.core.settings.ConsensusSettings;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * How much log a node keeps after it no longer needs it.
 *
 * @param maxByteCount if empty, half of the disk space that would be free without the log
 * @param maxEntryCount bounds Ratis's index of the log, which takes about 200 bytes of heap per entry
 */
public record LogRetention(long byteCount, OptionalLong maxByteCount, long maxEntryCount) {
    /** A follower that is unresponsive for longer no longer holds back the purge. */
    static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(30);

    private static final long MAX_STARTUP_BYTES = 256 << 20;

    public static LogRetention fromSettings(Settings settings) {
        return new LogRetention(
                settings.get(ConsensusSettings.RETENTION_BYTES),
                settings.get(ConsensusSettings.MAX_RETENTION_BYTES),
                FixedPool.RAFT_INDEX.getBytes() / 200);
    }

    /** Returns the index through which a starting node purges, or -1. It must read the rest twice before it can vote. */
    long findStartupPurgeIndex(List<LogSegmentFile> segments, long durableIndex) {
        return LogSegmentFile.findPurgeIndex(
                segments, durableIndex - 1, Math.min(byteCount, MAX_STARTUP_BYTES), maxEntryCount);
    }

    /**
     * Returns the index through which to purge, or -1.
     *
     * @param maxIndex the last index that this node no longer needs
     * @param followerIndex the last index that no responsive follower needs
     */
    long findPurgeIndex(List<LogSegmentFile> segments, long maxIndex, long followerIndex) {
        return findPurgeIndex(
                segments,
                maxIndex,
                followerIndex,
                segments.isEmpty()
                        ? 0
                        : segments.getFirst()
                                .path()
                                .resolveSibling(".")
                                .toFile()
                                .getUsableSpace());
    }

    long findPurgeIndex(List<LogSegmentFile> segments, long maxIndex, long followerIndex, long freeBytes) {
        long logBytes = segments.stream().mapToLong(LogSegmentFile::byteCount).sum();
        long maxBytes = Math.max(byteCount, maxByteCount.orElse((freeBytes + logBytes) / 2));
        return Math.max(
                LogSegmentFile.findPurgeIndex(
                        segments, Math.min(maxIndex, followerIndex), byteCount, maxEntryCount / 8),
                LogSegmentFile.findPurgeIndex(segments, maxIndex, maxBytes, maxEntryCount));
    }
}
