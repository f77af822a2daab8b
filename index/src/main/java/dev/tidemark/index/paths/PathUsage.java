package dev.tidemark.index.paths;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The searches that pay for one {@link AccessPaths}. Thread-safe. */
abstract sealed class PathUsage {
    private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();

    final AccessProfile indexProfile;
    final long createdNanos;
    volatile long lastSearchNanos;
    private volatile boolean searchedSinceSample;

    private PathUsage(AccessProfile indexProfile, long nowNanos) {
        this.indexProfile = indexProfile;
        createdNanos = nowNanos;
        lastSearchNanos = nowNanos - IDLE_NANOS;
    }

    /** Returns the profile that selects the paths. */
    abstract AccessProfile getProfile();

    void addCredit(PathKey path, long savedNanos) {
        indexProfile.addCredit(path, (double) savedNanos);
    }

    final void recordSearch() {
        if (!searchedSinceSample) {
            searchedSinceSample = true;
        }
    }

    /** Dates the searches since the previous call. */
    final void sampleSearches(long nowNanos) {
        if (searchedSinceSample) {
            searchedSinceSample = false;
            lastSearchNanos = nowNanos;
            indexProfile.recordSearch();
        }
    }

    final boolean isIdle(long nowNanos) {
        return nowNanos - lastSearchNanos >= IDLE_NANOS;
    }

    /** Of a writer's segment. All such segments of an index get the same paths. */
    static final class Live extends PathUsage {
        Live(AccessProfile indexProfile, long nowNanos) {
            super(indexProfile, nowNanos);
        }

        @Override
        AccessProfile getProfile() {
            return indexProfile;
        }
    }

    /** Of one state that has expired, or that belongs to no writer. Only its own searches pay for its paths. */
    static final class Frozen extends PathUsage {
        /** A read point that lags, but moves, leaves each state sooner than this. */
        private static final long MIN_SEARCHED_NANOS = Duration.ofSeconds(1).toNanos();

        private final AccessProfile profile = new AccessProfile();
        private final Supplier<@Nullable AccessPaths> livePaths;

        /** {@code livePaths} returns the paths of a writer's segment with the same content, if any. */
        Frozen(AccessProfile indexProfile, long nowNanos, Supplier<@Nullable AccessPaths> livePaths) {
            super(indexProfile, nowNanos);
            this.livePaths = livePaths;
            lastSearchNanos = nowNanos;
        }

        @Override
        AccessProfile getProfile() {
            return profile;
        }

        @Override
        void addCredit(PathKey path, long savedNanos) {
            super.addCredit(path, savedNanos);
            if (lastSearchNanos - createdNanos >= MIN_SEARCHED_NANOS) {
                profile.addCredit(path, (double) savedNanos);
            }
        }

        @Nullable
        AccessPaths findLivePaths() {
            return livePaths.get();
        }

        @Nullable
        PathVersion findLiveVersion() {
            AccessPaths paths = livePaths.get();
            return paths == null ? null : paths.getNewestHandle().findVersion();
        }
    }
}
