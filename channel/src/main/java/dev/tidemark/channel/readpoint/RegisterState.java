package dev.tidemark.channel.readpoint;

import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a relay stores for the read point. Every component but the replay floor only grows.
 *
 * @param tick the register's value
 * @param publishedTick a tick that a majority of the registers is known to have reached
 * @param voted whether the register has recovered on this disk since the relay last joined. It is stored before the first answer to an exchange.
 * @param epochId that of {@code tick}, as in {@link EpochTick}. The relay may lack the catalog of {@code tick}, or have another at its position.
 */
record RegisterState(
        Tick tick,
        Map<String, Long> incarnations,
        VotingSet votingSet,
        Tick publishedTick,
        long replayFloorSeqNo,
        boolean voted,
        long epochId) {
    static final RegisterState EMPTY =
            new RegisterState(Tick.ZERO, Map.of(), VotingSet.UNKNOWN, Tick.ZERO, 0, false, 0);

    RegisterState raiseVotingSet(VotingSet other) {
        return new RegisterState(
                tick,
                incarnations,
                VotingSet.selectNewer(votingSet, other),
                publishedTick,
                replayFloorSeqNo,
                voted,
                epochId);
    }

    RegisterState raiseValues(EpochTick otherTick, Map<String, Long> otherIncarnations) {
        Map<String, Long> merged = new TreeMap<>(incarnations);
        otherIncarnations.forEach((relay, incarnation) -> merged.merge(relay, incarnation, Math::max));
        EpochTick raised = new EpochTick(tick, epochId).raiseTo(otherTick);
        return new RegisterState(
                raised.tick(), merged, votingSet, publishedTick, replayFloorSeqNo, voted, raised.epochId());
    }

    RegisterState raiseHints(Tick otherPublishedTick, long otherMinRetainedSeqNo) {
        return new RegisterState(
                tick,
                incarnations,
                votingSet,
                Tick.selectNewer(publishedTick, otherPublishedTick),
                otherMinRetainedSeqNo,
                voted,
                epochId);
    }

    RegisterState withVoted(boolean hasVoted) {
        return new RegisterState(tick, incarnations, votingSet, publishedTick, replayFloorSeqNo, hasVoted, epochId);
    }

    boolean includesIncarnations(Map<String, Long> otherIncarnations) {
        return otherIncarnations.entrySet().stream()
                .allMatch(entry -> getIncarnation(entry.getKey()) >= entry.getValue());
    }

    long getIncarnation(String relay) {
        return incarnations.getOrDefault(relay, 0L);
    }
}
