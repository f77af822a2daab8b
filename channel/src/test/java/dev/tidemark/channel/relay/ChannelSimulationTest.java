package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.CheckedShard;
import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.core.config.Settings;
import dev.tidemark.simulator.FaultyDisk;
import dev.tidemark.simulator.SimulatedNetwork.MessageFaults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random faults under load, while every shard checks its stream; then stops them and demands convergence. */
class ChannelSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 12);
    private static final String[] REGIONS = {"eu", "asia"};

    static LongStream listSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void deliversEveryRecordOnceAndInOrder(long seed) {
        boolean shortRetention = seed % 2 == 0;
        Map<String, String> settings = Map.of("channel.retention_bytes", shortRetention ? "64kb" : "4mb");
        SimulatedChannel channel = new SimulatedChannel(seed, settings, 4, REGIONS).startNodes();
        channel.network.setMessageFaults(new MessageFaults(0.1, 0.1, 0.01));
        List<CheckedShard> shards = Stream.of(REGIONS)
                .flatMap(region -> IntStream.range(0, 3).mapToObj(i -> channel.subscribeShard(region, i, 3)))
                .toList();
        RandomGenerator random = channel.simulation.getRandom();
        Map<String, Runnable> repairs = new TreeMap<>();
        for (int step = 0; step < 25; step++) {
            List<String> nodes = channel.listServerNodes();
            String node = nodes.get(random.nextInt(nodes.size()));
            if (repairs.size() >= 4 || repairs.containsKey(node)) {
                String repaired = List.copyOf(repairs.keySet()).get(random.nextInt(repairs.size()));
                repairs.remove(repaired).run();
            } else {
                repairs.put(node, injectFault(channel, node, shortRetention));
            }
            if (random.nextInt(5) == 0) {
                channel.commitBatch(channel.getHistory().addCatalog(Settings.DEFAULTS));
            }
            channel.runWrites(Duration.ofMillis(100L * random.nextInt(1, 20)));
        }
        repairs.values().forEach(Runnable::run);
        channel.runWrites(Duration.ofSeconds(1));

        List<String> relays = channel.listServerNodes().stream()
                .filter(node -> !node.startsWith("home"))
                .toList();
        long headSeqNo = channel.getHistory().getHeadSeqNo();
        channel.waitUntil(
                () -> shards.stream().allMatch(CheckedShard::isCurrent)
                        && relays.stream().allMatch(relay -> channel.getSyncedSeqNo(relay) == headSeqNo),
                Duration.ofSeconds(15));
        channel.network.setMessageFaults(MessageFaults.NONE);
        channel.runWrites(Duration.ofSeconds(3));
        for (String region : REGIONS) {
            List<String> voters = List.of(region + "-1", region + "-2", region + "-3");
            List<String> wanRelays = voters.stream()
                    .filter(relay -> "home-1".equals(channel.getLink(relay).parentNode()))
                    .toList();
            assertThat(wanRelays).as("WAN relays of %s", region).hasSize(1);
            assertThat(voters.stream()
                            .filter(relay -> !wanRelays.contains(relay))
                            .map(relay -> channel.getLink(relay).parentNode()))
                    .containsExactly(wanRelays.getFirst(), wanRelays.getFirst());
        }
        assertThat(relays).noneMatch(relay -> channel.getLink(relay).historyMismatch());
    }

    /** Returns the action that ends the fault. */
    private static Runnable injectFault(SimulatedChannel channel, String node, boolean shortRetention) {
        RandomGenerator random = channel.simulation.getRandom();
        switch (random.nextInt(shortRetention ? 7 : 6)) {
            case 0 -> {
                channel.network.getProcess(node).pause();
                return channel.network.getProcess(node)::resume;
            }
            case 1 -> {
                channel.getDisk(node).setFull(true);
                return () -> channel.getDisk(node).setFull(false);
            }
            case 2 -> {
                channel.cutLinks(REGIONS[random.nextInt(REGIONS.length)], "home");
                return channel::healLinks;
            }
            case 3 -> {
                channel.killNode(node);
                channel.wipeDisk(node);
            }
            case 4 -> {
                channel.killNode(node);
                corruptFile(channel.getDisk(node), random);
            }
            case 5 -> channel.killNode(node);
            default -> {
                channel.cutLinks("eu", "home", "asia");
                return channel::healLinks;
            }
        }
        return () -> channel.startNode(node);
    }

    private static void corruptFile(FaultyDisk disk, RandomGenerator random) {
        List<String> files = disk.listFiles();
        if (!files.isEmpty()) {
            String name = files.get(random.nextInt(files.size()));
            disk.getDelegate()
                    .corruptByte(name, random.nextInt((int) disk.openFile(name).getSize()));
        }
    }
}
