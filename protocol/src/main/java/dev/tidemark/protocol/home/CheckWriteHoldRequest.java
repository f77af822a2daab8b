package dev.tidemark.protocol.home;

import dev.tidemark.core.config.Topology;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks which regions would keep a write hold from ending once the exports of {@code coverage} are loaded. Idempotent. */
public record CheckWriteHoldRequest(ExportCoverage coverage) implements Request<CheckWriteHoldRequest.Result> {
    /**
     * Every other region is confirmed: it holds no record beyond home's and the exports'.
     *
     * @param unknownRegions those whose relays have not shown which records they hold
     * @param lostSeqNosByRegion the highest position of each region that holds such a record
     * @param gatewayRegion that of the request
     */
    public record Result(
            List<String> unknownRegions,
            Map<String, Long> lostSeqNosByRegion,
            @Nullable String gatewayRegion) {}

    /** Returns a sentence with the next steps for those of {@code unknownRegions} that {@code topology} lacks, or an empty string. */
    public static String describeNonMembers(List<String> unknownRegions, Topology topology) {
        List<String> regions = unknownRegions.stream()
                .filter(region -> !topology.listRegions().contains(region))
                .toList();
        return regions.isEmpty()
                ? ""
                : ". The regions " + regions + " are no members of the restored cluster, and may not know home's"
                        + " address. If one joined after the backup, run 'export' through its gateway, and then 'load'"
                        + " through this one. If one was removed or never joined, delete it from the log"
                        + " nodes' cluster.yaml, and restart them";
    }

    @Override
    public Class<Result> getResponseType() {
        return Result.class;
    }
}
