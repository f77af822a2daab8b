package dev.tidemark.index;

import dev.tidemark.core.config.Setting;
import java.time.Duration;

/** The settings of index nodes. */
public final class IndexSettings {
    /** The time between the commits of a replica. It bounds the replay after a restart. */
    public static final Setting<Duration> COMMIT_INTERVAL = Setting.ofDuration("index.commit_interval", "5s");

    /** The least time between two verifications of all checksums of a replica's commit. */
    public static final Setting<Duration> SCRUB_INTERVAL = Setting.ofDuration("index.scrub_interval", "30s");

    /** How long a verified block of a Lucene file is read without another verification. */
    public static final Setting<Duration> BLOCK_VERIFICATION_INTERVAL =
            Setting.ofDuration("index.block_verification_interval", "1s");

    /** The source bytes of one backfill chunk. */
    public static final Setting<Long> BACKFILL_CHUNK_BYTES = Setting.ofBytes("backfill.chunk_bytes", "512kb");

    /** The chunks that one node has requested and not yet indexed, over all of its backfills. */
    public static final Setting<Integer> BACKFILL_WINDOW_CHUNKS = Setting.ofInt("backfill.window_chunks", 96, 1);

    private IndexSettings() {}
}
