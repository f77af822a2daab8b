package dev.tidemark.protocol.home;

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

    @Override
    public Class<Result> getResponseType() {
        return Result.class;
    }
}
