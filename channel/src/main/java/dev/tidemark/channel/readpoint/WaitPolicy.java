package dev.tidemark.channel.readpoint;

import java.time.Duration;

/**
 * Decides whether the read point waits for a replica that lacks the next tick. {@code WaitPolicyTest} checks this against the
 * table in {@code docs/architecture.md}.
 */
final class WaitPolicy {
    /** A catch-up waits this long for a replica that has failed or stopped reporting, which covers a restart. */
    static final Duration RESTART_TIMEOUT = Duration.ofSeconds(45);

    /** A short catch-up waits this long for a replay to near the point, which covers one commit interval. */
    private static final Duration SHORT_REPLAY_TIMEOUT = Duration.ofSeconds(5);

    enum RegionMode {
        FRESH,
        /** The lag is below {@link #RESTART_TIMEOUT} and the log has no gap, so a wait for a restart could exceed the lag. */
        SHORT_CATCH_UP,
        LONG_CATCH_UP
    }

    /** A replica's phase, relative to the read point. */
    enum ReplicaCondition {
        NEAR_POINT,
        OPENING,
        REPLAYING,
        FAILED_WITH_POINT,
        FAILED,
        /** Its node is live. A node that starts reports no replica at first. */
        UNREPORTED,
        NODE_DOWN,
        BACKFILLING
    }

    /** A shard has the last decision, in this order, that any of its replicas has. */
    enum Decision {
        PASS,
        PASS_FOR_ANOTHER_INDEX,
        AWAIT
    }

    private WaitPolicy() {}

    /** {@code age} is how long the replica has been in {@code condition}. */
    static Decision decideWait(ReplicaCondition condition, Duration age, RegionMode mode) {
        if (mode != RegionMode.FRESH && isAwaitedInCatchUp(condition, age, mode == RegionMode.LONG_CATCH_UP)) {
            return Decision.AWAIT;
        }
        return switch (condition) {
            case NEAR_POINT -> Decision.AWAIT;
            case OPENING, REPLAYING, FAILED_WITH_POINT -> Decision.PASS_FOR_ANOTHER_INDEX;
            case FAILED, UNREPORTED, NODE_DOWN, BACKFILLING -> Decision.PASS;
        };
    }

    private static boolean isAwaitedInCatchUp(ReplicaCondition condition, Duration age, boolean longCatchUp) {
        return switch (condition) {
            case NEAR_POINT, OPENING, UNREPORTED -> true;
            case REPLAYING -> age.compareTo(longCatchUp ? RESTART_TIMEOUT : SHORT_REPLAY_TIMEOUT) < 0;
            case FAILED_WITH_POINT, FAILED -> age.compareTo(RESTART_TIMEOUT) < 0;
            case NODE_DOWN -> longCatchUp && age.compareTo(RESTART_TIMEOUT) < 0;
            case BACKFILLING -> false;
        };
    }
}
