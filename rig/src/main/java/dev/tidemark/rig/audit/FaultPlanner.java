package dev.tidemark.rig.audit;

import dev.tidemark.core.config.Role;
import dev.tidemark.rig.audit.Fault.Kind;
import dev.tidemark.rig.local.Endpoints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Draws episodes of one or two faults from a seed, and derives what they excuse. Not thread-safe. */
final class FaultPlanner {
    private static final Duration MIN_DURATION = Duration.ofSeconds(2);
    private static final Duration LONG_PAUSE_DURATION = Duration.ofSeconds(65);

    /** The second fault may start this long after the first has ended, which is during the recovery from it. */
    private static final int RECOVERY_OVERLAP_MILLIS = 2_500;

    /** {@code secondDelay} is from the start of the first fault. */
    record Plan(List<Fault> faults, Duration secondDelay) {}

    private final Endpoints endpoints;
    private final List<String> regions;
    private final List<Kind> kinds;
    private final long maxDurationMillis;
    private final Random random;

    /** Every kind is drawn once before any is drawn again, so a short audit covers many. */
    private final List<Kind> remainingKinds = new ArrayList<>();

    FaultPlanner(Endpoints endpoints, List<Kind> kinds, Duration maxDuration, long seed) {
        this.endpoints = endpoints;
        this.kinds = kinds;
        regions = List.copyOf(endpoints.regions().keySet());
        maxDurationMillis = Math.max(MIN_DURATION.toMillis(), maxDuration.toMillis());
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    Plan createPlan(String leader) {
        Fault first = createFault(chooseItem(regions), leader);
        Duration delay = Duration.ofMillis(random.nextLong(first.duration().toMillis() + RECOVERY_OVERLAP_MILLIS));
        if (random.nextInt(3) != 0) {
            Fault second = createFault(random.nextBoolean() ? first.region() : chooseItem(regions), leader);
            if (!second.conflictsWith(first)) {
                return new Plan(List.of(first, second), delay);
            }
            remainingKinds.add(second.kind());
        }
        return new Plan(List.of(first), Duration.ZERO);
    }

    private Fault createFault(String region, String leader) {
        if (remainingKinds.isEmpty()) {
            remainingKinds.addAll(kinds);
            Collections.shuffle(remainingKinds, random);
        }
        Kind kind = remainingKinds.removeLast();
        Duration duration = kind == Kind.LONG_PAUSE
                ? LONG_PAUSE_DURATION
                : Duration.ofMillis(random.nextLong(MIN_DURATION.toMillis(), maxDurationMillis + 1));
        long seed = random.nextLong();
        List<String> regionNodes = listNodes(region);
        if (kind.killsRegion()) {
            return new Fault(kind, region, regionNodes, "", duration, seed);
        }
        if (kind.cutsLinks()) {
            boolean oneLink = random.nextBoolean() && !region.equals(endpoints.home());
            return new Fault(kind, region, List.of(), oneLink ? endpoints.home() : "", duration, seed);
        }
        String drawnNode = chooseItem(regionNodes);
        String node = random.nextInt(4) == 0 && !leader.isEmpty() ? leader : drawnNode;
        return new Fault(kind, endpoints.getNode(node).region(), List.of(node), "", duration, seed);
    }

    /** Returns the regions that lose two nodes of a role that reads need. */
    List<String> listUnavailableRegions(List<Fault> faults) {
        return regions.stream()
                .filter(region -> Arrays.stream(Role.values())
                        .anyMatch(role -> role != Role.LOG && countStoppedNodes(faults, region, role) > 1))
                .toList();
    }

    /** Returns the regions without a path of working links and relays to a home that has a majority. */
    List<String> listDisconnectedRegions(List<Fault> faults) {
        List<String> reached = new ArrayList<>();
        if (countStoppedNodes(faults, endpoints.home(), Role.LOG) <= 1) {
            reached.add(endpoints.home());
        }
        for (int i = 0; i < reached.size(); i++) {
            String source = reached.get(i);
            if (i == 0 || countStoppedNodes(faults, source, Role.RELAY) <= 1) {
                regions.stream()
                        .filter(region -> !reached.contains(region))
                        .filter(region -> faults.stream().noneMatch(fault -> fault.cutsLink(source, region)))
                        .forEach(reached::add);
            }
        }
        return regions.stream().filter(region -> !reached.contains(region)).toList();
    }

    /** The gateways of a region are listed in the order of its nodes. */
    List<String> listStoppedGateways(List<Fault> faults) {
        List<String> urls = new ArrayList<>();
        for (Fault fault : faults) {
            List<String> gatewayNodes = listNodes(fault.region()).stream()
                    .filter(node -> endpoints.getNode(node).roles().contains(Role.GATEWAY))
                    .toList();
            fault.nodes().stream()
                    .filter(gatewayNodes::contains)
                    .map(node -> endpoints.getRegion(fault.region()).gateways().get(gatewayNodes.indexOf(node)))
                    .forEach(url -> urls.add(url.toString()));
        }
        return urls;
    }

    private long countStoppedNodes(List<Fault> faults, String region, Role role) {
        return faults.stream()
                .flatMap(fault -> fault.nodes().stream())
                .map(endpoints::getNode)
                .filter(node -> node.region().equals(region) && node.roles().contains(role))
                .count();
    }

    private List<String> listNodes(String region) {
        return endpoints.nodes().keySet().stream()
                .filter(node -> endpoints.getNode(node).region().equals(region))
                .toList();
    }

    private <T> T chooseItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
