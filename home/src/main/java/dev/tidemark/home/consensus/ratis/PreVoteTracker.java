package dev.tidemark.home.consensus.ratis;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the pre-votes that a member has granted defer its own campaign. Ratis defers a follower after every one, so a candidate that
 * reaches no majority could keep the only possible winner from campaigning. It never defers a candidate, so two simultaneous ones would
 * pass each other's pre-vote, and split the vote. Thread-safe.
 */
final class PreVoteTracker {
    private final Supplier<Duration> electionTimeout;

    /** The first grant since the last election or campaign. */
    private @Nullable Long firstGrantNanos;

    /** The first grant to a preferred candidate since the last election. */
    private @Nullable Long preferredGrantNanos;

    PreVoteTracker(Supplier<Duration> electionTimeout) {
        this.electionTimeout = electionTimeout;
    }

    /** {@code isPreferred} tells whether the candidate precedes this member, in an order on which both agree. */
    synchronized void recordGrant(boolean isPreferred, long nowNanos) {
        if (firstGrantNanos == null) {
            firstGrantNanos = nowNanos;
        }
        if (isPreferred && preferredGrantNanos == null) {
            preferredGrantNanos = nowNanos;
        }
    }

    /** Records a request of a leader, or a granted vote. */
    synchronized void recordElection() {
        firstGrantNanos = null;
        preferredGrantNanos = null;
    }

    /** Records a pre-vote request of this member. */
    synchronized void recordCampaign() {
        firstGrantNanos = null;
    }

    /** Returns whether no election has followed a granted pre-vote, so that this member must campaign despite further ones. */
    synchronized boolean isCampaignOverdue(long nowNanos) {
        return firstGrantNanos != null
                && nowNanos - firstGrantNanos >= 2 * electionTimeout.get().toNanos();
    }

    /** Returns whether this member must discard the replies to its own pre-vote. It does so once, because the other may never win. */
    synchronized boolean isYielding(long nowNanos) {
        return preferredGrantNanos != null
                && nowNanos - preferredGrantNanos < electionTimeout.get().toNanos();
    }
}
