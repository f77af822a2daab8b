package dev.tidemark.rig.simulation;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.channel.backfill.PacedBackfillRequest;
import dev.tidemark.channel.stream.StreamMessages;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.ChannelSettings;
import dev.tidemark.index.copy.CopyProtocol;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * I7: bulk data and the live stream never share a lane, only a relay sends bulk requests to another region, and it
 * keeps to the link's byte budget. The simulated links have no capacity limit, so the adaptive rate is not checked.
 */
final class BulkChecker extends Checker {
    /** A request is charged its expected size, so the responses in flight can exceed the budget by this much. */
    private static final double MAX_BURST_SECONDS = 2;

    /** The time at which the bytes that one relay has received will have been paid for. */
    private final Map<String, Double> paidSecondsByRelay = new HashMap<>();

    private final double maxBytesPerSecond;

    BulkChecker(Reference reference, Settings settings) {
        super("I7", reference);
        maxBytesPerSecond = settings.get(ChannelSettings.BACKFILL_MAX_RATE) / 8.0;
    }

    void checkLane(Address sender, Address destination, Lane lane, Object message) {
        boolean bulk = message instanceof PacedBackfillRequest
                || message instanceof BackfillRequest
                || message instanceof CopyProtocol.FileChunkRequest;
        if ((bulk && lane != Lane.BULK) || (message instanceof StreamMessages.Frame && lane != Lane.LIVE)) {
            reportViolation(sender + " sends " + message.getClass().getSimpleName() + " on lane " + lane);
        }
        if (bulk && sender.role() != Role.RELAY && !getRegion(sender).equals(getRegion(destination))) {
            reportViolation(sender + " sends " + message + " to " + destination + ", outside the link's budget");
        }
    }

    void checkBudget(Address sender, Request<?> request, CompletableFuture<?> response) {
        if (maxBytesPerSecond > 0 && request instanceof PacedBackfillRequest && sender.role() == Role.RELAY) {
            response.thenAccept(value -> chargeBytes(
                    sender.node(),
                    ((PacedBackfillRequest.TimedChunk) value).chunk().payload().length));
        }
    }

    private void chargeBytes(String relay, int byteCount) {
        double nowSeconds = simulation.getNanoTime() / 1e9;
        double paidSeconds =
                Math.max(nowSeconds, paidSecondsByRelay.getOrDefault(relay, 0.0)) + byteCount / maxBytesPerSecond;
        paidSecondsByRelay.put(relay, paidSeconds);
        if (paidSeconds - nowSeconds > MAX_BURST_SECONDS) {
            reportViolation("relay " + relay + " is " + (paidSeconds - nowSeconds) + " s ahead of its bulk budget");
        }
    }

    private String getRegion(Address address) {
        return topology.getNode(address.node()).region();
    }
}
