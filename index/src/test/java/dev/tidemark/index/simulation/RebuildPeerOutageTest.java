package dev.tidemark.index.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.store.DiskPressure;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node a has built a shard that does not serve yet, and is unavailable for a time while node c restores its replica. */
class RebuildPeerOutageTest extends RecoveryFixture {
    private static final ShardId TARGET_SHARD = new ShardId(ModelHome.INDEX_ID, 2, 0);

    private Path secondDisk;

    @BeforeEach
    void buildFirstReplica() throws IOException {
        region.cutsOver = false;
        secondDisk = region.crashNode("c");
        region.home.beginRebuild(Generation.Source.HOME, List.of(List.of("a", "c")), "text");
        region.awaitCondition("completion", () -> isBuilt("a"));
    }

    @Test
    void backfillYieldsToALaggingPeerAndCopiesItsCommit() throws IOException {
        // 12 s of writes, which exceeds the timeout for a peer's replay.
        region.relay.lagsByNode.put("a", 840L);
        region.simulation.runFor(Duration.ofSeconds(15));
        region.relay.liveNodes.remove("a");
        region.startNode("c", secondDisk);
        region.awaitCondition(
                "a second backfill",
                () -> region.processes.get("c").metrics().backfilledDocuments().count() > 0);
        assertThat(getCopiedBytes().count()).isZero();

        region.relay.liveNodes.add("a");
        region.simulation.runFor(Duration.ofSeconds(9));

        assertThat(isBuilt("c")).as("%s", region.relay.statusesByNode).isTrue();
        assertThat(getCopiedBytes().count()).isPositive();
    }

    @Test
    void copyKeepsAnUnfinishedCommitWhileItsPeerRestarts() throws IOException {
        region.writing = false;
        region.simulation.runFor(Duration.ofSeconds(3));
        region.startNode("c", secondDisk);
        VolatileStorage storage = region.processes.get("c").storage();
        // A copy waits for its peer for as long as its transfer has lasted, so the pause stands for a large commit.
        region.awaitCondition("a transfer", () -> getCopiedBytes().count() > 0);
        storage.pressure = DiskPressure.LOW_SPACE;
        region.simulation.runFor(Duration.ofSeconds(15));
        double pausedBytes = getCopiedBytes().count();
        storage.pressure = DiskPressure.NONE;
        region.awaitCondition("a further transfer", () -> getCopiedBytes().count() > pausedBytes);

        Path firstDisk = region.crashNode("a");
        List<Path> copiedFiles = listTargetFiles(storage);
        region.simulation.runFor(Duration.ofSeconds(8));

        assertThat(copiedFiles).isNotEmpty();
        assertThat(listTargetFiles(storage)).containsAll(copiedFiles).noneMatch(file -> file.endsWith("commit.state"));
        region.startNode("a", firstDisk);
        region.cutsOver = true;
        region.awaitConvergence();
        assertThat(region.processes.get("c").metrics().backfilledDocuments().count())
                .isZero();
    }

    private static List<Path> listTargetFiles(VolatileStorage storage) throws IOException {
        return storage.listCommitFiles().stream()
                .filter(file -> file.startsWith(storage.describeShard(TARGET_SHARD)))
                .toList();
    }

    private Counter getCopiedBytes() {
        return region.processes.get("c").metrics().copiedBytes();
    }

    private boolean isBuilt(String node) {
        ReplicaStatus status = region.relay.statusesByNode.get(node).get(TARGET_SHARD);
        return status != null && status.getState() == ReplicaStatus.State.FOLLOWING && status.exactFromSeqNo() > 0;
    }
}
