package dev.tidemark.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AckMarkerDirectoryTest {
    private static final List<String> MOUNT_INFO_LINES = List.of(
            "74 73 0:27 / /dev/shm rw,relatime - tmpfs tmpfs rw,size=65536k",
            "75 74 0:300 /tidemark /dev/shm rw,relatime shared:5 - tmpfs tmpfs rw",
            "84 75 254:0 /var/markers /dev/shm rw,relatime - ext4 /dev/vda rw");

    /** The devices are 0:27, 0:300, 254:0 and 0:28. */
    @ParameterizedTest
    @CsvSource({"27, true", "1048620, true", "65024, false", "28, false"})
    void acceptsOnlyTheDeviceOfATmpfsAmongStackedMounts(long device, boolean expected) {
        assertThat(AckMarkerDirectory.isTmpfs(device, MOUNT_INFO_LINES)).isEqualTo(expected);
    }
}
