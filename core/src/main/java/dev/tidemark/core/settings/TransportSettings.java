package dev.tidemark.core.settings;

import dev.tidemark.core.config.Setting;
import java.time.Duration;

/** The settings of the transport between nodes. */
public final class TransportSettings {
    /** The TCP connections of the live lane, and of the bulk lane, to a node of another region. */
    public static final Setting<Integer> WAN_CONNECTION_COUNT = Setting.ofInt("transport.wan_connection_count", 4, 1);
    /** The time without a frame after which a node of the same region is unresponsive. Five heartbeats are sent in this time. */
    public static final Setting<Duration> HEARTBEAT_TIMEOUT =
            Setting.ofDuration("transport.heartbeat_timeout", LivenessTimeouts.HEARTBEAT_TIMEOUT.toMillis() + "ms");
    /** The same for a node of another region. */
    public static final Setting<Duration> WAN_HEARTBEAT_TIMEOUT = Setting.ofDuration(
            "transport.wan_heartbeat_timeout", LivenessTimeouts.WAN_HEARTBEAT_TIMEOUT.toMillis() + "ms");
    /** The limit of unsent bytes of one connection. */
    public static final Setting<Long> MAX_OUTBOUND_BYTES = Setting.ofBytes("transport.max_outbound_bytes", "64mb");
    /** The limit of bytes that one role has received on one lane and not yet handled. */
    public static final Setting<Long> MAX_INBOUND_BYTES = Setting.ofBytes("transport.max_inbound_bytes", "64mb");

    // Fault injection for tests: the ratios of channel messages that each hop delays, sends twice and drops.
    public static final Setting<Double> REORDER_RATIO = Setting.ofRatio("channel.reorder_ratio", 0);
    public static final Setting<Double> DUPLICATE_RATIO = Setting.ofRatio("channel.duplicate_ratio", 0);
    public static final Setting<Double> DROP_RATIO = Setting.ofRatio("channel.drop_ratio", 0);

    private TransportSettings() {}
}
