package dev.tidemark.channel.backfill;

import dev.tidemark.channel.backfill.PacedBackfillRequest.TimedChunk;
import dev.tidemark.channel.uplink.WatchedCall;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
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
        PacedBackfillRequest paced = new PacedBackfillRequest(request);
        return callPresumedRelay(paced)
                .exceptionallyCompose(failure -> {
                    if (Futures.unwrapFailure(failure) instanceof ApiException declined
                            && declined.getStatus() == PacedBackfillRequest.NOT_WAN_RELAY_STATUS) {
                        return callWanRelay(declined.getReason(), paced);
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

    private CompletableFuture<TimedChunk> callPresumedRelay(PacedBackfillRequest paced) {
        List<String> relays = listRelays();
        int first = Math.max(0, relays.indexOf(presumedWanRelay));
        for (int i = 0; i < relays.size(); i++) {
            String relay = relays.get((first + i) % relays.size());
            if (context.endpoint().isResponsive(relay)) {
                String nextRelay = relays.get((first + i + 1) % relays.size());
                // A relay without a route to home can name no WAN relay, although its peers may have one.
                return callRelay(context, relay, paced).whenComplete((_, failure) -> {
                    if (failure != null
                            && Futures.unwrapFailure(failure) instanceof ApiException refusal
                            && refusal.getStatus() == 503) {
                        presumedWanRelay = nextRelay;
                    }
                });
            }
        }
        return CompletableFuture.failedFuture(ApiException.unavailable("no relay of the region is responsive"));
    }

    /** The other replicas leave the backfill to this node, so it must progress even if it cannot reach {@code wanRelay}. */
    private CompletableFuture<TimedChunk> callWanRelay(String wanRelay, PacedBackfillRequest paced) {
        presumedWanRelay = wanRelay;
        if (context.endpoint().isResponsive(wanRelay)) {
            return callRelay(context, wanRelay, paced);
        }
        return listRelays().stream()
                .filter(relay -> !relay.equals(context.node().name())
                        && context.endpoint().isResponsive(relay))
                .findFirst()
                .map(proxy -> callRelay(context, proxy, new ProxiedBackfillRequest(wanRelay, paced)))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        ApiException.unavailable("relay [" + wanRelay + "] is not responsive")));
    }

    private List<String> listRelays() {
        return context.getTopology().listVotingRelays(context.node().region());
    }

    static CompletableFuture<TimedChunk> callRelay(RoleContext context, String relay, Request<TimedChunk> request) {
        return WatchedCall.watchNode(
                context,
                relay,
                BackfillForwarder.HEARTBEAT_TIMEOUT,
                context.endpoint().call(new Address(relay, Role.RELAY), Lane.BULK, request, TIMEOUT));
    }
}
