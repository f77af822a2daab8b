package dev.tidemark.protocol.home;

import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Request;

/**
 * Makes the first log node start a new history. It fails with status 409 if a log node holds one, and with 503 if one does not
 * answer. No node stores the request, so no file or copy of a disk can repeat it.
 *
 * @param firstHistory asserts that the cluster has never had a history, so that the new one need not skip any positions
 */
public record BootstrapRequest(boolean firstHistory) implements Request<Acknowledgement> {
    @Override
    public Class<Acknowledgement> getResponseType() {
        return Acknowledgement.class;
    }
}
