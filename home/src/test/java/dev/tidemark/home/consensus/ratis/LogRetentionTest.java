package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogRetentionTest {
    private static final long GIGABYTE = 1L << 30;

    /** A follower needs all of these 100 segments, of one entry and 1 GB each. */
    private static final List<LogSegmentFile> SEGMENTS = LongStream.rangeClosed(1, 100)
            .mapToObj(index -> new LogSegmentFile(Path.of("log_" + index), index, index, GIGABYTE))
            .toList();

    @Test
    void keepsHalfOfTheAvailableDiskSpaceForAFollowerByDefault() {
        LogRetention retention = LogRetention.fromSettings(Settings.DEFAULTS);

        assertThat(retention.findPurgeIndex(SEGMENTS, 100, 0, 500 * GIGABYTE)).isEqualTo(-1);
        assertThat(retention.findPurgeIndex(SEGMENTS, 100, 0, 20 * GIGABYTE)).isEqualTo(40);
        assertThat(retention.findPurgeIndex(SEGMENTS, 100, 100, 500 * GIGABYTE)).isEqualTo(99);
    }

    @Test
    void keepsTheConfiguredSizeWhateverTheFreeDiskSpace() {
        LogRetention retention = LogRetention.fromSettings(new Settings(Map.of("raft.max_retention_bytes", "16gb")));

        assertThat(retention.findPurgeIndex(SEGMENTS, 100, 0, 500 * GIGABYTE)).isEqualTo(84);
    }
}
