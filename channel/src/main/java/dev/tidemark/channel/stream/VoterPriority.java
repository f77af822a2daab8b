package dev.tidemark.channel.stream;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a relay's voting peers priority over its shards and leaf relays. The read point needs a tick on two voting relays,
 * so while the stream to one is congested, nobody else in the region gets a record that no peer has. Confined to the event
 * loop.
 */
final class VoterPriority {
    /** A subscription of the relay. */
    interface Outbound {
        Address subscriber();

        FrameSender sender();
    }

    private record PeerHead(long seqNo, long receivedNanos) {}

    private final RoleContext context;
    private final Map<Address, PeerHead> livePeers = new HashMap<>();
    private long limitSeqNo;

    VoterPriority(RoleContext context) {
        this.context = context;
    }

    /** Records the position in a status query of {@code sender}, if that is a voting peer. */
    void recordQuery(Address sender, long headSeqNo) {
        if (sender.role() == Role.RELAY
                && context.endpoint().getAddress().role() == Role.RELAY
                && context.getTopology()
                        .listVotingRelays(context.node().region())
                        .contains(sender.node())) {
            livePeers.put(sender, new PeerHead(headSeqNo, context.loop().getNanoTime()));
        }
    }

    void updateLimit(List<? extends Outbound> subscriptions) {
        long nowNanos = context.loop().getNanoTime();
        long timeoutNanos = context.loop().scaleTimeout(LivenessTimeouts.SOURCE_TIMEOUT.toNanos());
        livePeers.values().removeIf(peer -> nowNanos - peer.receivedNanos() >= timeoutNanos);
        long maxDelayNanos = context.loop().scaleTimeout(LivenessTimeouts.MAX_PEER_STREAM_DELAY.toNanos());
        long peerSeqNo = livePeers.values().stream().mapToLong(PeerHead::seqNo).reduce(1, Math::max);
        boolean congested = false;
        for (Outbound subscription : subscriptions) {
            if (livePeers.containsKey(subscription.subscriber())) {
                congested |= subscription.sender().getInFlightNanos(nowNanos) > maxDelayNanos;
                peerSeqNo = Math.max(peerSeqNo, subscription.sender().getAcknowledgedSeqNo());
            }
        }
        limitSeqNo = congested ? peerSeqNo : 0;
    }

    /** Returns the position after which shards and leaf relays wait, or 0 if they do not. */
    long getLimitSeqNo() {
        return limitSeqNo;
    }

    /** Returns the position after which {@code subscriber} waits. */
    long getMaxSeqNo(Address subscriber) {
        return limitSeqNo == 0 || livePeers.containsKey(subscriber) || !context.isInRegion(subscriber.node())
                ? Long.MAX_VALUE
                : limitSeqNo;
    }
}
