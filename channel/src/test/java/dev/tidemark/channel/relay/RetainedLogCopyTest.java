package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.CheckedShard;
import dev.tidemark.channel.SimulatedChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Replaces the disks of a group one at a time. */
class RetainedLogCopyTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final List<String> RELAYS = List.of("eu-1", "eu-2", "eu-3");

    /** The retention has eight segments, of which the writes fill about half. */
    private final SimulatedChannel channel =
            new SimulatedChannel(1, Map.of("channel.retention_bytes", "1mb"), 3, "eu").startNodes();

    @Test
    void relaysKeepTheirRetainedLog() {
        channel.runWrites(Duration.ofSeconds(15));
        channel.cutLinks("eu", "home");
        channel.setDiskLatency(Duration.ofMillis(50));
        for (String relay : RELAYS) {
            String peer = RELAYS.get((RELAYS.indexOf(relay) + 1) % RELAYS.size());
            channel.killNode(relay);
            channel.wipeDisk(relay);
            channel.startNode(relay);
            channel.waitUntil(() -> channel.getLink(peer).copyingRelays().equals(List.of(relay)), TIMEOUT);
            channel.waitUntil(() -> channel.getLink(peer).copyingRelays().isEmpty(), TIMEOUT);
        }
        channel.healLinks();

        CheckedShard shard = channel.subscribeShard("eu", 0, 1);
        channel.waitUntil(shard::isCurrent, TIMEOUT);
        assertThat(shard.getGapCount()).isZero();
    }

    @Test
    void logNodesKeepTheirRetainedLog() {
        replaceLogDisksDuringAPartition(channel);
        assertThat(RELAYS).allMatch(relay -> channel.getLink(relay).gapCount() == 0);
    }

    @Test
    void logNodesInSeparateRegionsKeepTheirRetainedLog() {
        SimulatedChannel distributed = new SimulatedChannel(
                        1, Map.of("channel.retention_bytes", "1mb"), List.of("home", "us", "asia"), 3, "eu")
                .startNodes();
        replaceLogDisksDuringAPartition(distributed);

        assertThat(RELAYS).allMatch(relay -> distributed.getLink(relay).gapCount() == 0);
    }

    @Test
    void copyFromAnotherRegionLeavesTheLinkToLiveRecords() {
        SimulatedChannel distributed =
                new SimulatedChannel(1, Map.of(), List.of("home", "us", "asia"), 3, "eu").startNodes();
        for (int i = 0; i < 200; i++) {
            distributed.commitBatch(distributed.getHistory().addDocuments(50, 1_000, true));
            distributed.simulation.runFor(Duration.ofMillis(20));
        }
        distributed.killNode("us-2");
        distributed.wipeDisk("us-2");
        distributed.startLogNodeAtHead("us-2");

        distributed.runWrites(Duration.ofSeconds(3));
        assertThat(distributed.isCopyingRetainedLog("us-2")).isTrue();
        distributed.waitUntil(() -> !distributed.isCopyingRetainedLog("us-2"), TIMEOUT);
    }

    private static void replaceLogDisksDuringAPartition(SimulatedChannel channel) {
        channel.runWrites(SECOND);
        channel.cutLinks("eu", "home", "us", "asia");
        channel.runWrites(Duration.ofSeconds(10));
        for (String node : channel.topology.listLogNodes()) {
            channel.killNode(node);
            channel.wipeDisk(node);
            channel.startLogNodeAtHead(node);
            channel.runWrites(Duration.ofSeconds(3));
        }
        channel.healLinks();
        channel.waitUntil(() -> RELAYS.stream().allMatch(channel::isCurrent), TIMEOUT);
    }

    @Test
    void expiredSegmentsAreNotCopiedAgain() {
        SimulatedChannel expiring =
                new SimulatedChannel(2, Map.of("channel.retention_time", "8s"), 3, "eu").startNodes();
        expiring.runWrites(Duration.ofSeconds(6));
        Set<String> earlyFiles = Set.copyOf(expiring.getDisk("eu-1").listFiles());
        // A restart resets the age of this relay's segments, so it retains them longer than its peers.
        expiring.killNode("eu-2");
        expiring.startNode("eu-2");
        expiring.runWrites(Duration.ofSeconds(7));
        String firstSegment = "0".repeat(20) + ".segment";
        assertThat(earlyFiles).contains(firstSegment);
        assertThat(expiring.getDisk("eu-2").listFiles()).contains(firstSegment);
        assertThat(expiring.getDisk("eu-1").listFiles()).doesNotContain(firstSegment);
    }
}
