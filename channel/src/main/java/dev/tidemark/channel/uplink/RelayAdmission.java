package dev.tidemark.channel.uplink;

import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Request;

/** Tells the leader that the joining relay of the voting set {@code version} holds the read point. Idempotent. */
public record RelayAdmission(String region, long version) implements Request<Acknowledgement> {
    @Override
    public Class<Acknowledgement> getResponseType() {
        return Acknowledgement.class;
    }
}
