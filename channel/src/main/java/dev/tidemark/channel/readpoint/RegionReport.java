package dev.tidemark.channel.readpoint;

import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Request;

/** Sent to the leader by every voting relay, several times a second. It drives flow control and cutovers. */
public record RegionReport(RegionStatus status) implements Request<Acknowledgement> {
    @Override
    public Class<Acknowledgement> getResponseType() {
        return Acknowledgement.class;
    }
}
