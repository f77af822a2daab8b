package dev.tidemark.rig.simulation;

import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.settings.HomeSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The cluster and the fault mix that one seed selects. Each seed enables only some kinds of fault, so that rare
 * combinations of a few kinds are explored in depth.
 */
record Scenario(Topology topology, Settings settings, List<FaultKind> faultKinds) {
    /** From this seed on, regions other than home have log nodes. */
    static final long FIRST_LOG_REGIONS_SEED = 1_000_000_001;

    /** From this seed on, nodes have zones, and are replaced so soon that most faults begin a replacement. The log nodes are at home. */
    static final long FIRST_ZONES_SEED = 2_000_000_001;

    /** One seed in this many has the tick rate of a loaded cluster, which multiplies its events. */
    private static final int FAST_TICK_SEED_PERIOD = 32;

    private static final List<String> REGIONS = List.of("home", "eu", "ap");
    private static final int NODES_PER_ROLE = 3;

    static Scenario createFromSeed(long seed) {
        RandomGenerator random = new SplittableRandom(seed).split();
        boolean hasLogRegions = seed >= FIRST_LOG_REGIONS_SEED && seed < FIRST_ZONES_SEED;
        List<NodeSpec> nodes = new ArrayList<>();
        for (String region : REGIONS.subList(0, random.nextInt(4) == 0 || hasLogRegions ? 3 : 2)) {
            addRegion(nodes, region, random.nextInt(3) == 0);
        }
        addSpareNodes(nodes, random);
        Map<String, String> settings = new TreeMap<>();
        settings.put("timer_scale", selectElement(random, List.of("1", "2", "2", "2", "3")));
        String tickInterval = selectElement(random, List.of("100ms", "250ms"));
        settings.put("tick_interval", seed % FAST_TICK_SEED_PERIOD == 0 ? "20ms" : tickInterval);
        settings.put("log.first_seq_no", selectElement(random, List.of("1", "2147483500")));
        settings.put("channel.retention_time", selectElement(random, List.of("500ms", "1s", "3s", "6h")));
        settings.put("index.commit_interval", selectElement(random, List.of("300ms", "1s", "5s")));
        settings.put("index.scrub_interval", "2s");
        settings.put("rebuild.partition_documents", "8");
        settings.put("backfill.chunk_bytes", selectElement(random, List.of("100b", "300b", "512kb")));
        settings.put("backfill.window_chunks", selectElement(random, List.of("2", "8", "96")));
        settings.put("backfill.max_rate", selectElement(random, List.of("0", "0", "40kbit")));
        List<FaultKind> faultKinds = new ArrayList<>();
        double enabledRatio = random.nextDouble(0.15, 0.8);
        while (faultKinds.size() < 2) {
            for (FaultKind kind : FaultKind.values()) {
                if (kind != FaultKind.HOME_MOVE && random.nextDouble() < enabledRatio) {
                    faultKinds.add(kind);
                }
            }
        }
        Topology topology = new Topology(REGIONS.getFirst(), nodes);
        if (seed >= FIRST_ZONES_SEED) {
            topology = assignZones(topology, random);
            settings.put(HomeSettings.REPLACE_AFTER.key(), selectElement(random, List.of("1s", "1s", "3s")));
        } else if (hasLogRegions) {
            boolean movesWholeLog = random.nextInt(4) == 0;
            topology = movesWholeLog ? addSpareLogNodes(topology) : spreadLogNodes(topology);
            if (movesWholeLog || random.nextBoolean()) {
                faultKinds.addAll(List.of(FaultKind.HOME_MOVE, FaultKind.HOME_MOVE));
            }
        }
        return new Scenario(topology, new Settings(settings), faultKinds);
    }

    /** A node's zone is the number in its name, except that a spare node and one other node in eight get any zone. */
    private static Topology assignZones(Topology topology, RandomGenerator random) {
        return topology.withNodes(topology.nodes().stream()
                .map(node -> node.withZone(
                        node.name().contains("spare") || random.nextInt(8) == 0
                                ? Integer.toString(1 + random.nextInt(NODES_PER_ROLE))
                                : node.name().replaceAll("\\D", "")))
                .toList());
    }

    boolean hasZones() {
        return topology.nodes().getFirst().zone() != null;
    }

    /** Places the log nodes 2+2+1, apart from those that {@link #addSpareNodes} has added. */
    private static Topology spreadLogNodes(Topology topology) {
        return toggleLogRole(topology, List.of("home-3", "eu-1", "eu-2", "ap-1"));
    }

    private static Topology addSpareLogNodes(Topology topology) {
        List<String> names = List.of("eu-1", "eu-2", "eu-3");
        return toggleLogRole(topology, names).withLogMembership(new LogMembership(names, null));
    }

    private static Topology toggleLogRole(Topology topology, List<String> names) {
        return topology.withNodes(topology.nodes().stream()
                .map(node -> {
                    List<Role> roles = Stream.of(Role.values())
                            .filter(role -> node.hasRole(role) != (role == Role.LOG && names.contains(node.name())))
                            .toList();
                    return new NodeSpec(node.name(), node.region(), roles, "", 0, 0, 0, Map.of());
                })
                .toList());
    }

    static <T> T selectElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    @Override
    public String toString() {
        return topology.nodes().stream().map(NodeSpec::name).toList() + " " + settings.values() + " " + faultKinds;
    }

    /** Returns the region that has spare relays. */
    Optional<String> findSpareRegion() {
        return topology.listRegions().stream()
                .filter(region -> topology.listNodes(region, Role.RELAY).size() > NODES_PER_ROLE)
                .findFirst();
    }

    /** Adds up to two nodes to one region. They are leaf relays, or have every role. */
    private static void addSpareNodes(List<NodeSpec> nodes, RandomGenerator random) {
        String region = REGIONS.get(random.nextInt(3) == 0 ? 0 : 1);
        List<Role> roles = region.equals(REGIONS.getFirst())
                ? List.of(Role.values())
                : selectElement(random, List.of(List.of(Role.RELAY), List.of(Role.RELAY, Role.INDEX, Role.GATEWAY)));
        int count = selectElement(random, List.of(0, 0, 1, 1, 2));
        for (int number = 1; number <= count; number++) {
            nodes.add(new NodeSpec(region + "-spare-" + number, region, roles, "", 0, 0, 0, Map.of()));
        }
    }

    /** With {@code separateRoles}, the index nodes and gateways fail independently of the relays. */
    private static void addRegion(List<NodeSpec> nodes, String region, boolean separateRoles) {
        for (int number = 1; number <= NODES_PER_ROLE; number++) {
            List<Role> roles = new ArrayList<>(
                    region.equals(REGIONS.getFirst()) ? List.of(Role.LOG, Role.RELAY) : List.of(Role.RELAY));
            List<Role> readRoles = number == 1 ? List.of(Role.INDEX) : List.of(Role.INDEX, Role.GATEWAY);
            if (separateRoles) {
                nodes.add(new NodeSpec(region + "-index-" + number, region, readRoles, "", 0, 0, 0, Map.of()));
            } else {
                roles.addAll(readRoles);
            }
            nodes.add(new NodeSpec(region + "-" + number, region, roles, "", 0, 0, 0, Map.of()));
        }
    }
}
