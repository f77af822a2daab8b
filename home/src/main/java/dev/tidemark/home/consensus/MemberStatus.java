package dev.tidemark.home.consensus;

import dev.tidemark.home.consensus.LeaderConnectivity.Outages;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a log node reports to the others, also while it is recovering.
 *
 * @param lastPosition the end of the log; only the applied position while the node awaits admission
 * @param members the ids of the node's newest configuration and of its applied one
 */
public record MemberStatus(
        MemberIdentity identity, Activity activity, long term, LogPosition lastPosition, List<MemberId> members) {

    /** The node's part in Raft. */
    public enum Activity {
        /** Empty, damaged or recovering. */
        INACTIVE,
        FOLLOWING,
        /** Has committed an entry in its term. */
        LEADING
    }

    /**
     * Asks a log node for its status. It answers only after it has stored the sender's {@link MemberIncarnations}.
     *
     * @param leader the sender, if it leads a cluster whose catalog lists the recipient as a log node
     * @param memberNodes the nodes in the Raft configuration of {@code leader}
     */
    public record MemberStatusRequest(
            Map<String, Long> incarnations,
            @Nullable MemberIdentity leader,
            @Nullable List<String> memberNodes) implements Request<MemberStatusResponse> {
        public MemberStatusRequest(Map<String, Long> incarnations) {
            this(incarnations, null, null);
        }

        @Override
        public Class<MemberStatusResponse> getResponseType() {
            return MemberStatusResponse.class;
        }
    }

    /**
     * A node's answer.
     *
     * @param stateBlocked whether a read or write of the node's state has been running for an election timeout
     * @param delays null unless the node has recovered and is current
     */
    public record MemberStatusResponse(
            MemberStatus status,
            Map<String, Long> incarnations,
            Outages outages,
            boolean stateBlocked,
            @Nullable DelayReport delays) {}

    public static MemberStatus ofEmpty(MemberIdentity identity) {
        return new MemberStatus(identity, Activity.INACTIVE, 0, LogPosition.NONE, List.of());
    }

    public boolean sharesGroupWith(MemberStatus other) {
        return Objects.equals(identity.group(), other.identity.group());
    }

    public List<String> listMemberNodes() {
        return members.stream().map(MemberId::node).distinct().toList();
    }
}
