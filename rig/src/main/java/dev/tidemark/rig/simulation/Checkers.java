package dev.tidemark.rig.simulation;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegisterProtocol;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.Tick;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Request;
import java.util.HashMap;
import java.util.Map;

/**
 * The checkers of I3 to I9. Each is called by every event that can violate its invariant.
 *
 * @param searchDelays the microseconds that each region has last reported to home
 */
record Checkers(
        PublishedPoints points,
        OrderChecker order,
        ReadChecker read,
        DurabilityChecker durability,
        FreshnessChecker freshness,
        BulkChecker bulk,
        CutoverChecker cutover,
        RestartChecker restart,
        Map<String, Long> searchDelays) {

    Checkers(Checker.Reference reference, Settings settings) {
        this(
                reference.points(),
                new OrderChecker(reference),
                new ReadChecker(reference),
                new DurabilityChecker(reference),
                new FreshnessChecker(reference),
                new BulkChecker(reference, settings),
                new CutoverChecker(reference),
                new RestartChecker(reference),
                new HashMap<>());
    }

    /** Takes a read point that has left the relays of {@code region}. */
    void observePoint(String region, Tick point) {
        Tick previous = points.getPoint(region);
        if (point.seqNo() > previous.seqNo()) {
            durability.checkPoint(region, point);
            cutover.checkPoint(region, previous, point);
            points.setPoint(region, point);
        }
    }

    void checkResponse(Address responder, Request<?> request, Object response) {
        restart.checkResponse(responder, request, response);
        if (request instanceof RegionReport report) {
            searchDelays.put(report.status().region(), report.searchDelayMicros());
        }
        if (request instanceof RegisterProtocol.Exchange(Tick candidate, long _)) {
            durability.recordVote(responder.node());
            cutover.recordCandidate(responder.node(), candidate);
        }
    }

    /** Checks the result of a read that began when the region's point was at {@code minimumSeqNo}. */
    void checkRead(ReadResult<GatewayNode.IndexScan> result, FreshnessDemand demand, long minimumSeqNo) {
        observePoint(result.point().region(), result.point().tick());
        read.checkResult(result, minimumSeqNo);
        freshness.checkResult(result, demand);
    }
}
