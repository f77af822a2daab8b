package dev.tidemark.rig.simulation;

import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadResult;
import java.time.Duration;

/** I6: a response includes every write that was saved more than its {@code lagMs} ago, and meets its demand. */
final class FreshnessChecker extends Checker {
    FreshnessChecker(Reference reference) {
        super("I6", reference);
    }

    void checkResult(ReadResult<?> result, FreshnessDemand demand) {
        ReadPoint point = result.point();
        Long lagMs = point.lagMs();
        long watermark = point.tick().seqNo();
        long requiredSeqNo = lagMs == null
                ? 0
                : history.getLastWriteSeqNoBefore(
                        simulation.getNanoTime() - Duration.ofMillis(lagMs).toNanos());
        Duration maxLag = demand.maxLag();
        boolean meetsDemand =
                watermark >= demand.minWatermark() && (maxLag == null || (lagMs != null && lagMs <= maxLag.toMillis()));
        if (watermark < requiredSeqNo) {
            reportViolation("region " + point.region() + " reports lagMs " + lagMs + " at watermark " + watermark
                    + ", but seqNo " + requiredSeqNo + " is older");
        } else if (result instanceof ReadResult.Success && !meetsDemand) {
            reportViolation("region " + point.region() + " serves " + demand + " at watermark " + watermark
                    + " with lagMs " + lagMs);
        }
    }
}
