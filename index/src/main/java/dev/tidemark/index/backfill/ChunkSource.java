package dev.tidemark.index.backfill;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import java.util.concurrent.CompletableFuture;

/** Answers backfill requests. Every future completes, at the latest with a timeout. Called on the event loop. */
public interface ChunkSource {
    CompletableFuture<BackfillChunk> fetchChunk(BackfillRequest request);
}
