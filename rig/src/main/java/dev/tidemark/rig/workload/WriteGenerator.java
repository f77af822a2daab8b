package dev.tidemark.rig.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The write mix: of every 20 writes 3 create, 4 edit, 10 change a price and 3 delete. Edits and price changes choose
 * a live listing by Zipf(0.9) rank. A delete chooses uniformly, and the next create takes its rank. The sequence
 * depends on the random stream alone, never on responses. Not thread-safe.
 */
public final class WriteGenerator {
    public static final int MAX_BULK_SIZE = 100;
    public static final int MIN_LIVE_LISTINGS = 10;
    private static final int MIN_BULKS_PER_SECOND = 100;
    private static final int NO_RANK = -1;

    private final WriteEncoder encoder;
    private final SplittableRandom random;
    private final SlotRanking ranking;
    private final ZipfSampler rankSampler;
    /** DELETE stands for both deletes and creates, which alternate. */
    private final List<Write.Kind> shuffledKinds = new ArrayList<>();

    private final int bulkSize;
    private final double singleProbability;
    private final double requestsPerSecond;
    private int kindIndex;
    private int freeRank = NO_RANK;
    private int nextSlot;
    private int nextRevision;

    /** Takes ownership of {@code ranking}. */
    public WriteGenerator(
            WriteEncoder encoder,
            SlotRanking ranking,
            int nextRevision,
            double writesPerSecond,
            SplittableRandom random) {
        if (ranking.getRankCount() < MIN_LIVE_LISTINGS) {
            throw new IllegalArgumentException("a write generator needs at least " + MIN_LIVE_LISTINGS
                    + " listings, got " + ranking.getRankCount());
        }
        this.encoder = encoder;
        this.random = random;
        this.ranking = ranking;
        this.rankSampler = new ZipfSampler(ranking.getRankCount(), 0.9);
        this.nextSlot = ranking.getInitialSlotCount();
        this.nextRevision = nextRevision;
        shuffledKinds.addAll(Collections.nCopies(4, Write.Kind.EDIT));
        shuffledKinds.addAll(Collections.nCopies(10, Write.Kind.PRICE_CHANGE));
        shuffledKinds.addAll(Collections.nCopies(6, Write.Kind.DELETE));
        // Low rates use smaller bulks, so that writes still fall at every phase of the visibility interval.
        bulkSize = Math.clamp(Math.round(writesPerSecond * 0.9 / MIN_BULKS_PER_SECOND), 1, MAX_BULK_SIZE);
        singleProbability = bulkSize / (9.0 + bulkSize);
        requestsPerSecond = writesPerSecond * (0.1 + 0.9 / bulkSize);
    }

    public double getRequestsPerSecond() {
        return requestsPerSecond;
    }

    /** Returns a generator with the same popularity ranks. */
    public IncrementGenerator createIncrementGenerator(SplittableRandom incrementRandom) {
        return new IncrementGenerator(
                encoder.index(), encoder.partition(), ranking.copyInitialRanking(), rankSampler, incrementRandom);
    }

    /** Returns the next request. A tenth of all writes are single requests. */
    public WriteBatch createBatch() {
        Map<Integer, Integer> createdSlotsByRank = new HashMap<>();
        if (random.nextDouble() < singleProbability) {
            Write write = createWrite(createdSlotsByRank);
            return new WriteBatch(List.of(write), false, encoder.encodeSingle(write), createdSlotsByRank);
        }
        List<Write> writes = new ArrayList<>(bulkSize);
        for (int index = 0; index < bulkSize; index++) {
            writes.add(createWrite(createdSlotsByRank));
        }
        return new WriteBatch(writes, true, encoder.encodeBulk(writes), createdSlotsByRank);
    }

    private Write createWrite(Map<Integer, Integer> createdSlotsByRank) {
        if (kindIndex == 0) {
            Collections.shuffle(shuffledKinds, random);
        }
        Write.Kind kind = shuffledKinds.get(kindIndex);
        kindIndex = (kindIndex + 1) % shuffledKinds.size();
        if (kind != Write.Kind.DELETE) {
            int rank;
            do {
                rank = rankSampler.sampleRank(random);
            } while (rank == freeRank);
            return new Write(kind, ranking.getSlot(rank), nextRevision++);
        }
        if (freeRank == NO_RANK) {
            freeRank = random.nextInt(ranking.getRankCount());
            return new Write(Write.Kind.DELETE, ranking.getSlot(freeRank), nextRevision++);
        }
        ranking.setSlot(freeRank, nextSlot);
        createdSlotsByRank.put(freeRank, nextSlot);
        freeRank = NO_RANK;
        return new Write(Write.Kind.CREATE, nextSlot++, nextRevision++);
    }
}
