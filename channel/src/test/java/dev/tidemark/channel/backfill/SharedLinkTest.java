package dev.tidemark.channel.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.simulator.ShapedLink;
import dev.tidemark.simulator.ShapedLink.Queueing;
import dev.tidemark.simulator.SimulatedNetwork.MessageFaults;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The live stream and backfills on one link with a round trip of 250 ms, in virtual time. */
class SharedLinkTest {
    private static final int BATCHES_PER_SECOND = 200;

    private record Result(long medianLagMs, long maxLagMs, double bulkMegabits) {}

    private record SentTick(long seqNo, long nanoTime) {}

    private final SimulatedChannel channel =
            new SimulatedChannel(1, Map.of("channel.retention_bytes", "64mb"), 2, "eu");
    private final ShapedLink link = channel.shapeLink(200);
    private final Deque<SentTick> undeliveredTicks = new ArrayDeque<>();
    private final List<Long> lagsMs = new ArrayList<>();
    private final Random random = new Random(1);
    private final Map<Integer, byte[]> payloadsByKilobytes = new HashMap<>();
    private int liveMegabits = 70;
    private boolean bursty;
    private int maxJitterMs;
    private long bulkBytes;

    SharedLinkTest() {
        channel.startNodes();
        channel.simulation.addInvariant(() -> {
            while (!undeliveredTicks.isEmpty()
                    && undeliveredTicks.getFirst().seqNo() <= channel.getSyncedSeqNo("eu-2")) {
                long lagNanos = channel.simulation.getNanoTime()
                        - undeliveredTicks.removeFirst().nanoTime();
                lagsMs.add(Duration.ofNanos(lagNanos).toMillis());
            }
        });
    }

    @Test
    void usesTheSpareCapacityAndYieldsWhenTheLinkShrinks() {
        startBackfill();
        assertThat(runLiveStream("start", 16).maxLagMs()).isLessThan(350);
        Result steady = runLiveStream("200 Mbit/s", 15);
        assertThat(steady.bulkMegabits()).isGreaterThan(0.8 * 130);
        assertThat(steady.maxLagMs()).isLessThan(350);

        link.setCapacity(140);
        assertThat(runLiveStream("cut to 140", 4).maxLagMs()).isLessThan(600);
        assertThat(runLiveStream("140 Mbit/s", 8).bulkMegabits()).isGreaterThan(0.8 * 70);
    }

    @ParameterizedTest
    @CsvSource({"PER_HOST, 80, 0.75, 550", "SHALLOW, 80, 0.75, 550", "PER_HOST, 105, 0.6, 1000"})
    void usesTheSpareCapacityOfALinkThatDropsPackets(
            Queueing queueing, int megabits, double minSpareRatio, int maxLagMs) {
        link.setQueueing(queueing);
        liveMegabits = megabits;
        bursty = true;
        runLiveStream("no backfill", 3);
        startBackfill();
        assertThat(runLiveStream("start", 15).maxLagMs()).isLessThan(maxLagMs);
        Result steady = runLiveStream(queueing + " " + megabits, 20);
        assertThat(steady.bulkMegabits()).isGreaterThan(minSpareRatio * (200 - megabits));
        assertThat(steady.maxLagMs()).isLessThan(maxLagMs);

        liveMegabits = 10;
        runLiveStream("throttled", 2);
        liveMegabits = megabits;
        assertThat(runLiveStream("released", 3).maxLagMs()).isLessThan(maxLagMs);
    }

    @Test
    void replaysWithoutOverflowingAShallowQueue() {
        link.setQueueing(Queueing.PER_HOST);
        channel.cutLinks("eu", "home");
        runLiveStream("cut", 5);
        channel.healLinks();
        runLiveStream("replay", 6);
        assertThat(link.pollDroppedBytes()).isLessThan(5_000_000);
        assertThat(runLiveStream("after replay", 1).maxLagMs()).isLessThan(300);
    }

