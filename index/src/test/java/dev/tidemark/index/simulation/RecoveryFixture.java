package dev.tidemark.index.simulation;

import dev.tidemark.core.catalog.ShardId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts a simulated region with one shard on the nodes a and b for each test. */
abstract class RecoveryFixture {
    static final List<List<String>> PLACEMENT = List.of(List.of("a", "b"));
    static final ShardId SHARD = new ShardId(ModelHome.INDEX_ID, 1, 0);

    @TempDir
    Path root;

    SimulatedRegion region;

    @BeforeEach
    void startRegion() throws IOException {
        region = new SimulatedRegion(7, root, PLACEMENT);
        for (String node : SimulatedRegion.NODES) {
            region.startNode(node, region.createDisk());
        }
        region.simulation.runFor(Duration.ofSeconds(4));
    }

    @AfterEach
    void stopRegion() {
        region.close();
    }
}
