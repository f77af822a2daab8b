package dev.tidemark.core.settings;

import dev.tidemark.core.config.Setting;
import dev.tidemark.core.config.Units;
import java.time.Duration;

/** The cluster settings of the channel. */
public final class ChannelSettings {
    public static final Setting<Long> RETENTION_BYTES = Setting.ofBytes("channel.retention_bytes", "10gb");
    public static final Setting<Duration> RETENTION_TIME =
            new Setting<>("channel.retention_time", "6h", Units::parseRetention);

    /** The most bits per second that backfills take from each link, or 0 for no limit. Can change at run time. */
    public static final Setting<Long> BACKFILL_MAX_RATE =
            new Setting<>("backfill.max_rate", "0", Units::parseBitsPerSecond);

    /**
     * Whether backfills yield to the live stream. With false they run at {@code backfill.max_rate}, which suits only
     * a link with reserved capacity, and comparisons (journal/bulk-pacing.md). Can change at run time.
     */
    public static final Setting<Boolean> BACKFILL_ADAPTIVE = Setting.ofBoolean("backfill.adaptive", true);

    /**
     * Whether regions pull the live stream from the followers, which spares the leader one outgoing copy per region. It
     * is off because a follower learns of a commit 5 to 10 ms later. Turn it on when the leader's CPU or network limits
     * the write rate (journal/write-latency.md).
     */
    public static final Setting<Boolean> PREFER_FOLLOWERS = Setting.ofBoolean("channel.prefer_followers", false);

    private ChannelSettings() {}
}
