package dev.tidemark.gateway.write;

import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.protocol.home.WritePriority;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that apply to a whole write request.
 *
 * @param priority null if the gateway chooses it
 * @param lowPriorityShare the request's {@link RestRequest#reserveLowPriorityShare}
 */
record WriteOptions(
        Refresh refresh, Duration timeout, @Nullable WritePriority priority, Supplier<Runnable> lowPriorityShare) {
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
                request.getDuration("timeout", defaultTimeout),
                request.getParameters().containsKey("priority")
                        ? request.getParameter("priority", WritePriority::parseName, WritePriority.NORMAL)
                        : null,
                request::reserveLowPriorityShare);
    }

    WriteOptions withDefaultPriority(WritePriority defaultPriority) {
        return priority == null ? new WriteOptions(refresh, timeout, defaultPriority, lowPriorityShare) : this;
    }

    /** Returns whether the request asks home for a tick. */
    boolean forcesRefresh() {
        return refresh == Refresh.TRUE;
    }
}
