package dev.tidemark.core.config;

import java.time.Duration;

/** The settings that more than one module reads. Every other setting is in its module's settings class. */
public final class CoreSettings {
    /** The address on which nodes listen, such as 0.0.0.0. If empty, each listens on its own {@code host} only. */
    public static final Setting<String> BIND_HOST = new Setting<>("network.bind_host", "", String::strip);

    /**
     * Multiplies the intervals of background polls and the timeouts of failure detection. It divides an idle node's CPU
     * use, and makes failover slower and {@code lag_ms} looser. Raise it only where many nodes share few cores; see
     * journal/small-machines.md.
     */
    public static final Setting<Integer> TIMER_SCALE = Setting.ofInt("timer_scale", 1, 1);

    public static final Setting<Duration> STALE_AFTER = Setting.ofDuration("stale_after", "60s");
    public static final Setting<Duration> FRESHNESS_TIMEOUT = Setting.ofDuration("freshness_timeout", "1s");
    public static final Setting<Duration> TICK_INTERVAL = Setting.ofDuration("tick_interval", "100ms");
    public static final Setting<Integer> DEFAULT_SHARD_COUNT = Setting.ofInt("index.number_of_shards", 1, 1);
    public static final Setting<Integer> DEFAULT_REPLICA_COUNT = Setting.ofInt("index.number_of_replicas", 1, 0);
    public static final Setting<Long> MAX_DOCUMENT_BYTES = Setting.ofBytes("limits.max_document_bytes", "1mb");

    /** A stored document has at most this multiple of {@link #MAX_DOCUMENT_BYTES}, which its hidden values may exceed together with later updates. */
    public static final int STORED_DOCUMENT_FACTOR = 2;

    public static final Setting<Long> MAX_REQUEST_BYTES = Setting.ofBytes("limits.max_request_bytes", "100mb");
    public static final Setting<Integer> MAX_ID_BYTES = Setting.ofInt("limits.max_id_bytes", 512, 1, 65_536);
    public static final Setting<Integer> MAX_RESULT_WINDOW = Setting.ofInt("limits.max_result_window", 10_000, 1);
    public static final Setting<Integer> MAX_CLAUSE_COUNT = Setting.ofInt("limits.max_clause_count", 1_024, 1);
    public static final Setting<Integer> MAX_NESTING_DEPTH = Setting.ofInt("limits.max_nesting_depth", 50, 1);

    /** Where the certificates and keys are. In the settings of a running node, it is empty only if TLS is off. */
    public static final Setting<String> SECURITY_DIRECTORY = new Setting<>("security.directory", "", String::strip);

    private CoreSettings() {}
}
