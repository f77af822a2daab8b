package dev.tidemark.rig.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidemark.core.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
    private static final ListingGenerator LISTINGS = new ListingGenerator(7, 1_000_000);

    @Test
    void samplesZipfProbabilities() {
        int size = 1000;
        int sampleCount = 4_000_000;
        ZipfSampler sampler = new ZipfSampler(size, 0.9);
        SplittableRandom random = new SplittableRandom(1);
        int[] counts = new int[size];
        for (int index = 0; index < sampleCount; index++) {
            counts[sampler.sampleRank(random)]++;
        }
        double sum = IntStream.rangeClosed(1, size)
                .mapToDouble(rank -> Math.pow(rank, -0.9))
                .sum();
        for (int rank = 0; rank < size; rank++) {
            double expected = sampleCount * Math.pow(rank + 1, -0.9) / sum;
            assertThat((double) counts[rank]).isCloseTo(expected, within(5 * Math.sqrt(expected)));
        }
    }

    @Test
    void samplesZipfProbabilitiesBeyondTheTable() {
        int rankCount = 8 * ZipfSampler.MAX_TABLE_SIZE;
        int sampleCount = 2_000_000;
        ZipfSampler sampler = new ZipfSampler(rankCount, 0.9);
        SplittableRandom random = new SplittableRandom(1);
        int[] counts = new int[16];
        double[] weights = new double[counts.length];
        for (int index = 0; index < sampleCount; index++) {
            counts[sampler.sampleRank(random) / (rankCount / counts.length)]++;
        }
        for (int rank = 0; rank < rankCount; rank++) {
            weights[rank / (rankCount / counts.length)] += Math.pow(rank + 1, -0.9);
        }
        for (int bucket = 0; bucket < counts.length; bucket++) {
            double expected =
                    sampleCount * weights[bucket] / Arrays.stream(weights).sum();
            assertThat((double) counts[bucket]).isCloseTo(expected, within(5 * Math.sqrt(expected)));
        }
    }

    @Test
    void ranksTheLiveSlotsInAscendingOrder() {
        SlotRanking ranking = new SlotRanking(10, new int[] {0, 3, 4, 7, 9});
        ranking.setSlot(1, 10);

        assertThat(IntStream.range(0, ranking.getRankCount()).map(ranking::getSlot))
                .containsExactly(1, 10, 5, 6, 8);
        assertThat(ranking.copyInitialRanking().getSlot(1)).isEqualTo(2);
    }

    @Test
    void generatesReproducibleListingsOfAbout900Bytes() {
        assertThat(new ListingGenerator(7, 1_000_000).createListing(5, 3))
                .isEqualTo(LISTINGS.createListing(5, 3))
                .isNotEqualTo(LISTINGS.createListing(5, 4))
                .isNotEqualTo(new ListingGenerator(8, 1_000_000).createListing(5, 3));
        assertThat(LISTINGS.createLoadedTitle(5))
                .isEqualTo(LISTINGS.createListing(5, 0).title());
        double meanBytes = IntStream.range(0, 5000)
                .map(id -> Json.MAPPER.writeValueAsBytes(LISTINGS.createListing(id, 0)).length)
                .average()
                .orElseThrow();
        assertThat(meanBytes).isCloseTo(900, withinPercentage(3));
    }

    @Test
    void writesFollowTheMixAndTouchOnlyLiveListings() {
        WriteEncoder encoder = new WriteEncoder(LISTINGS, new ListingIndex("listings"), Partition.ALL);
        WriteGenerator generator =
                new WriteGenerator(encoder, new SlotRanking(1000, new int[0]), 1, 30_000, new SplittableRandom(1));
        List<WriteBatch> batches =
                Stream.generate(generator::createBatch).limit(20_000).toList();
        List<Write> writes =
                batches.stream().flatMap(batch -> batch.writes().stream()).toList();
        BitSet liveSlots = new BitSet();
        liveSlots.set(0, 1000);
        for (Write write : writes) {
            assertThat(liveSlots.get(write.slot())).isEqualTo(write.kind() != Write.Kind.CREATE);
            liveSlots.set(write.slot(), write.kind() != Write.Kind.DELETE);
        }
        assertThat(Stream.of(Write.Kind.values())
                        .map(kind -> Math.round(100.0
                                * writes.stream()
                                        .filter(write -> write.kind() == kind)
                                        .count()
                                / writes.size())))
                .containsExactly(15L, 20L, 50L, 15L);
        assertThat(batches.stream().filter(batch -> !batch.bulk()).count())
                .isCloseTo(writes.size() / 10L, withinPercentage(8));
        assertThat(generator.getRequestsPerSecond()).isCloseTo(3270, within(0.01));
    }

    @ParameterizedTest
    @EnumSource
    void searchesFollowTheMixAndOnlyThePoolRepeats(SearchQuery.Workload workload) {
        SearchGenerator generator = new SearchGenerator(LISTINGS);
        SplittableRandom random = new SplittableRandom(1);
        List<SearchQuery> queries = Stream.generate(
                        () -> generator.createQuery(SearchMix.createForWorkload(workload, false), random))
                .limit(100_000)
                .toList();
        for (SearchQuery.Kind kind : workload.listKinds()) {
            assertThat(queries.stream().filter(query -> query.kind() == kind).count())
                    .isCloseTo(kind.percent * 1000L, withinPercentage(5));
        }
        List<String> unique = queries.stream()
                .filter(query -> !query.repeated())
                .map(SearchQuery::toJson)
                .toList();
        assertThat(unique).hasSizeBetween(49_000, 51_000).doesNotHaveDuplicates();
        assertThat(queries.stream()
                        .filter(SearchQuery::repeated)
                        .map(SearchQuery::toJson)
                        .distinct()
                        .count())
                .isLessThan(25_000);
    }

    @Test
    void keepsScheduledTimesWhenTheSenderIsLate() {
        long startNanos = System.nanoTime() - Duration.ofSeconds(10).toNanos();
        List<Long> offsets = new ArrayList<>();
        OpenLoop.createPeriodic(startNanos, Duration.ofNanos(10))
                .run(
                        Duration.ofNanos(35),
                        () -> "",
                        (request, scheduledNanos) -> offsets.add(scheduledNanos - startNanos));
        assertThat(offsets).containsExactly(10L, 20L, 30L);
    }
}
