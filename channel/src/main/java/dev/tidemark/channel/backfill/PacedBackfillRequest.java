package dev.tidemark.channel.backfill;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;

/** A backfill request on its way to home: index node to WAN relay, through other regions if need be, to a log node. */
public record PacedBackfillRequest(BackfillRequest request) implements Request<PacedBackfillRequest.TimedChunk> {
    /** The status with which a relay declines a request. The reason names the relay that pulls the WAN copy. */
    static final int NOT_WAN_RELAY_STATUS = 421;

    /** A chunk, and the time on its sender's monotonic clock, from which the receiver derives the queueing delay. */
    public record TimedChunk(long sentNanos, BackfillChunk chunk) {}

    @Override
    public Class<TimedChunk> getResponseType() {
        return TimedChunk.class;
    }

    /** Answers paced requests on a log node, from that node's handler of {@link BackfillRequest}. */
    public static void registerSource(RoleContext context) {
        Endpoint endpoint = context.endpoint();
        endpoint.onRequest(
                PacedBackfillRequest.class,
                context.loop(),
                (_, paced) -> endpoint.call(
                                endpoint.getAddress(), Lane.BULK, paced.request(), BackfillForwarder.CALL_TIMEOUT)
                        .handle((chunk, failure) -> {
                            if (failure != null) {
                                throw toApiException(failure);
                            }
                            return new TimedChunk(context.loop().getNanoTime(), chunk);
                        }));
    }

    /** Returns the source's error, or status 503 for a failure on the way. */
    static ApiException toApiException(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        return cause instanceof ApiException error && error.getStatus() != NOT_WAN_RELAY_STATUS
                ? error
                : ApiException.unavailable("the backfill request failed: " + cause.getMessage());
    }
}
