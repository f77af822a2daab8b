package dev.tidemark.core.settings;

import dev.tidemark.core.config.Setting;
import java.time.Duration;

/** The settings of index nodes. */
public final class IndexSettings {
    /** The time between the commits of a replica. It bounds the replay after a restart. */
    public static final Setting<Duration> COMMIT_INTERVAL = Setting.ofDuration("index.commit_interval", "5s");

    /** The least time between two scrub steps of a replica. A step verifies up to 512 MB of its commit. */
    public static final Setting<Duration> SCRUB_INTERVAL = Setting.ofDuration("index.scrub_interval", "30s");

    /**
     * A search verifies each block that it reads, unless that was done within this time before it arrived. With 0, the
     * search threads expire each other's verifications, which costs CPU; see journal/disk-faults.md.
     */
    public static final Setting<Duration> BLOCK_VERIFICATION_INTERVAL =
            Setting.ofDuration("index.block_verification_interval", "10ms");

    /** The source bytes of one backfill chunk. */
    public static final Setting<Long> BACKFILL_CHUNK_BYTES = Setting.ofBytes("backfill.chunk_bytes", "512kb");

    /** The chunks that one node has requested and not yet indexed, over all of its backfills. */
    public static final Setting<Integer> BACKFILL_WINDOW_CHUNKS = Setting.ofInt("backfill.window_chunks", 96, 1);

    /** The share of an index node's cores that a rebuild gets whatever the searches need. It also uses idle cores. */
    public static final Setting<Double> REBUILD_CPU_RATIO = Setting.ofRatio("rebuild.cpu_ratio", 0.25);

    /** The most documents in one partition of a local rebuild. Each becomes one segment, and a failure of its node loses its work. */
    public static final Setting<Integer> PARTITION_DOCUMENT_COUNT =
            Setting.ofInt("rebuild.partition_documents", 2_000_000, 1);

    private IndexSettings() {}
}
