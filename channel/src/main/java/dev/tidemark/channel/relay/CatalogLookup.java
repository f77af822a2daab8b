package dev.tidemark.channel.relay;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads from a relay's log the catalog that was current at {@code seqNo}. Idempotent. */
public record CatalogLookup(long seqNo) implements Request<CatalogLookup.PastCatalog> {
    /** {@code epochs} are those of the whole log. {@code catalog} is null if the log lacks the position. */
    public record PastCatalog(
            List<History.Epoch> epochs, @Nullable Catalog catalog) {}

    @Override
    public Class<PastCatalog> getResponseType() {
        return PastCatalog.class;
    }

    /** Must be called on the loop of {@code log}. */
    CompletableFuture<PastCatalog> readCatalog(SegmentLog log) {
        List<History.Epoch> epochs = log.getHistory().epochs();
        if (seqNo == log.getHeadSeqNo()) {
            return CompletableFuture.completedFuture(
                    new PastCatalog(epochs, log.getCheckpoint().catalog()));
        }
        return log.readCatalog(seqNo).thenApply(catalog -> new PastCatalog(epochs, catalog.orElse(null)));
    }
}
