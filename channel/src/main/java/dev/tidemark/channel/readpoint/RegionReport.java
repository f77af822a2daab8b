package dev.tidemark.channel.readpoint;

import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Request;

/**
 * Sent to the leader by every voting relay, several times a second. It drives flow control and cutovers.
 *
 * @param searchDelayMicros the mean queueing delay of searches on the live index nodes; 0 from release 0.3.0
 */
public record RegionReport(RegionStatus status, long searchDelayMicros) implements Request<Acknowledgement> {
    public RegionReport(RegionStatus status) {
        this(status, 0);
    }

    @Override
    public Class<Acknowledgement> getResponseType() {
        return Acknowledgement.class;
    }
}
