package dev.tidemark.core.runtime;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Setting;
import dev.tidemark.core.config.Settings;
import java.util.Collection;

/**
 * Divides the heap of a node among the queues, buffers and caches of its roles. If their shares add up to over 90% of
 * the heap, the part of each {@link Pool} above its unscaled size shrinks in proportion. The base sizes of all pools together
 * fit 1 GB. See journal/resource-budgets.md.
 *
 * @param scale the factor for those parts, from 0 to 1
 */
public record HeapBudget(long heapBytes, double scale) {
    private static final long PROCESS_HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final double MAX_TOTAL_SHARE = 0.9;

    private static final long MAX_UNSCALED_BYTES = 256 << 20;
    private static final long BASE_HEAP_BYTES = 1L << 30;
    private static final long FULL_HEAP_BYTES = 4L << 30;

    /**
     * A use of the heap whose size depends on the node's other roles. The base sizes of {@code HTTP_BODIES} and {@code LARGE_READS} hold a
     * request of the largest default size, so those roles do not decide which requests the node accepts.
     */
    public enum Pool {
        SEARCH_CACHE(Role.INDEX, 0.35, 48),
        LARGE_READS(Role.INDEX, 0.25, 150),
        BACKFILL_BUFFERS(Role.INDEX, 0.2, 32),
        LIVE_BUFFERS(Role.INDEX, 0.125, 64),
        RECEIVED_BATCHES(Role.INDEX, 0.03, 16),
        HTTP_BODIES(Role.GATEWAY, 0.3, 256);

        private final Role role;
        private final double share;
        private final long baseMegabytes;

        Pool(Role role, double share, long baseMegabytes) {
            this.role = role;
            this.share = share;
            this.baseMegabytes = baseMegabytes;
        }

        private double computeUnscaledBytes(long heapBytes) {
            return interpolateBytes(
                    heapBytes, baseMegabytes << 20, Math.min((long) (share * heapBytes), MAX_UNSCALED_BYTES));
        }

        /** Returns a setting for {@link HeapBudget#getBytes(Pool, Settings, Setting)}. */
        public Setting<Double> createSetting(String key) {
            return Setting.ofRatio(key, share);
        }
    }

    /** A use of the heap whose size depends on the heap alone: a fraction of it, up to a limit. */
    public enum FixedPool {
        PENDING_WRITES(Role.LOG, 6, 64, 128),
        RECENT_WRITES(Role.LOG, 8, 32, 48),
        PREPARED_WRITES(Role.LOG, 16, 16, Integer.MAX_VALUE),
        WRITE_RECEIPTS(Role.LOG, 32, 32, 32),
        STORE_QUEUE(Role.LOG, 16, 24, 128),
        RAFT_CACHE(Role.LOG, 16, 32, Integer.MAX_VALUE),
        RAFT_INDEX(Role.LOG, 10, 51, Integer.MAX_VALUE),
        REPLAY_CACHE(Role.RELAY, 32, 16, 128),
        POINTS_IN_TIME(Role.INDEX, 32, 16, Integer.MAX_VALUE),
        TERM_KEYS(Role.INDEX, 32, 4, 2048),
        TERM_HASHES(Role.INDEX, 64, 4, Integer.MAX_VALUE),
        TERM_NUMBERINGS(Role.INDEX, 16, 64, 2048);

        private final Role role;
        private final int divisor;
        private final long baseMegabytes;
        private final long maxMegabytes;

        FixedPool(Role role, int divisor, long baseMegabytes, long maxMegabytes) {
            this.role = role;
            this.divisor = divisor;
            this.baseMegabytes = baseMegabytes;
            this.maxMegabytes = maxMegabytes;
        }

        public long getBytes() {
            return computeBytes(PROCESS_HEAP_BYTES);
        }

        long computeBytes(long heapBytes) {
            return interpolateBytes(heapBytes, baseMegabytes << 20, Math.min(heapBytes / divisor, maxMegabytes << 20));
        }
    }

    /** Returns at most {@code baseBytes} in a heap of up to 1 GB, and {@code fullBytes} from 4 GB on. */
    private static long interpolateBytes(long heapBytes, long baseBytes, long fullBytes) {
        double ratio = Math.clamp((double) (heapBytes - BASE_HEAP_BYTES) / (FULL_HEAP_BYTES - BASE_HEAP_BYTES), 0, 1);
        return Math.min(fullBytes, baseBytes + (long) (ratio * (fullBytes - baseBytes)));
    }

    /** Returns the budget of this process. */
    public static HeapBudget computeBudget(Collection<Role> roles) {
        return computeBudget(PROCESS_HEAP_BYTES, roles);
    }

    public static HeapBudget computeBudget(long heapBytes, Collection<Role> roles) {
        double availableBytes = MAX_TOTAL_SHARE * heapBytes;
        double scalableBytes = 0;
        for (FixedPool pool : FixedPool.values()) {
            availableBytes -= roles.contains(pool.role) ? pool.computeBytes(heapBytes) : 0;
        }
        for (Pool pool : Pool.values()) {
            if (roles.contains(pool.role)) {
                availableBytes -= pool.computeUnscaledBytes(heapBytes);
                scalableBytes += pool.share * heapBytes - pool.computeUnscaledBytes(heapBytes);
            }
        }
        return new HeapBudget(heapBytes, Math.clamp(availableBytes / Math.max(1, scalableBytes), 0, 1));
    }

    public long getBytes(Pool pool) {
        double byteCount = pool.share * heapBytes;
        return (long) (byteCount - (1 - scale) * (byteCount - pool.computeUnscaledBytes(heapBytes)));
    }

    /** Returns the share of the heap that {@code settings} gives as {@code ratio}, or else the size of {@code pool}. */
    public long getBytes(Pool pool, Settings settings, Setting<Double> ratio) {
        return settings.values().containsKey(ratio.key()) ? (long) (heapBytes * settings.get(ratio)) : getBytes(pool);
    }
}
