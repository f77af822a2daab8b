package dev.tidemark.rig.workload;

import dev.tidemark.tools.client.RestRequest;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/** Bulks of scripts that add 1 to {@code views}. They choose listings by the popularity ranks of a {@link WriteGenerator}. */
public final class IncrementGenerator {
    public static final int BULK_SIZE = 100;
    private static final String SCRIPT =
            "{\"script\":{\"source\":\"ctx._source.views += params.count\",\"params\":{\"count\":1}}}\n";

    /** A request, and the slot of each of its items. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Bulk(int[] slots, RestRequest request) {}

    private final String path;
    private final Partition partition;

    /** A copy, because the {@link WriteGenerator} runs ahead of the requests that have been sent. */
    private final SlotRanking ranking;

    private final ZipfSampler rankSampler;
    private final SplittableRandom random;

    IncrementGenerator(
            ListingIndex index,
            Partition partition,
            SlotRanking ranking,
            ZipfSampler rankSampler,
            SplittableRandom random) {
        this.path = index.getPath("/_bulk");
        this.partition = partition;
        this.ranking = ranking;
        this.rankSampler = rankSampler;
        this.random = random;
    }

    /** Lets the listings that {@code sentBatch} creates replace the deleted ones. Thread-safe. */
    public void addCreatedListings(WriteBatch sentBatch) {
        sentBatch.createdSlotsByRank().forEach(ranking::setSlot);
    }

    /** Not thread-safe. */
    public Bulk createBulk() {
        int[] slots = new int[BULK_SIZE];
        StringBuilder lines = new StringBuilder(BULK_SIZE * 128);
        for (int index = 0; index < BULK_SIZE; index++) {
            slots[index] = ranking.getSlot(rankSampler.sampleRank(random));
            lines.append("{\"update\":{\"_id\":\"")
                    .append(partition.toId(slots[index]))
                    .append("\"}}\n")
                    .append(SCRIPT);
        }
        return new Bulk(slots, RestRequest.createBulk(path, lines.toString().getBytes(StandardCharsets.UTF_8)));
    }
}
