package dev.tidemark.channel.backfill;

import dev.tidemark.channel.uplink.WatchedCall;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Fetches chunks from the home store through the region's WAN relay, which paces them. Thread-safe. */
public final class BackfillClient {
    private static final Duration TIMEOUT = BackfillForwarder.QUEUE_TIMEOUT.plus(BackfillForwarder.CALL_TIMEOUT);

    private final RoleContext context;
    private volatile String presumedWanRelay = "";

    public BackfillClient(RoleContext context) {
        this.context = context;
    }

    /**
     * Fails with an {@link ApiException}; after status
     * 429 or 503 the caller tries again.
     */
    public CompletableFuture<BackfillChunk> fetchFromHome(BackfillRequest request) {
        return callRelay(request)
                .exceptionallyCompose(failure -> {
                    if (Futures.unwrapFailure(failure) instanceof ApiException declined
                            && declined.getStatus() == PacedBackfillRequest.NOT_WAN_RELAY_STATUS) {
                        presumedWanRelay = declined.getReason();
                        return callRelay(request);
                    }
                    return CompletableFuture.failedFuture(failure);
                })
                .handle((response, failure) -> {
                    if (failure != null) {
                        throw PacedBackfillRequest.toApiException(failure);
                    }
                    return response.chunk();
                });
    }

    private CompletableFuture<PacedBackfillRequest.TimedChunk> callRelay(BackfillRequest request) {
        List<String> relays =
                context.getTopology().listVotingRelays(context.node().region());
        int first = Math.max(0, relays.indexOf(presumedWanRelay));
        for (int i = 0; i < relays.size(); i++) {
            String relay = relays.get((first + i) % relays.size());
            if (context.endpoint().isResponsive(relay)) {
                Address address = new Address(relay, Role.RELAY);
                return WatchedCall.watchNode(
                        context,
                        relay,
                        BackfillForwarder.MAX_SILENCE,
                        context.endpoint().call(address, Lane.BULK, new PacedBackfillRequest(request), TIMEOUT));
            }
        }
        return CompletableFuture.failedFuture(ApiException.unavailable("no relay of the region is responsive"));
    }
}
