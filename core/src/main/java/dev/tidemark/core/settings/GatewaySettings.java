package dev.tidemark.core.settings;

import dev.tidemark.core.config.Setting;
import dev.tidemark.core.runtime.HeapBudget.Pool;
import java.time.Duration;

/** The settings of the gateway role. */
public final class GatewaySettings {
    /** The share of the heap that the bodies of requests and responses in flight may occupy. */
    public static final Setting<Double> MEMORY_RATIO = Pool.HTTP_BODIES.createSetting("http.memory_ratio");

    public static final Setting<Integer> MAX_REQUEST_COUNT = Setting.ofInt("http.max_concurrent_requests", 8_192, 1);
    public static final Setting<Integer> MAX_CONNECTION_COUNT = Setting.ofInt("http.max_connections", 16_384, 1);
    public static final Setting<Duration> IDLE_TIMEOUT = Setting.ofDuration("http.idle_timeout", "10m");

    /** How far the transfer of a body may fall behind a rate of 64 kB/s before its connection is closed. */
    public static final Setting<Duration> TRANSFER_TIMEOUT = Setting.ofDuration("http.transfer_timeout", "30s");

    /** The default of the {@code timeout} parameter of writes, refreshes and catalog changes. */
    public static final Setting<Duration> WRITE_TIMEOUT = Setting.ofDuration("http.write_timeout", "30s");

    /** The longest that a read on a busy gateway waits to share a read-point exchange. 0 trades CPU for that latency. */
    public static final Setting<Duration> READ_BATCH_INTERVAL = Setting.ofDuration("search.batch_interval", "10ms");

    private GatewaySettings() {}
}
