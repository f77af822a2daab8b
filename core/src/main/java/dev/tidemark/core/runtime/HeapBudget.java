package dev.tidemark.core.runtime;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Setting;
import dev.tidemark.core.config.Settings;
import java.util.Collection;

/**
 * Divides the heap of a node among the queues, buffers and caches of its roles. If their shares add up to over 90% of
 * the heap, the part of each {@link Pool} above 256 MB shrinks in proportion. See journal/resource-budgets.md.
 *
 * @param scale the factor for those parts, from 0 to 1
 */
public record HeapBudget(long heapBytes, double scale) {
    private static final long PROCESS_HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final double MAX_TOTAL_SHARE = 0.9;

    /** Holds a request of the largest default size, so the roles of a node do not decide which requests it accepts. */
    private static final long UNSCALED_BYTES = 256 << 20;

    /** A use of the heap whose size depends on the node's other roles. */
    public enum Pool {
        SEARCH_CACHE(Role.INDEX, 0.35),
        LARGE_READS(Role.INDEX, 0.25),
        BACKFILL_BUFFERS(Role.INDEX, 0.2),
        LIVE_BUFFERS(Role.INDEX, 0.125),
        RECEIVED_BATCHES(Role.INDEX, 0.03),
        HTTP_BODIES(Role.GATEWAY, 0.3);

        private final Role role;
        private final double share;

        Pool(Role role, double share) {
            this.role = role;
            this.share = share;
        }

        /** Returns a setting for {@link HeapBudget#getBytes(Pool, Settings, Setting)}. */
        public Setting<Double> createSetting(String key) {
            return Setting.ofRatio(key, share);
        }
    }

    /** A use of the heap whose size depends on the heap alone: a fraction of it, up to a limit. */
    public enum FixedPool {
        PENDING_WRITES(Role.LOG, 6, 128),
        RECENT_WRITES(Role.LOG, 8, 48),
        PREPARED_WRITES(Role.LOG, 16, Integer.MAX_VALUE),
        WRITE_RECEIPTS(Role.LOG, 32, 32),
        STORE_QUEUE(Role.LOG, 16, 128),
        RAFT_CACHE(Role.LOG, 16, Integer.MAX_VALUE),
        RAFT_INDEX(Role.LOG, 10, Integer.MAX_VALUE),
        REPLAY_CACHE(Role.RELAY, 32, 128),
        POINTS_IN_TIME(Role.INDEX, 32, Integer.MAX_VALUE),
        TERM_KEYS(Role.INDEX, 64, Integer.MAX_VALUE),
        TERM_HASHES(Role.INDEX, 32, 2048),
        TERM_NUMBERINGS(Role.INDEX, 16, 2048);

        private final Role role;
        private final int divisor;
        private final long maxMegabytes;

        FixedPool(Role role, int divisor, long maxMegabytes) {
            this.role = role;
            this.divisor = divisor;
            this.maxMegabytes = maxMegabytes;
        }

        public long getBytes() {
            return computeBytes(PROCESS_HEAP_BYTES);
        }

        long computeBytes(long heapBytes) {
            return Math.min(heapBytes / divisor, maxMegabytes << 20);
        }
    }

    /** Returns the budget of this process. */
    public static HeapBudget computeBudget(Collection<Role> roles) {
        return computeBudget(PROCESS_HEAP_BYTES, roles);
    }

    static HeapBudget computeBudget(long heapBytes, Collection<Role> roles) {
        double availableBytes = MAX_TOTAL_SHARE * heapBytes;
        double scalableBytes = 0;
        for (FixedPool pool : FixedPool.values()) {
            availableBytes -= roles.contains(pool.role) ? pool.computeBytes(heapBytes) : 0;
        }
        for (Pool pool : Pool.values()) {
            double byteCount = roles.contains(pool.role) ? pool.share * heapBytes : 0;
            availableBytes -= Math.min(byteCount, UNSCALED_BYTES);
            scalableBytes += Math.max(0, byteCount - UNSCALED_BYTES);
        }
        return new HeapBudget(heapBytes, Math.clamp(availableBytes / Math.max(1, scalableBytes), 0, 1));
    }

    public long getBytes(Pool pool) {
        double byteCount = pool.share * heapBytes;
        return (long) (byteCount - (1 - scale) * Math.max(0, byteCount - UNSCALED_BYTES));
    }

    /** Returns the share of the heap that {@code settings} gives as {@code ratio}, or else the size of {@code pool}. */
    public long getBytes(Pool pool, Settings settings, Setting<Double> ratio) {
        return settings.values().containsKey(ratio.key()) ? (long) (heapBytes * settings.get(ratio)) : getBytes(pool);
    }
}
