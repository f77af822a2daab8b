package dev.tidemark.channel.log;

import dev.tidemark.channel.Checkpoint;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;

/**
 * A position at which a log can start.
 *
 * @param checkpoint the newest tick at or before {@code afterSeqNo}, and its catalog
 */
public record StartPoint(long afterSeqNo, Checkpoint checkpoint) {
    /** Returns the start point at the end of {@code batch}, which follows this one. */
    StartPoint advancePast(Batch batch) {
        Tick tick = batch.tick();
        if (tick == null) {
            return new StartPoint(batch.lastSeqNo(), checkpoint);
        }
        return new StartPoint(
                batch.lastSeqNo(), new Checkpoint(tick, batch.findCatalog().orElse(checkpoint.catalog())));
    }
}
