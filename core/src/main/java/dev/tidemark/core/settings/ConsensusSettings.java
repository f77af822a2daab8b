package dev.tidemark.core.settings;

import dev.tidemark.core.config.Setting;
import dev.tidemark.core.config.Units;
import java.time.Duration;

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

    /** The log that a leader keeps for a follower that is copying a checkpoint or catching up. */
    public static final Setting<Long> MAX_RETENTION_BYTES = Setting.ofBytes("raft.max_retention_bytes", "16gb");

    private ConsensusSettings() {}
}
