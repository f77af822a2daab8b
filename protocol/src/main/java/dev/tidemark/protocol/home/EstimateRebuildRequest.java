package dev.tidemark.protocol.home;

import dev.tidemark.transport.Request;
import java.util.Map;

/** Estimates the rebuild in {@code body}, without starting it. Idempotent. From cluster version 0.6 on. */
public record EstimateRebuildRequest(String indexName, byte[] body) implements Request<EstimateRebuildRequest.Result> {
    /** The lower-case name is the API's {@code method}. */
    public enum Method {
        /** No text is analyzed. */
        COPY,
        /** The changed fields are indexed again, and the others are copied. */
        REINDEX_FIELDS,
        REINDEX_ALL,
        /** The documents come from home. */
        BACKFILL
    }

    /** {@code byteCount} is the disk space of all new replicas in the region. */
    public record RegionEstimate(Method method, long byteCount, long seconds) {}

    /** Omits the regions that have not reported recently. */
    public record Result(Map<String, RegionEstimate> regions) {}

    @Override
    public Class<Result> getResponseType() {
        return Result.class;
    }
}
