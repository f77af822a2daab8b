package dev.tidemark.channel.relay;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the batches after {@code afterSeqNo}, at most through the tick at {@code lastSeqNo}, from a relay's log, which keeps no state for the caller. Idempotent. Needs cluster version 0.4. */
public record BatchRequest(long afterSeqNo, long lastSeqNo, boolean includesCatalog)
        implements Request<BatchRequest.BatchPage> {
    /**
     * Consecutive batches, of which the first holds the record after {@code afterSeqNo}; none if the log lacks that record.
     *
     * @param epochId that of the last record, which identifies the history of all
     * @param catalog the one in force before the first batch, if it was requested
     */
    public record BatchPage(
            long epochId,
            long headSeqNo,
            List<Batch> batches,
            @Nullable Catalog catalog) {}

    @Override
    public Class<BatchPage> getResponseType() {
        return BatchPage.class;
    }
}
