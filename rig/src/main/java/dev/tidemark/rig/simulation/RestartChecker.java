package dev.tidemark.rig.simulation;

import dev.tidemark.channel.readpoint.ReadinessProbe;
import dev.tidemark.channel.readpoint.RegisterProtocol;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** I9: whatever its disk holds, a relay votes only at or above every point that was published before it started. */
final class RestartChecker extends Checker {
    private final Map<String, Long> startSeqNos = new HashMap<>();
    private final Set<String> recoveredRelays = new HashSet<>();

    RestartChecker(Reference reference) {
        super("I9", reference);
    }

    void recordRelayStart(NodeSpec relay) {
        startSeqNos.put(relay.name(), points.getPoint(relay.region()).seqNo());
        recoveredRelays.remove(relay.name());
    }

    /** Returns whether the latest process of {@code relay} has reported that it has recovered. */
    boolean isRecovered(String relay) {
        return recoveredRelays.contains(relay);
    }

    void checkResponse(Address responder, Request<?> request, Object response) {
        if (request instanceof RegisterProtocol.Exchange
                && response instanceof RegisterProtocol.RegisterValue value
                && value.tick().seqNo() < startSeqNos.getOrDefault(value.relay(), 0L)) {
            reportViolation("relay " + value.relay() + " votes for " + value.tick() + ", but it started after point "
                    + startSeqNos.get(value.relay()));
        } else if (responder.role() == Role.RELAY
                && response instanceof ReadinessProbe.Readiness(boolean recovered, boolean _, boolean _)
                && recovered) {
            recoveredRelays.add(responder.node());
        }
    }
}
