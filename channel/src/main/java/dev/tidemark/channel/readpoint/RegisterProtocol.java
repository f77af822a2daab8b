package dev.tidemark.channel.readpoint;

import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The requests of the max-register that holds a region's read point. */
public final class RegisterProtocol {
    private RegisterProtocol() {}

    /**
     * A tick that the sending relay has synced, and that the replicas can serve according to its reports.
     *
     * @param epochId the epoch of {@code tick}, which identifies its history
     */
    public record PointProposal(Tick tick, long epochId) implements Message {}

    /** Raises the register to {@code candidate}, on which two relays have agreed, and reads it. See {@link EpochTick}. */
    public record Exchange(Tick candidate, long epochId) implements Request<RegisterValue> {
        @Override
        public Class<RegisterValue> getResponseType() {
            return RegisterValue.class;
        }
    }

    /** Raises the sender's incarnation number and the voting set, and reads the register, also during recovery. */
    public record RegisterMerge(long incarnation, VotingSet votingSet) implements Request<RegisterValue> {
        @Override
        public Class<RegisterValue> getResponseType() {
            return RegisterValue.class;
        }
    }

    /** Stores {@code votingSet} on its leaving relay, which then votes no more, and reads that relay's register. */
    public record HandoverRequest(VotingSet votingSet) implements Request<Handover> {
        @Override
        public Class<Handover> getResponseType() {
            return Handover.class;
        }
    }

    /** The leaving relay's register, and its floor when it stopped voting, or {@link Long#MAX_VALUE} if it had none */
    public record Handover(RegisterValue value, long floorSeqNo) {}

    /**
     * The durable contents of one relay's register.
     *
     * @param incarnations by relay, as this relay knows them
     * @param votingSet the newest that this relay knows
     * @param empty whether the relay has answered no exchange since its disk was created, or since it last joined
     * @param complete whether the register has every tick that any process of this relay has confirmed
     * @param lagNanos the upper bound on the lag of {@code tick} when the reply was made, or null if none is known
     * @param laggingReplicas replicas that lack {@code tick}; a routing hint that no safety property depends on
     * @param epochId the epoch of {@code tick}, which identifies its history; 0 if unknown
     */
    public record RegisterValue(
            String relay,
            Tick tick,
            Map<String, Long> incarnations,
            VotingSet votingSet,
            boolean empty,
            boolean complete,
            @Nullable Long lagNanos,
            List<LaggingReplica> laggingReplicas,
            long epochId) {
        public RegisterValue(
                String relay,
                Tick tick,
                Map<String, Long> incarnations,
                VotingSet votingSet,
                boolean empty,
                boolean complete,
                @Nullable Long lagNanos,
                List<LaggingReplica> laggingReplicas) {
            this(relay, tick, incarnations, votingSet, empty, complete, lagNanos, laggingReplicas, 0);
        }

        EpochTick toEpochTick() {
            return new EpochTick(tick, epochId);
        }

        long getIncarnation(String node) {
            return incarnations.getOrDefault(node, 0L);
        }

        /** Returns whether {@code other} shows that this reply's relay has restarted or been replaced. */
        boolean isFencedBy(RegisterValue other) {
            return other.getIncarnation(relay) > getIncarnation(relay)
                    || (other.votingSet.version() > votingSet.version()
                            && !other.votingSet.findVoter(relay).equals(votingSet.findVoter(relay)));
        }
    }
}
