package dev.tidemark.channel.readpoint;

import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a relay stores for the read point. Every component only grows.
 *
 * @param tick the register's value
 * @param publishedTick a tick that a majority of the registers is known to have reached
 */
record RegisterState(
        Tick tick, Map<String, Long> incarnations, VotingSet votingSet, Tick publishedTick, long replayFloorSeqNo) {
    static final RegisterState EMPTY = new RegisterState(Tick.ZERO, Map.of(), VotingSet.UNKNOWN, Tick.ZERO, 0);

    RegisterState raiseVotingSet(VotingSet other) {
        return new RegisterState(
                tick, incarnations, VotingSet.selectNewer(votingSet, other), publishedTick, replayFloorSeqNo);
    }

    RegisterState raise(Tick otherTick, Map<String, Long> otherIncarnations) {
        Map<String, Long> merged = new TreeMap<>(incarnations);
        otherIncarnations.forEach((relay, incarnation) -> merged.merge(relay, incarnation, Math::max));
        return new RegisterState(Tick.selectNewer(tick, otherTick), merged, votingSet, publishedTick, replayFloorSeqNo);
    }

    RegisterState raiseHints(Tick otherPublishedTick, long otherReplayFloorSeqNo) {
        return new RegisterState(
                tick,
                incarnations,
                votingSet,
                Tick.selectNewer(publishedTick, otherPublishedTick),
                Math.max(replayFloorSeqNo, otherReplayFloorSeqNo));
    }

    boolean hasPublishedTick() {
        return publishedTick.seqNo() > 0;
    }

    long getIncarnation(String relay) {
        return incarnations.getOrDefault(relay, 0L);
    }
}