    /** The link has no congestion window, so {@code reducedMegabits} represents TCP's slow start or loss recovery. */
    @ParameterizedTest
    @CsvSource({"0, 40", "1, 30"})
    void catchesUpAsSoonAsANewParentsThroughputRecovers(int delaySeconds, int reducedMegabits) {
        liveMegabits = 82;
        bursty = true;
        channel.network.setMessageFaults(new MessageFaults(0.1, 0.1, 0));
        startBackfill();
        runLiveStream("start", 5);
        channel.killNode(channel.getLink("eu-1").parentNode());
        runLiveStream("new parent", delaySeconds);
        link.setCapacity(reducedMegabits);
        runLiveStream("reduced", 2);
        link.setCapacity(200);

        assertThat(runLiveStream("recovered", 4).maxLagMs()).isLessThan(2_000);
        assertThat(runLiveStream("current", 1).maxLagMs()).isLessThan(350);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 80})
    void catchesUpBesideABackfillAfterALongSlowdown(int jitterMs) {
        liveMegabits = 82;
        bursty = true;
        startBackfill();
        runLiveStream("start", 5);
        maxJitterMs = jitterMs;
        link.setCapacity(75);
        runLiveStream("slowdown", 6);
        link.setCapacity(200);

        assertThat(runLiveStream("recovered", 8).maxLagMs()).isLessThan(3_000);
        assertThat(runLiveStream("current", 1).maxLagMs()).isLessThan(700);
    }

    @Test
    void keepsAParentWithABacklogWhoseStatusesAreDelayed() {
        runLiveStream("start", 1);
        link.setCapacity(20);
        runLiveStream("slowdown", 3);
        link.setCapacity(100);
        runLiveStream("backlog", 1);
        String parent = channel.getLink("eu-1").parentNode();
        link.stallControlLane(parent, "eu-1", Duration.ofMillis(800));
        channel.simulation.addInvariant(
                () -> assertThat(channel.getLink("eu-1").parentNode()).isEqualTo(parent));
        runLiveStream("stall", 2);
    }

    /** The parent is silent just long enough to be replaced, and then stays ahead of its successor. */
    @Test
    void receivesOneStreamWhenAReplacedParentResumes() {
        link.setQueueing(Queueing.PER_HOST);
        liveMegabits = 112;
        runLiveStream("start", 5);
        channel.network.getProcess("home-1").pause();
        link.stallControlLane("home-1", "eu-1", Duration.ofMillis(800));
        channel.simulation.schedule(Duration.ofMillis(400).toNanos(), channel.network.getProcess("home-1")::resume);

        assertThat(runLiveStream("pause", 5).maxLagMs()).isLessThan(1_300);
        assertThat(link.pollDroppedBytes()).isLessThan(10_000_000);
        assertThat(channel.getLink("eu-1").parentNode()).isEqualTo("home-2");
    }

    @Test
    void keepsDeliveringOnALinkThatIsFarSlowerThanTheLog() {
        liveMegabits = 10;
        runLiveStream("start", 5);
        link.setCapacity(2.5);

        assertThat(runLiveStream("2.5 Mbit/s", 20).maxLagMs()).isLessThan(16_500);
        assertThat(link.pollMaxQueueMillis()).isLessThan(5_000);
    }

    @Test
    void absorbsTheWritesThatAPausedGatewayHasHeld() {
        link.setQueueing(Queueing.PER_HOST);
        runLiveStream("start", 5);
        liveMegabits = 210;
        runLiveStream("burst", 3);
        liveMegabits = 70;

        assertThat(runLiveStream("after burst", 5).maxLagMs()).isLessThan(2_000);
    }

    @Test
    void returnsToTheLeaderOnlyOnceTheLogIsNotBusy() {
        runLiveStream("start", 2);
        channel.network.getProcess("home-1").pause();
        runLiveStream("pause", 2);
        channel.network.getProcess("home-1").resume();
        runLiveStream("resumed", 2);
        assertThat(channel.getLink("eu-1").parentNode()).isEqualTo("home-2");

        liveMegabits = 1;
        runLiveStream("low rate", 15);
        assertThat(channel.getLink("eu-1").parentNode()).isEqualTo("home-1");
    }

    /** The reduced capacity represents TCP's retransmission timeouts after the outage. */
    @Test
    void replaysAtFullSpeedAfterASlowFirstProbe() {
        channel.cutLinks("eu", "home");
        runLiveStream("cut", 4);
        link.setCapacity(0.7);
        channel.healLinks();
        runLiveStream("slow", 1);
        link.setCapacity(200);

        assertThat(runLiveStream("replay", 7).maxLagMs()).isLessThan(6_500);
        assertThat(runLiveStream("after replay", 1).maxLagMs()).isLessThan(300);
    }

    @Test
    void losesOneRoundTripToRandomLoss() {
        link.setQueueing(Queueing.PER_HOST);
        link.setLossRatio(0.001);
        startBackfill();
        runLiveStream("start", 15);
        Result result = runLiveStream("0.1% loss", 20);
        assertThat(result.medianLagMs()).isLessThan(500);
        assertThat(result.maxLagMs()).isLessThan(800);
    }

    @Test
    void keepsAParentWhoseStatusesAreDelayedByALoss() {
        runLiveStream("start", 1);
        link.stallControlLane("home-1", "eu-1", Duration.ofMillis(800));
        channel.simulation.addInvariant(
                () -> assertThat(channel.getLink("eu-1").parentNode()).isEqualTo("home-1"));
        runLiveStream("stall", 2);
    }

    @Test
    void keepsATenthOfASaturatedLink() {
        link.setCapacity(72);
        startBackfill();
        runLiveStream("start", 3);
        assertThat(runLiveStream("72 Mbit/s", 5).bulkMegabits()).isGreaterThan(0.09 * 72);
    }

    @Test
    void appliesPacingSettingsAtRunTime() {
        startBackfill();
        setPacing(Map.of("backfill.adaptive", "false", "backfill.max_rate", "50mbit"));
        runLiveStream("start", 2);
        assertThat(runLiveStream("fixed 50", 4).bulkMegabits()).isBetween(45.0, 55.0);

        setPacing(Map.of("backfill.adaptive", "false"));
        runLiveStream("start", 2);
        assertThat(runLiveStream("unpaced", 4).maxLagMs()).isGreaterThan(600);
    }

    @Test
    void keepsLagLowUnderMessageFaults() {
        channel.network.setMessageFaults(new MessageFaults(0.1, 0.1, 0.01));
        Result result = runLiveStream("faults", 20);
        assertThat(result.medianLagMs()).isLessThan(400);
        assertThat(result.maxLagMs()).isLessThan(1000);
    }

    @Test
    void replaysWithoutFloodingTheLink() {
        link.setCapacity(140);
        channel.cutLinks("eu", "home");
        runLiveStream("cut", 5);
        channel.healLinks();
        runLiveStream("replay", 7);
        assertThat(link.pollMaxQueueMillis()).isLessThan(350);
        assertThat(runLiveStream("after replay", 2).maxLagMs()).isLessThan(300);
    }

    private void setPacing(Map<String, String> values) {
        channel.commitBatch(channel.getHistory().addCatalog(new Settings(values)));
    }

    private void startBackfill() {
        RoleContext context = channel.network.startRole("eu-index", Role.INDEX, Settings.DEFAULTS);
        BackfillClient client = new BackfillClient(context);
        IntStream.range(0, 96).forEach(_ -> fetchRepeatedly(context, client));
    }

    private void fetchRepeatedly(RoleContext context, BackfillClient client) {
        client.fetchFromHome(new BackfillRequest(1, HashRange.ALL, 0, 0, 512 << 10))
                .whenComplete((chunk, _) -> {
                    bulkBytes += chunk == null ? 0 : chunk.payload().length;
                    context.loop().schedule(Duration.ofMillis(10), () -> fetchRepeatedly(context, client));
                });
    }

    /** Commits {@code liveMegabits} with a tick every 100 ms. A tick that is still undelivered counts with its present age. */
    private Result runLiveStream(String label, int seconds) {
        lagsMs.clear();
        bulkBytes = 0;
        for (int i = 1; i <= seconds * BATCHES_PER_SECOND; i++) {
            double phase = Math.abs(Math.sin(channel.simulation.getNanoTime() * 2e-9));
            link.setAddedDelay(Duration.ofMillis((long) (maxJitterMs * phase)));
            double sizeFactor = bursty ? random.nextExponential() : 1;
            int kilobytes = (int) Math.round(sizeFactor * liveMegabits * 1e3 / 8 / BATCHES_PER_SECOND);
            byte[] payload = payloadsByKilobytes.computeIfAbsent(
                    kilobytes,
                    _ -> Arrays.copyOf(RecordCodec.encodeRecords(List.of(), false), Math.max(1, kilobytes) * 1000));
            Batch batch = channel.getHistory().addOpaqueBatch(payload, i % (BATCHES_PER_SECOND / 10) == 0);
            channel.commitBatch(batch);
            if (batch.tick() != null) {
                undeliveredTicks.addLast(new SentTick(batch.lastSeqNo(), channel.simulation.getNanoTime()));
            }
            channel.simulation.runFor(Duration.ofSeconds(1).dividedBy(BATCHES_PER_SECOND));
        }
        long oldestNanos =
                channel.simulation.getNanoTime() - undeliveredTicks.getFirst().nanoTime();
        lagsMs.add(Duration.ofNanos(oldestNanos).toMillis());
        Collections.sort(lagsMs);
        Result result = new Result(lagsMs.get(lagsMs.size() / 2), lagsMs.getLast(), bulkBytes * 8 / 1e6 / seconds);
        System.out.println(label + ": " + result);
        return result;
    }
}
