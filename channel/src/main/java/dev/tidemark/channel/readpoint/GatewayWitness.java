package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegionProtocol.GatewayReport;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Tick;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.function.BiConsumer;

/**
 * The newest read point that a gateway's process has served. If the region's disks have lost that point, this is its only record, so the
 * gateway reports it to the voting relays, and refuses a point that neither continues nor supersedes it. {@code
 * models/gateway_witness.pml} and {@code models/unproven_merge.pml} check the rules. Thread-safe.
 */
public final class GatewayWitness {
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(250);

    /** A running gateway reports to a relay within this time of the relay's start. It exceeds the longest backoff of a connection. */
    static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

    private final RoleContext context;
    private volatile ServedPosition served = ServedPosition.NONE;

    private GatewayWitness(RoleContext context) {
        this.context = context;
    }

    public static GatewayWitness start(RoleContext context) {
        GatewayWitness witness = new GatewayWitness(context);
        context.loop().schedulePeriodically(REPORT_INTERVAL, witness::sendReports);
        return witness;
    }

    /**
     * Must precede an exchange, because concurrent ones may complete in any order. The result takes that exchange's point and its catalog, and
     * records them, or throws status 503. It ignores a point within a write hold, at which no document is read.
     */
    public BiConsumer<Tick, Catalog> createPointCheck() {
        ServedPosition previous = served;
        return (point, catalog) -> {
            if (catalog.writeHold() != null) {
                return;
            }
            if (point.seqNo() < previous.seqNo() || previous.conflictsWith(catalog.history(), point.seqNo())) {
                throw ApiException.unavailable(
                        "gateway [" + context.node().name() + "] has served seq_no "
                                + previous.seqNo() + ", which the read point " + point.seqNo() + " of region ["
                                + context.node().region()
                                + "] lacks; it answers once the region has caught up or is re-seeded. If the other gateways answer, restart this one");
            }
            raisePosition(new ServedPosition(catalog.history(), point.seqNo()));
        };
    }

    private synchronized void raisePosition(ServedPosition position) {
        if (position.seqNo() > served.seqNo()) {
            served = position;
        }
    }

    private void sendReports() {
        GatewayReport report = new GatewayReport(served);
        for (String relay :
                context.getTopology().listVotingRelays(context.node().region())) {
            context.endpoint().send(new Address(relay, Role.RELAY), Lane.CONTROL, report);
        }
    }
}
