package dev.tidemark.gateway.write;

import dev.tidemark.gateway.http.RestRequest;
import java.time.Duration;

/** The parameters that apply to a whole write request. */
record WriteOptions(Refresh refresh, Duration timeout) {
    /** The value of the {@code refresh} parameter. Both kinds of refresh wait for the next read point. */
    enum Refresh {
        FALSE,
        TRUE,
        WAIT_FOR;

        static Refresh parse(String text) {
            return switch (text) {
                case "false" -> FALSE;
                case "", "true" -> TRUE;
                case "wait_for" -> WAIT_FOR;
                default -> throw new IllegalArgumentException("expected [true], [false] or [wait_for]");
            };
        }
    }

    static WriteOptions parseOptions(RestRequest request, Duration defaultTimeout) {
        return new WriteOptions(
                request.getParameter("refresh", Refresh::parse, Refresh.FALSE),
                request.getDuration("timeout", defaultTimeout));
    }

    /** Returns whether the request asks home for a tick. */
    boolean forcesRefresh() {
        return refresh == Refresh.TRUE;
    }
}
