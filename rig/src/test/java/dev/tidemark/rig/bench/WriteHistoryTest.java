package dev.tidemark.rig.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.rig.workload.ListingGenerator;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.rig.workload.Partition;
import dev.tidemark.rig.workload.Write;
import dev.tidemark.rig.workload.WriteEncoder;
import dev.tidemark.rig.workload.WriteGenerator;
import dev.tidemark.tools.client.WriteResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WriteHistoryTest {
    /** One byte for each would exceed the test's heap. */
    private static final int LISTING_COUNT = 2_000_000_000;

    @Test
    void keepsOnlyTheWrittenListingsAcrossRuns() {
        WriteEncoder encoder =
                new WriteEncoder(new ListingGenerator(1, LISTING_COUNT), new ListingIndex("listings"), Partition.ALL);
        PartitionState state = PartitionState.createLoaded(1, LISTING_COUNT, Partition.ALL);
        Map<Integer, Integer> versionsBySlot = new HashMap<>();
        long seqNo = 0;
        long liveCount = LISTING_COUNT;
        for (int run = 0; run < 2; run++) {
            WriteHistory history = new WriteHistory(state, 1, Duration.ofSeconds(1), true, false);
            WriteGenerator generator = new WriteGenerator(
                    encoder, state.createRanking(), state.nextRevision(), 30_000, new SplittableRandom(run));
            while (history.getWriteCount() < 20_000) {
                for (Write write : generator.createBatch().writes()) {
                    int version = versionsBySlot.getOrDefault(write.slot(), write.slot() < LISTING_COUNT ? 1 : 0);
                    assertThat(version == 0).isEqualTo(write.kind() == Write.Kind.CREATE);
                    history.addWrite(write, ++seqNo);
                    history.completeWrite(write, new WriteResult(200, seqNo, version + 1, ""), seqNo);
                    versionsBySlot.put(write.slot(), write.kind() == Write.Kind.DELETE ? 0 : version + 1);
                    liveCount += version == 0 ? 1 : write.kind() == Write.Kind.DELETE ? -1 : 0;
                }
            }
            state = history.createFinalState();
        }

        assertThat(state.slots()).hasSize(versionsBySlot.size());
        assertThat(state.countLiveListings()).isEqualTo(liveCount);
        for (Map.Entry<Integer, Integer> expected : versionsBySlot.entrySet()) {
            assertThat(state.getListing(expected.getKey()).version()).isEqualTo(expected.getValue());
        }
    }
}
