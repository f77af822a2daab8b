package dev.tidemark.tools.client;

import java.io.IOException;
import java.net.URI;

/** A request that got no HTTP response. */
public final class RequestFailedException extends IOException {
    private final boolean sent;

    RequestFailedException(URI gateway, RestRequest request, boolean sent, String reason) {
        super(request + " to " + gateway + (sent ? " got no response: " : " was not sent: ") + reason);
        this.sent = sent;
    }

    /** The stack is that of an I/O thread, and an overloaded gateway causes thousands of these a second. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }

    /** Returns true if the server may have executed the request, and false if no byte of it left this process. */
    public boolean isOutcomeUnknown() {
        return sent;
    }
}
