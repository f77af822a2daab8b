package dev.tidemark.channel.backfill;

import dev.tidemark.channel.backfill.PacedBackfillRequest.TimedChunk;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;

/**
 * Asks a relay to pass {@code paced} to {@code wanRelay}, which the sender cannot reach. A route of the transport would
 * not notice that {@code wanRelay} has paused, and the request would wait for its whole timeout.
 */
public record ProxiedBackfillRequest(String wanRelay, PacedBackfillRequest paced) implements Request<TimedChunk> {
    /** Makes the relay of {@code context} answer these requests. */
    public static void registerHandler(RoleContext context) {
        context.endpoint()
                .onRequest(
                        ProxiedBackfillRequest.class,
                        context.loop(),
                        (_, request) -> BackfillClient.callRelay(context, request.wanRelay(), request.paced())
                                .exceptionally(failure -> {
                                    throw PacedBackfillRequest.toApiException(failure);
                                }));
    }

    @Override
    public Class<TimedChunk> getResponseType() {
        return TimedChunk.class;
    }
}
