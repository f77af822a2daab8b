package dev.tidemark.rig.bench;

import static dev.tidemark.rig.bench.BenchOptions.checkOption;

import dev.tidemark.rig.bench.BenchOptions.ProcessRole;
import dev.tidemark.rig.workload.Partition;
import dev.tidemark.rig.workload.SearchGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * This process's share of a run.
 *
 * @param partition the ids that it writes, or null
 * @param searchRates the searches per second that it sends, by region
 * @param searchedRegions the regions that any process searches
 * @param probedRegions the regions whose watermark it polls and whose final state it compares
 */
record Assignment(
        @Nullable Partition partition,
        Map<String, Double> searchRates,
        List<String> searchedRegions,
        List<String> probedRegions,
        long trafficSeed) {
    record Offer(
            boolean writes, List<String> searches, List<String> probes, Map<String, String> flags, long trafficSeed) {}

    /** Every process computes the same division from the same offers. */
    static Assignment negotiateAssignment(BenchOptions options, Targets targets, ProcessGroup group)
            throws IOException {
        List<String> searchedRegions = options.searchRegions.isEmpty()
                ? targets.getRegions()
                : options.searchRegions.stream()
                        .map(targets::resolveRegion)
                        .distinct()
                        .toList();
        List<Offer> offers = group.exchangeValues(createOffer(options, targets), Offer.class);
        for (Offer offer : offers) {
            options.getSharedFlags()
                    .forEach((flag, value) -> checkOption(
                            value.equals(offer.flags().get(flag)), "--" + flag + " differs between processes"));
        }
        int self = options.processIndex;
        List<Integer> writers = findProcesses(offers, Offer::writes, "write in " + targets.home());
        List<String> probedRegions = new ArrayList<>();
        for (String region : targets.getRegions()) {
            if (findProcesses(offers, offer -> offer.probes().contains(region), "probe in " + region)
                            .getFirst()
                    == self) {
                probedRegions.add(region);
            }
        }
        Map<String, Double> searchRates = new LinkedHashMap<>();
        double totalShare = searchedRegions.stream()
                .mapToDouble(region -> getShare(targets, region))
                .sum();
        for (String region : options.searchRate == 0 ? List.<String>of() : searchedRegions) {
            List<Integer> searchers =
                    findProcesses(offers, offer -> offer.searches().contains(region), "search in " + region);
            if (searchers.contains(self)) {
                searchRates.put(region, options.searchRate * getShare(targets, region) / totalShare / searchers.size());
            }
        }
        return new Assignment(
                writers.contains(self) ? new Partition(writers.indexOf(self), writers.size()) : null,
                searchRates,
                options.searchRate == 0 ? List.of() : searchedRegions,
                probedRegions,
                offers.getFirst().trafficSeed());
    }

    private static Offer createOffer(BenchOptions options, Targets targets) {
        List<String> regions = options.localRegion == null
                ? targets.getRegions()
                : List.of(targets.resolveRegion(options.localRegion));
        // Repeating an earlier run's seed against warm caches would repeat the searches that must never repeat.
        long defaultSeed = options.skipLoad ? ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE) : options.seed;
        return new Offer(
                options.hasRole(ProcessRole.WRITE) && regions.contains(targets.home()),
                options.hasRole(ProcessRole.SEARCH) ? regions : List.of(),
                options.hasRole(ProcessRole.PROBE) ? regions : List.of(),
                options.getSharedFlags(),
                options.trafficSeed == null ? defaultSeed : options.trafficSeed);
    }

    private static double getShare(Targets targets, String region) {
        return SearchGenerator.getRegionShare(
                region.equals(targets.home()), targets.getRegions().size());
    }

    private static List<Integer> findProcesses(List<Offer> offers, Predicate<Offer> predicate, String role) {
        List<Integer> indexes = IntStream.range(0, offers.size())
                .filter(index -> predicate.test(offers.get(index)))
                .boxed()
                .toList();
        checkOption(!indexes.isEmpty(), "no process has the role " + role + "; check --region and --roles");
        return indexes;
    }
}
