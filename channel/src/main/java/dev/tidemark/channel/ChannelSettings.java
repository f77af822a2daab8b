package dev.tidemark.channel;

import dev.tidemark.core.config.Setting;
import java.time.Duration;

/** The cluster settings of the channel. */
public final class ChannelSettings {
    public static final Setting<Long> RETENTION_BYTES = Setting.ofBytes("channel.retention_bytes", "10gb");
    public static final Setting<Duration> RETENTION_TIME = Setting.ofDuration("channel.retention_time", "6h");

    private ChannelSettings() {}
}
