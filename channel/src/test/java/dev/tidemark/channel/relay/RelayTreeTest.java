package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.CheckedShard;
import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.channel.TestHistory;
import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillClient;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.simulator.FaultyDisk;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RelayTreeTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Map<String, String> SHORT_RETENTION = Map.of("channel.retention_bytes", "128kb");
    private static final List<String> EU_RELAYS = List.of("eu-1", "eu-2", "eu-3");

    @Test
    void pullsOneWanCopyAndFeedsPeersAndLeafRelays() {
        SimulatedChannel channel = new SimulatedChannel(1, Map.of(), 4, "eu").startNodes();
        CheckedShard shard = channel.subscribeShard("eu", 1, 3);
        long peerWanBytes = channel.getLink("eu-2").liveWanBytes();
        channel.runWrites(Duration.ofSeconds(3));
        channel.waitUntil(() -> shard.isCurrent() && channel.isCurrent("eu-4"), SECOND);

        assertThat(channel.getLink("eu-1").parentNode()).isEqualTo("home-1");
        assertThat(channel.getLink("eu-2").parentNode()).isEqualTo("eu-1");
        assertThat(channel.getLink("eu-2").liveWanBytes()).isEqualTo(peerWanBytes);
        assertThat(channel.getLink("eu-4").parentNode()).isIn(EU_RELAYS);
        assertThat(channel.getLink("eu-4").parentRegion()).isEqualTo("home");
        assertThat(shard.getSeqNo()).isGreaterThan(1L << 31);
        assertThat(shard.getGapCount()).isZero();
    }

    @Test
    void pullsFromTheLeaderOnlyWithoutFollowersIfItPrefersThem() {
        SimulatedChannel channel =
                new SimulatedChannel(1, Map.of("channel.prefer_followers", "true"), 3, "eu").startNodes();
        for (String expectedParent : List.of("home-2", "home-3", "home-1")) {
            channel.runWrites(Duration.ofSeconds(2));
            channel.waitUntil(() -> channel.isCurrent("eu-3"), SECOND);
            assertThat(channel.getLink("eu-1").parentNode()).isEqualTo(expectedParent);
            channel.killNode(expectedParent);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"eu-1", "eu-2", "eu-3", "home-1"})
    void failsOverFromPausedNodeAndReturnsOnlyToTheLeader(String node) {
        SimulatedChannel channel = new SimulatedChannel(2, Map.of(), 3, "eu").startNodes();
        List<CheckedShard> shards = IntStream.range(0, 6)
                .mapToObj(i -> channel.subscribeShard("eu", i, 6))
                .toList();
        channel.runWrites(SECOND);
        channel.network.getProcess(node).pause();
        channel.runWrites(Duration.ofMillis(100));
        channel.waitUntil(() -> shards.stream().allMatch(CheckedShard::isCurrent), Duration.ofMillis(400));

        channel.runWrites(Duration.ofSeconds(6));
        channel.network.getProcess(node).resume();
        channel.runWrites(Duration.ofSeconds(3));
        assertThat(EU_RELAYS.stream().map(relay -> channel.getLink(relay).parentNode()))
                .containsExactlyElementsOf(
                        node.equals("eu-1") ? List.of("eu-2", "home-1", "eu-2") : List.of("home-1", "eu-1", "eu-1"));

        // The relay that has returned must also be able to take the WAN copy over.
        channel.network.getProcess(node.equals("eu-1") ? "eu-2" : "eu-1").pause();
        channel.runWrites(Duration.ofMillis(100));
        channel.waitUntil(() -> shards.stream().allMatch(CheckedShard::isCurrent), Duration.ofMillis(400));
    }

    @Test
    void keepsOneWanCopyWhenItsLogNodeFails() {
        SimulatedChannel channel = new SimulatedChannel(2, Map.of(), 3, "eu").startNodes();
        channel.network.getProcess("eu-1").pause();
        channel.runWrites(Duration.ofSeconds(6));
        channel.network.getProcess("eu-1").resume();
        channel.runWrites(Duration.ofSeconds(3));
        long wanBytes = channel.getLink("eu-1").liveWanBytes();

        channel.killNode("home-1");
        channel.runWrites(Duration.ofSeconds(2));

        assertThat(channel.getLink("eu-2").parentNode()).isEqualTo("home-2");
        assertThat(channel.getLink("eu-1").liveWanBytes()).isEqualTo(wanBytes);
    }

    @Test
    void homeLeavesALeaderWhoseFramesAreLate() {
        SimulatedChannel channel = new SimulatedChannel(2, Map.of(), 3, "home").startNodes();
        channel.setFrameDelay("home-1", Duration.ofMillis(2_900));
        for (int i = 0; i < 5; i++) {
            long seqNo = channel.getHistory().getHeadSeqNo();
            channel.runWrites(Duration.ofSeconds(2));
            assertThat(channel.getSyncedSeqNo("home-relay-2")).isGreaterThan(seqNo);
        }
    }

    @Test
    void shardsAvoidTheRelayThatPullsTheWanCopy() {
        SimulatedChannel channel = new SimulatedChannel(3, Map.of(), 3, "eu").startNodes();
        IntStream.range(0, 6).forEach(i -> channel.subscribeShard("eu", i, 6));
        channel.runWrites(Duration.ofSeconds(11));

        assertThat(EU_RELAYS).map(channel::countSubscriptions).containsExactly(2, 0, 6);
    }

    /** The log grows by 10 MB/s, and each read waits 60 ms for a CPU. */
    @Test
    void shardCatchesUpThroughARelayWhoseReadsAreDelayed() {
        SimulatedChannel channel = new SimulatedChannel(11, Map.of(), 1, "eu").startNodes();
        channel.setDiskLatency(Duration.ofMillis(60));
        CheckedShard shard = channel.subscribeShard("eu", 0, 1);
        for (int i = 0; i < 70; i++) {
            shard.setReleasing(i >= 45);
            channel.commitBatch(channel.getHistory().addDocuments(5, 105_000, true));
            channel.commitBatch(channel.getHistory().addDocuments(5, 105_000, true));
            channel.simulation.runFor(Duration.ofMillis(100));
        }
        channel.waitUntil(shard::isCurrent, Duration.ofMillis(300));
    }

    @Test
    void shardsUseLeafRelaysAndReturnToTheirOwnAfterItsRestart() {
        SimulatedChannel channel = new SimulatedChannel(3, Map.of(), 6, "eu").startNodes();
        List<CheckedShard> shards = IntStream.range(0, 6)
                .mapToObj(i -> channel.subscribeShard("eu", i % 2, 2))
                .toList();
        channel.runWrites(Duration.ofSeconds(11));
        assertThat(channel.countSubscriptions("eu-4")).isEqualTo(6);

        channel.killNode("eu-4");
        channel.runWrites(SECOND);
        assertThat(channel.countSubscriptions("eu-5") + channel.countSubscriptions("eu-6"))
                .isEqualTo(6);

        channel.startNode("eu-4");
        channel.runWrites(Duration.ofSeconds(4));
        assertThat(channel.countSubscriptions("eu-4")).isZero();
        channel.runWrites(Duration.ofSeconds(8));
        assertThat(channel.countSubscriptions("eu-4")).isEqualTo(6);
        channel.waitUntil(() -> shards.stream().allMatch(CheckedShard::isCurrent), Duration.ofMillis(100));
    }

    @Test
    void catchesUpFromItsPeersAfterLongPause() {
        SimulatedChannel channel = new SimulatedChannel(2, Map.of(), 3, "eu").startNodes();
        channel.network.getProcess("eu-1").pause();
        channel.runWrites(Duration.ofSeconds(30));
        channel.network.getProcess("eu-1").resume();
        channel.simulation.runFor(Duration.ofSeconds(3));

        assertThat(channel.isCurrent("eu-1")).isTrue();
        assertThat(channel.getLink("eu-1").parentNode()).isEqualTo("eu-2");
        assertThat(channel.getLink("eu-2").parentNode()).isEqualTo("home-1");
        // The frames that were sent before the subscription expired still arrive.
        assertThat(channel.getLink("eu-1").liveWanBytes())
                .isLessThan(channel.getLink("eu-2").liveWanBytes() / 4);
    }

    @Test
    void feedsThroughAnotherRegionWhileTheLeaderIsOutOfReach() {
        SimulatedChannel channel = new SimulatedChannel(3, Map.of(), 3, "eu", "asia").startNodes();
        channel.network.setPartition((from, to) -> from.startsWith("eu") && to.equals("home-1"));
        channel.runWrites(Duration.ofSeconds(2));
        assertThat(channel.getLink("eu-1").parentRegion()).isEqualTo("home");

        channel.runWrites(Duration.ofSeconds(3));
        assertThat(channel.getLink("eu-3").routeToHome()).containsExactly("asia-1");
    }

    @Test
    void feedsThroughAnotherRegionBeforeTheLeaderTimeoutIfItsOnlyLogNodeIsBehind() {
        SimulatedChannel channel = new SimulatedChannel(3, Map.of(), 3, "eu", "asia").startNodes();
        channel.stopCommits("home-3");
        channel.runWrites(SECOND);
        channel.network.setPartition((from, to) -> from.startsWith("eu") && to.matches("home-[12]"));
        channel.runWrites(Duration.ofSeconds(2));

        assertThat(channel.getLink("eu-3").routeToHome()).containsExactly("asia-1");
    }

    @Test
    void feedsThroughAnotherRegionWhileTheLinkToHomeIsCut() {
        SimulatedChannel channel = new SimulatedChannel(3, Map.of(), 3, "eu", "asia").startNodes();
        channel.cutLinks("eu", "home");
        channel.runWrites(Duration.ofMillis(200));
        channel.waitUntil(() -> channel.isCurrent("eu-3"), SECOND);
        channel.runWrites(SECOND);
        assertThat(channel.getLink("eu-3").routeToHome()).containsExactly("asia-1");
        assertThat(channel.getLink("eu-3").parentRegion()).isEqualTo("asia");

        channel.cutLinks("home", "eu", "asia");
        channel.runWrites(Duration.ofSeconds(3));
        assertThat(channel.getLink("eu-1").parentRegion()).isNull();
        assertThat(channel.getLink("asia-1").parentRegion()).isNull();

        channel.healLinks();
        channel.runWrites(Duration.ofSeconds(2));
        assertThat(channel.getLink("eu-3").routeToHome()).isEmpty();
        assertThat(channel.getLink("eu-3").parentRegion()).isEqualTo("home");
    }

    @Test
    void sendsBackfillsThroughTheWanRelayOfEachLink() {
        SimulatedChannel channel = new SimulatedChannel(13, Map.of(), 3, "eu", "asia").startNodes();
        BackfillClient client =
                new BackfillClient(channel.network.startRole("eu-index", Role.INDEX, Settings.DEFAULTS));
        BackfillRequest request = new BackfillRequest(1, HashRange.ALL, 0, 0, 1000);
        channel.cutLinks("eu", "home");
        channel.getDisk("eu-1").setFull(true);
        channel.runWrites(Duration.ofSeconds(3));
        CompletableFuture<BackfillChunk> routed = client.fetchFromHome(request);
        channel.simulation.runFor(SECOND);
        assertThat(routed).isCompleted();
        assertThat(List.of("eu-2", "asia-1"))
                .allMatch(relay ->
                        channel.getLink(relay).bulkWanBytes() == routed.join().payload().length);

        channel.cutLinks("eu", "home", "asia");
        CompletableFuture<BackfillChunk> failed = client.fetchFromHome(request);
        channel.waitUntil(failed::isDone, Duration.ofSeconds(2));
        assertThat(failed.exceptionNow())
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(503));
    }

    @Test
    void sendsBackfillsThroughAPeerWhileTheWanRelayIsUnreachable() {
        SimulatedChannel channel = new SimulatedChannel(14, Map.of(), 3, "eu").startNodes();
        BackfillClient client =
                new BackfillClient(channel.network.startRole("eu-index", Role.INDEX, Settings.DEFAULTS));
        BackfillRequest request = new BackfillRequest(1, HashRange.ALL, 0, 0, 1000);
        channel.network.setPartition((from, to) -> from.equals("eu-index") && to.equals("eu-1"));
        CompletableFuture<BackfillChunk> proxied = client.fetchFromHome(request);
        channel.simulation.runFor(SECOND);
        assertThat(proxied).isCompleted();
        assertThat(channel.getLink("eu-1").bulkWanBytes())
                .isEqualTo(proxied.join().payload().length);

        channel.network.getProcess("eu-1").pause();
        channel.waitUntil(client.fetchFromHome(request)::isDone, Duration.ofSeconds(2));
    }

    @Test
    void convergesOnTheLongestLogWhileCutOff() {
        SimulatedChannel channel = new SimulatedChannel(4, Map.of(), 3, "eu").startNodes();
        channel.killNode("eu-1");
        channel.killNode("eu-2");
        channel.runWrites(Duration.ofSeconds(2));
        channel.waitUntil(() -> channel.isCurrent("eu-3"), SECOND);
        channel.cutLinks("eu", "home");
        channel.wipeDisk("eu-2");
        channel.startNode("eu-1");
        channel.startNode("eu-2");
        long headSeqNo = channel.getHistory().getHeadSeqNo();
        channel.waitUntil(
                () -> EU_RELAYS.stream().allMatch(relay -> channel.getSyncedSeqNo(relay) == headSeqNo),
                Duration.ofSeconds(3));
    }

    @Test
    void fillsWipedRelayFromPeersBackToTheReplayFloor() {
        SimulatedChannel channel = new SimulatedChannel(5, SHORT_RETENTION, 3, "eu").startNodes();
        CheckedShard shard = channel.subscribeShard("eu", 0, 1);
        channel.runWrites(Duration.ofSeconds(5));
        channel.waitUntil(shard::isCurrent, SECOND);
        channel.setMinRetainedSeqNo(shard.getSeqNo());
        channel.network.getProcess("eu-index").pause();
        channel.runWrites(Duration.ofSeconds(12));
        channel.killNode("eu-1");
        channel.wipeDisk("eu-1");
        channel.startNode("eu-1");
        channel.runWrites(Duration.ofSeconds(3));
        assertThat(channel.getLink("eu-1").liveWanBytes()).isLessThan(100_000);

        channel.killNode("eu-2");
        channel.killNode("eu-3");
        channel.network.getProcess("eu-index").resume();
        channel.waitUntil(shard::isCurrent, Duration.ofSeconds(2));
        assertThat(shard.getGapCount()).isZero();
    }

    @Test
    void reportsOneGapAfterAnOutagePastRetention() {
        SimulatedChannel channel = new SimulatedChannel(6, SHORT_RETENTION, 3, "eu").startNodes();
        CheckedShard shard = channel.subscribeShard("eu", 0, 2);
        channel.runWrites(SECOND);
        channel.cutLinks("eu", "home");
        channel.commitBatch(channel.getHistory().addCatalog(Settings.DEFAULTS));
        channel.runWrites(Duration.ofSeconds(12));
        channel.healLinks();
        channel.runWrites(Duration.ofSeconds(6));
        channel.waitUntil(() -> shard.isCurrent() && EU_RELAYS.stream().allMatch(channel::isCurrent), SECOND);

        assertThat(shard.getGapCount()).isEqualTo(1);
        assertThat(EU_RELAYS).allMatch(relay -> channel.getLink(relay).gapCount() == 1);
    }

    @Test
    void reportsGapToShardWithNoRecordJustBeforeTheHole() {
        SimulatedChannel channel = new SimulatedChannel(12, SHORT_RETENTION, 3, "eu").startNodes();
        channel.setMinRetainedSeqNo(0);
        CheckedShard shard = channel.subscribeShard("eu", 0, 1_000_000);
        channel.commitBatch(channel.getHistory().addDocuments(1, 10, false));
        channel.waitUntil(() -> channel.isCurrent("eu-3"), SECOND);
        channel.cutLinks("eu", "home");
        channel.runWrites(Duration.ofSeconds(10));
        channel.healLinks();
        channel.waitUntil(shard::isCurrent, Duration.ofSeconds(6));
        assertThat(shard.getGapCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void waitsForRestartingRelayThatHoldsThePosition(int emptyRelayCount) {
        SimulatedChannel channel = new SimulatedChannel(7, SHORT_RETENTION, 3, "eu").startNodes();
        channel.setMinRetainedSeqNo(0);
        channel.runWrites(Duration.ofSeconds(10));
        EU_RELAYS.forEach(channel::killNode);
        for (String relay : List.of("eu-1", "eu-3").subList(0, emptyRelayCount)) {
            channel.wipeDisk(relay);
            channel.startNode(relay);
        }
        CheckedShard shard = channel.subscribeShard("eu", 0, 2);
        channel.simulation.runFor(Duration.ofSeconds(4));
        // A relay skips a gap only with a live peer.
        assertThat(channel.getLink("eu-1").gapCount()).isEqualTo(emptyRelayCount - 1);

        channel.startNode("eu-2");
        channel.runWrites(Duration.ofSeconds(4));
        channel.waitUntil(shard::isCurrent, SECOND);
        assertThat(shard.getGapCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, (1L << 31) - 500, 1L << 33})
    void refusesAnotherHistoryAlsoWhileIdle(long firstSeqNo) {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "eu").startNodes();
        CheckedShard shard = channel.subscribeShard("eu", 0, 1);
        channel.runWrites(SECOND);
        channel.waitUntil(() -> shard.isCurrent() && channel.isCurrent("eu-1"), SECOND);
        long seqNo = shard.getSeqNo();

        channel.replaceHistory(new TestHistory(channel.topology, 99, firstSeqNo));
        channel.waitUntil(() -> channel.getLink("eu-1").historyMismatch(), Duration.ofSeconds(2));
        channel.runWrites(Duration.ofSeconds(5));
        assertThat(EU_RELAYS).allMatch(relay -> channel.getLink(relay).receivedSeqNo() == seqNo);
        assertThat(channel.getLink("eu-2").parentRegion()).isNull();
    }

    @Test
    void emptyRelaysAtHomeWaitForTheLogNodesInsteadOfTakingAnotherRegionsHistory() {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "home", "eu").startNodes();
        List<String> homeRelays = channel.topology.listVotingRelays("home");
        List<String> logNodes = channel.topology.listLogNodes();
        channel.runWrites(SECOND);

        channel.network.setPartition((from, to) -> homeRelays.contains(from) && logNodes.contains(to));
        homeRelays.forEach(channel::killNode);
        homeRelays.forEach(channel::wipeDisk);
        homeRelays.forEach(channel::startNode);
        channel.runWrites(Duration.ofSeconds(7));
        channel.replaceHistory(new TestHistory(channel.topology, 99, 1));
        channel.healLinks();
        channel.runWrites(SECOND);

        channel.waitUntil(() -> homeRelays.stream().allMatch(channel::isCurrent), Duration.ofSeconds(3));
    }

    @Test
    void shardIgnoresLeafRelaysThatHaveAnotherHistoryThanTheVoters() {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 6, "eu").startNodes();
        channel.subscribeShard("eu", 0, 2);
        channel.runWrites(Duration.ofSeconds(5));
        EU_RELAYS.forEach(channel::killNode);
        EU_RELAYS.forEach(channel::wipeDisk);
        channel.replaceHistory(new TestHistory(channel.topology, 99, (1L << 31) - 500));
        EU_RELAYS.forEach(channel::startNode);
        channel.runWrites(SECOND);
        channel.waitUntil(() -> EU_RELAYS.stream().allMatch(channel::isCurrent), Duration.ofSeconds(5));
        channel.runWrites(SECOND);

        CheckedShard shard = channel.subscribeShard("eu", 1, 2);
        channel.waitUntil(shard::isCurrent, Duration.ofSeconds(15));
        assertThat(channel.getLink("eu-4").historyMismatch()).isTrue();
    }

    @Test
    void backfillLeavesARelayThatHasNoRouteToHome() {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "eu").startNodes();
        BackfillClient client =
                new BackfillClient(channel.network.startRole("eu-index", Role.INDEX, Settings.DEFAULTS));
        channel.network.setPartition((from, to) ->
                from.equals("eu-1") != to.equals("eu-1") && !from.equals("eu-index") && !to.equals("eu-index"));
        channel.runWrites(Duration.ofSeconds(5));
        BackfillRequest request = new BackfillRequest(1, HashRange.ALL, 0, 0, 1 << 10);

        var refusedChunk = client.fetchFromHome(request);
        channel.runWrites(SECOND);
        var retriedChunk = client.fetchFromHome(request);
        channel.runWrites(Duration.ofSeconds(2));

        assertThat(refusedChunk).isCompletedExceptionally();
        assertThat(retriedChunk).isCompleted();
    }

    @Test
    void passesAGapAtAReseedAndDetectsTheNextMismatch() {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "eu").startNodes();
        channel.runWrites(SECOND);
        // The new history has records directly after the relays' position.
        channel.replaceHistory(new TestHistory(channel.topology, 99, (1L << 31) - 500));
        channel.runWrites(Duration.ofSeconds(3));
        long oldSeqNo = channel.getLink("eu-1").receivedSeqNo();

        long reseedSeqNo = 1L << 40;
        channel.commitBatch(channel.getHistory().addReseed(reseedSeqNo));
        channel.waitUntil(
                () -> {
                    assertThat(EU_RELAYS)
                            .map(channel::getSyncedSeqNo)
                            .allMatch(seqNo -> seqNo <= oldSeqNo || seqNo > reseedSeqNo);
                    return EU_RELAYS.stream().allMatch(channel::isCurrent);
                },
                Duration.ofSeconds(10));
        channel.runWrites(SECOND);
        channel.waitUntil(() -> EU_RELAYS.stream().allMatch(channel::isCurrent), SECOND);
        assertThat(EU_RELAYS).map(channel::getLink).allMatch(link -> link.gapCount() == 1 && !link.historyMismatch());

        channel.replaceHistory(new TestHistory(channel.topology, 100, 1));
        channel.waitUntil(() -> channel.getLink("eu-1").needsReseed(), Duration.ofSeconds(2));
    }

    /** The region is partitioned from home during a re-seed, the next second of writes, and {@code reconnectSeconds}. */
    @ParameterizedTest
    @CsvSource({"0, false", "61, false", "61, true"})
    void keepsTheWritesAfterAReseed(int reconnectSeconds, boolean restartsHome) {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "eu").startNodes();
        channel.runWrites(SECOND);
        channel.replaceHistory(new TestHistory(channel.topology, 99, (1L << 31) - 500));
        channel.runWrites(Duration.ofSeconds(3));
        channel.cutLinks("eu", "home");
        long reseedSeqNo = 1L << 40;
        channel.commitBatch(channel.getHistory().addReseed(reseedSeqNo));
        channel.runWrites(SECOND);
        channel.simulation.runFor(Duration.ofSeconds(reconnectSeconds));
        if (restartsHome) {
            for (String node : channel.topology.listLogNodes()) {
                channel.killNode(node);
                channel.startNode(node);
            }
        }

        channel.healLinks();
        channel.runWrites(Duration.ofSeconds(5));
        channel.waitUntil(() -> EU_RELAYS.stream().allMatch(channel::isCurrent), Duration.ofSeconds(10));

        RoleContext exporter = channel.network.startRole("eu-index", Role.INDEX, Settings.DEFAULTS);
        List<String> relaysWithGap = new ArrayList<>();
        for (String relay : EU_RELAYS) {
            var scan = new DeleteScan(TestHistory.INDEX_ID, reseedSeqNo, true);
            var page = exporter.endpoint().call(new Address(relay, Role.RELAY), Lane.BULK, scan, SECOND);
            channel.waitUntil(page::isDone, SECOND);
            if (page.join().afterSeqNo() > reseedSeqNo + 1) {
                relaysWithGap.add(relay);
            }
        }
        assertThat(relaysWithGap).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"current", "down", "behind", "empty"})
    void laggingRelayDoesNotFollowAHomeThatConflictsWithItsRegion(String peerState) {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "eu").startNodes();
        channel.killNode("eu-1");
        if (peerState.equals("behind")) {
            channel.killNode("eu-2");
        }
        long backupSeqNo = channel.getHistory().getHeadSeqNo();
        channel.runWrites(Duration.ofSeconds(2));
        channel.waitUntil(() -> channel.isCurrent("eu-3"), Duration.ofSeconds(3));
        long oldSeqNo = channel.getHistory().getHeadSeqNo();
        TestHistory restored = new TestHistory(channel.topology, 8, (1L << 31) - 500);
        assertThat(restored.getHeadSeqNo()).isEqualTo(backupSeqNo);
        restored.addCatalog(Settings.DEFAULTS);
        channel.replaceHistory(restored);
        List<String> stoppedPeers = switch (peerState) {
            case "current" -> List.of();
            case "down" -> List.of("eu-2", "eu-3");
            default -> List.of("eu-2");
        };
        stoppedPeers.forEach(channel::killNode);
        if (peerState.equals("empty")) {
            channel.wipeDisk("eu-2");
        }

        channel.startNode("eu-1");
        channel.runWrites(Duration.ofSeconds(peerState.equals("down") ? 3 : 0));
        stoppedPeers.forEach(channel::startNode);
        channel.runWrites(Duration.ofSeconds(5));

        assertThat(EU_RELAYS).allMatch(relay -> channel.getLink(relay).receivedSeqNo() == oldSeqNo);
    }

    @Test
    void handsOverTheWanCopyWhileTheDiskIsFull() {
        SimulatedChannel channel = new SimulatedChannel(9, Map.of(), 3, "eu").startNodes();
        long syncedSeqNo = channel.getSyncedSeqNo("eu-1");
        channel.getDisk("eu-1").setFull(true);
        channel.runWrites(Duration.ofSeconds(2));
        assertThat(channel.getLink("eu-2").parentNode()).isEqualTo("home-1");
        assertThat(channel.getSyncedSeqNo("eu-1")).isEqualTo(syncedSeqNo);

        channel.getDisk("eu-1").setFull(false);
        channel.waitUntil(
                () -> channel.getSyncedSeqNo("eu-1") == channel.getHistory().getHeadSeqNo(), Duration.ofSeconds(2));
    }

    @Test
    void healsCorruptSegmentFromItsParent() {
        SimulatedChannel channel =
                new SimulatedChannel(10, Map.of("channel.retention_bytes", "512kb"), 1, "eu").startNodes();
        channel.runWrites(Duration.ofSeconds(8));
        channel.killNode("eu-1");
        FaultyDisk disk = channel.getDisk("eu-1");
        String segment = disk.listSegments().get(1);
        byte[] expectedBytes = disk.readFile(segment).orElseThrow();
        disk.getDelegate().corruptByte(segment, expectedBytes.length / 2);
        channel.startNode("eu-1");
        channel.simulation.runFor(SECOND);

        CheckedShard shard = channel.subscribeShard("eu", 0, 1);
        channel.waitUntil(shard::isCurrent, Duration.ofSeconds(5));
        assertThat(shard.getGapCount()).isZero();
        assertThat(disk.readFile(segment).orElseThrow()).isEqualTo(expectedBytes);
    }

    @Test
    void boundsSlowSubscriberWithoutDelayingOthers() {
        SimulatedChannel channel = new SimulatedChannel(11, Map.of(), 1, "eu").startNodes();
        CheckedShard slow = channel.subscribeShard("eu", 0, 1);
        CheckedShard fast = channel.subscribeShard("eu", 0, 4);
        slow.setReleasing(false);
        for (int i = 0; i < 50; i++) {
            channel.commitBatch(channel.getHistory().addDocuments(10, 100_000, true));
            channel.simulation.runFor(Duration.ofMillis(100));
        }
        channel.waitUntil(fast::isCurrent, SECOND);
        assertThat(slow.getUnreleasedBytes()).isBetween(15L << 20, 18L << 20);

        slow.setReleasing(true);
        channel.waitUntil(slow::isCurrent, Duration.ofSeconds(2));
    }
}
