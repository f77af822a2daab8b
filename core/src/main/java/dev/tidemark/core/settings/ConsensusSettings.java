package dev.tidemark.core.settings;

import dev.tidemark.core.config.Setting;
import dev.tidemark.core.config.Units;
import java.time.Duration;
import java.util.OptionalLong;

/** The settings of the Raft log. */
public final class ConsensusSettings {
    /** The time without a leader after which a follower campaigns; up to 2.5 times this if it answers heartbeats. */
    public static final Setting<Duration> ELECTION_TIMEOUT =
            new Setting<>("raft.election_timeout", LivenessTimeouts.ELECTION_TIMEOUT.toMillis() + "ms", text -> {
                Duration timeout = Units.parseDuration(text);
                if (timeout.compareTo(Duration.ofMillis(100)) < 0 || timeout.compareTo(Duration.ofSeconds(10)) > 0) {
                    throw new IllegalArgumentException("expected a duration from 100ms to 10s, got [" + text + "]");
                }
                return timeout;
            });

    /** The log that is kept after it is no longer needed locally, so that a restarted node needs no checkpoint. */
    public static final Setting<Long> RETENTION_BYTES = Setting.ofBytes("raft.retention_bytes", "1gb");

    /** The log that a leader keeps for a follower that is copying a checkpoint or catching up; empty for {@code auto}. */
    public static final Setting<OptionalLong> MAX_RETENTION_BYTES = new Setting<>(
            "raft.max_retention_bytes",
            "auto",
            text -> text.equals("auto") ? OptionalLong.empty() : OptionalLong.of(Units.parseBytes(text)));

    private ConsensusSettings() {}
}
