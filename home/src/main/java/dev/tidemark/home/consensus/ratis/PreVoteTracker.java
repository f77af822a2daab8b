package dev.tidemark.home.consensus.ratis;

import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the pre-votes that a member has granted defer its own campaign. Ratis defers a follower after every one, so a candidate that
 * reaches no majority could keep the only possible winner from campaigning. It never defers a candidate, so two simultaneous ones would
 * pass each other's pre-vote, and split the vote. Thread-safe.
 */
final class PreVoteTracker {
    /** A campaign is deferred by at most this many election timeouts, in which another candidate can retry. */
    private static final int MAX_DEFERRAL_FACTOR = 3;

    private final Supplier<Duration> electionTimeout;

    /** The first grant since the last election or campaign. */
    private @Nullable Long firstGrantNanos;

    /** The first grant to a preferred candidate since the last election. */
    private @Nullable Long firstPreferredGrantNanos;

    private long lastPreferredGrantNanos;

    PreVoteTracker(Supplier<Duration> electionTimeout) {
        this.electionTimeout = electionTimeout;
    }

    /** {@code isPreferred} tells whether the candidate precedes this member, in an order on which both agree. */
    synchronized void recordGrant(boolean isPreferred, long nowNanos) {
        if (firstGrantNanos == null) {
            firstGrantNanos = nowNanos;
        }
        if (isPreferred) {
            firstPreferredGrantNanos = Objects.requireNonNullElse(firstPreferredGrantNanos, nowNanos);
            lastPreferredGrantNanos = nowNanos;
        }
    }

    /** Records a request of a leader, or a vote request that this member has sent or received. */
    synchronized void recordElection() {
        firstGrantNanos = null;
        firstPreferredGrantNanos = null;
    }

    /** Records a pre-vote request of this member. */
    synchronized void recordCampaign() {
        firstGrantNanos = null;
    }

    /** Returns whether no election has followed a granted pre-vote, so that this member must campaign despite further ones. */
    synchronized boolean isCampaignOverdue(long nowNanos) {
        return firstGrantNanos != null && hasExpired(firstGrantNanos, nowNanos);
    }

    /** Returns whether this member must discard the replies to its own pre-vote. That ends, because the other candidate may never win. */
    synchronized boolean isYielding(long nowNanos) {
        return firstPreferredGrantNanos != null
                && !hasExpired(firstPreferredGrantNanos, nowNanos)
                && nowNanos - lastPreferredGrantNanos < electionTimeout.get().toNanos();
    }

    private boolean hasExpired(long grantNanos, long nowNanos) {
        return nowNanos - grantNanos
                >= MAX_DEFERRAL_FACTOR * electionTimeout.get().toNanos();
    }
}
