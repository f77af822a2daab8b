package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.Write;
import dev.tidemark.tools.client.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.BitMixer;

/**
 * Every write of a run with its outcome, in 42 bytes each, linked per listing from newest to oldest. From it follows
 * the exact state of any listing at any watermark. One thread adds writes; any thread completes and reads them.
 */
final class WriteHistory {
    private static final long PENDING = 0;
    private static final long NOT_SAVED = 1;
    /** A saved write's outcome is its seq_no plus this. */
    private static final long SAVED_OFFSET = 2;

    private static final int NONE = -1;
    private static final Duration MAX_ACKNOWLEDGEMENT_DELAY = Duration.ofMinutes(1);

    /** Covers a lag of 10 s at 100,000 increments per second, in 20 MB. */
    private static final int INCREMENT_RING_CAPACITY = 1 << 20;

    private final PartitionState initialState;
    private final boolean hasViews;
    private final IncrementHistory increments;
    private final boolean deletesAreFinal;
    private final Write.Kind[] kinds;
    private final int[] slots;
    private final int[] previousIndexes;
    private final long[] scheduledTimes;
    private final int[] versions;
    private final int[] latencyMicros;
    /** Publishes {@link #versions} and {@link #latencyMicros}. */
    private final AtomicLongArray outcomes;
    /**
     * A hash table with linear probing: for each written slot, the index of its newest write plus 1. The key is that write's element of
     * {@link #slots}. Publishes the arrays that {@link #addWrite} fills.
     */
    private final AtomicIntegerArray newestIndexes;

    private final Map<Integer, Queue<Write>> unknownWritesBySlot = new ConcurrentHashMap<>();
    private final AtomicLongArray acknowledgedSeqNos;
    private final AtomicLong maxLatencyNanos = new AtomicLong();
    private final AtomicLong maxSeqNo = new AtomicLong();
    private final AtomicInteger writeCount = new AtomicInteger();
    private final AtomicInteger completedPrefixLength = new AtomicInteger();

    /** OpenSearch lets an edit that a delete has overtaken create the document again: {@code deletesAreFinal} false. */
    WriteHistory(
            PartitionState initialState,
            double writesPerSecond,
            Duration duration,
            boolean deletesAreFinal,
            boolean hasViews) {
        // The margin exceeds 10 standard deviations of the number of Poisson arrivals at any rate and duration.
        long capacity = (long) (writesPerSecond * duration.toSeconds() * 1.05) + 100_000;
        BenchOptions.checkOption(
                capacity < 1 << 30, "--write-rate times --duration must be below a billion per writer");
        this.initialState = initialState;
        this.deletesAreFinal = deletesAreFinal;
        kinds = new Write.Kind[(int) capacity];
        slots = new int[kinds.length];
        previousIndexes = new int[kinds.length];
        scheduledTimes = new long[kinds.length];
        versions = new int[kinds.length];
        latencyMicros = new int[kinds.length];
        outcomes = new AtomicLongArray(kinds.length);
        newestIndexes = new AtomicIntegerArray(kinds.length + kinds.length / 2);
        this.hasViews = hasViews;
        increments = new IncrementHistory(hasViews ? INCREMENT_RING_CAPACITY : 0);
        acknowledgedSeqNos = new AtomicLongArray(
                Math.toIntExact(duration.plus(MAX_ACKNOWLEDGEMENT_DELAY).toMillis()));
    }

    /** Must precede the sending of {@code write}, in revision order. */
    void addWrite(Write write, long scheduledTime) {
        int index = toIndex(write);
        kinds[index] = write.kind();
        slots[index] = write.slot();
        scheduledTimes[index] = scheduledTime;
        previousIndexes[index] = getNewestIndex(write.slot());
        newestIndexes.set(findBucket(write.slot()), index + 1);
        writeCount.set(index + 1);
    }

    void completeWrite(Write write, WriteResult result, long receivedTime) {
        int index = toIndex(write);
        if (result.isSaved()) {
            versions[index] = Math.toIntExact(result.version());
            latencyMicros[index] = Math.clamp((receivedTime - scheduledTimes[index]) / 1_000, 0, Integer.MAX_VALUE);
            maxLatencyNanos.accumulateAndGet(receivedTime - scheduledTimes[index], Math::max);
            maxSeqNo.accumulateAndGet(result.seqNo(), Math::max);
            long millisecond = Math.ceilDiv(receivedTime, 1_000_000);
            if (millisecond < acknowledgedSeqNos.length()) {
                acknowledgedSeqNos.accumulateAndGet((int) millisecond, result.seqNo(), Math::max);
            }
        } else if (result.isOutcomeUnknown()) {
            unknownWritesBySlot
                    .computeIfAbsent(write.slot(), _ -> new ConcurrentLinkedQueue<>())
                    .add(write);
        }
        outcomes.set(index, result.isSaved() ? result.seqNo() + SAVED_OFFSET : NOT_SAVED);
    }

    /**
     * Returns whether a race explains a 404, 409 or 410: the listing's delete has been sent, or it is new and its
     * create was not acknowledged before {@code write} was scheduled.
     */
    boolean isRejectionExplained(Write write) {
        int newest = getNewestIndex(write.slot());
        if (write.kind() == Write.Kind.CREATE) {
            return newest != toIndex(write);
        }
        return (kinds[newest] == Write.Kind.DELETE && newest != toIndex(write))
                || mayPrecedeCreate(write.slot(), scheduledTimes[toIndex(write)]);
    }

    /** Is {@link #isRejectionExplained} for an increment. */
    boolean mayBeAbsent(int slot, long scheduledTime) {
        int newest = getNewestIndex(slot);
        return (newest != NONE && kinds[newest] == Write.Kind.DELETE) || mayPrecedeCreate(slot, scheduledTime);
    }

    /** OpenSearch answers 409 to one of two concurrent updates of a document. */
    boolean isUpdateConflictExpected(WriteResult result) {
        return result.status() == 409 && !deletesAreFinal;
    }

    private boolean mayPrecedeCreate(int slot, long scheduledTime) {
        if (initialState.getListing(slot).exists()) {
            return false;
        }
        int create = getNewestIndex(slot);
        while (previousIndexes[create] != NONE) {
            create = previousIndexes[create];
        }
        return getSavedSeqNo(create) < 0 || scheduledTimes[create] + maxLatencyNanos.get() >= scheduledTime;
    }

    /** Returns whether the first {@code count} writes all have an outcome. */
    private boolean isCompletedThrough(int count) {
        int length = completedPrefixLength.get();
        while (length < count && outcomes.get(length) != PENDING) {
            length++;
        }
        return completedPrefixLength.accumulateAndGet(length, Math::max) >= count;
    }

    /** Returns a condition that holds once every write and increment that has been added so far has an outcome. */
    BooleanSupplier createCompletionCondition() {
        int count = getWriteCount();
        int bulkCount = increments.getBulkCount();
        return () -> isCompletedThrough(count) && increments.isCompletedThrough(bulkCount);
    }

    /**
     * Exact once every write that was sent before the response with this {@code watermark} has an outcome. If the listings have
     * {@code views}, its version only tells whether the listing exists.
     */
    Expectation getExpectation(int slot, long watermark) {
        Expectation expectation = getExpectationWithoutViews(slot, watermark);
        return hasViews
                ? addViews(expectation, slot, watermark, expectation.saved().version())
                : expectation;
    }

    /** Returns the expectation after all writes, with an exact version. With {@code views}, that visits each write of the listing. */
    Expectation getFinalExpectation(int slot) {
        Expectation expectation = getExpectationWithoutViews(slot, Long.MAX_VALUE);
        if (!hasViews) {
            return expectation;
        }
        int version = initialState.getListing(slot).version();
        for (int index = getNewestIndex(slot); index != NONE; index = previousIndexes[index]) {
            version += getSavedSeqNo(index) < 0 ? 0 : 1;
        }
        return addViews(expectation, slot, Long.MAX_VALUE, expectation.saved().exists() ? version : 0);
    }

    private Expectation addViews(Expectation expectation, int slot, long watermark, int version) {
        IncrementHistory.Count count = increments.countIncrements(slot, watermark);
        return new Expectation(
                expectation
                        .saved()
                        .withCounts(version, initialState.getListing(slot).viewCount() + count.savedCount()),
                expectation.unknownWrites(),
                count.unknownCount());
    }

    private Expectation getExpectationWithoutViews(int slot, long watermark) {
        int last = NONE;
        int lastReplacement = NONE;
        for (int index = getNewestIndex(slot); index != NONE; index = previousIndexes[index]) {
            // This write and all older ones were acknowledged before lastReplacement was sent, so they precede it.
            if (lastReplacement != NONE
                    && scheduledTimes[index] + maxLatencyNanos.get() < scheduledTimes[lastReplacement]) {
                break;
            }
            long seqNo = getSavedSeqNo(index);
            if (seqNo < 0 || seqNo > watermark) {
                continue;
            }
            if (deletesAreFinal && kinds[index] == Write.Kind.DELETE) {
                return new Expectation(ListingState.ABSENT, List.of());
            }
            if (last == NONE || seqNo > getSavedSeqNo(last)) {
                last = index;
            }
            if (kinds[index] != Write.Kind.PRICE_CHANGE
                    && (lastReplacement == NONE || seqNo > getSavedSeqNo(lastReplacement))) {
                lastReplacement = index;
            }
        }
        Queue<Write> unknownWrites = unknownWritesBySlot.get(slot);
        return new Expectation(
                toState(slot, last, lastReplacement),
                unknownWrites == null ? List.of() : new ArrayList<>(unknownWrites));
    }

    private ListingState toState(int slot, int last, int lastReplacement) {
        ListingState initial = initialState.getListing(slot);
        if (last == NONE) {
            return initial;
        }
        if (kinds[last] == Write.Kind.DELETE) {
            return ListingState.ABSENT;
        }
        int contentRevision = lastReplacement == NONE ? initial.contentRevision() : toRevision(lastReplacement);
        return new ListingState(contentRevision, toRevision(last), versions[last]);
    }

    /** Returns the state that the saved writes give. Call it after the adding thread has ended. */
    PartitionState createFinalState() {
        PartitionState state = initialState.copyWithSlots(
                IntStream.concat(Arrays.stream(slots, 0, getWriteCount()), increments.streamSlots()),
                toRevision(getWriteCount()));
        for (int slot : state.slots()) {
            state.setListing(slot, getFinalExpectation(slot).saved());
        }
        return state;
    }

    /** Returns, for each millisecond of the run, the highest seq_no that had been acknowledged by then. */
    long[] getAcknowledgedSeqNosByMillisecond() {
        long[] seqNos = new long[acknowledgedSeqNos.length()];
        for (int millisecond = 1; millisecond < seqNos.length; millisecond++) {
            seqNos[millisecond] = Math.max(seqNos[millisecond - 1], acknowledgedSeqNos.get(millisecond));
        }
        return seqNos;
    }

    /** Returns the longest time between two run times in which no saved write was acknowledged. */
    long findMaxGapMillis(Duration from, Duration to) {
        long gapMillis = 0;
        long maxGapMillis = 0;
        for (int millisecond = (int) from.toMillis(); millisecond < to.toMillis(); millisecond++) {
            gapMillis = acknowledgedSeqNos.get(millisecond) == 0 ? gapMillis + 1 : 0;
            maxGapMillis = Math.max(maxGapMillis, gapMillis);
        }
        return maxGapMillis;
    }

    IncrementHistory getIncrements() {
        return increments;
    }

    int[] listSlotsWithUnknownWrites() {
        return Stream.concat(
                        unknownWritesBySlot.keySet().stream(), increments.listSlotsWithUnknownIncrements().stream())
                .distinct()
                .mapToInt(Integer::intValue)
                .toArray();
    }

    boolean areDeletesFinal() {
        return deletesAreFinal;
    }

    int getWriteCount() {
        return writeCount.get();
    }

    long getMaxLatencyNanos() {
        return maxLatencyNanos.get();
    }

    long getMaxSeqNo() {
        return maxSeqNo.get();
    }

    /** Returns a negative number unless the write is known to be saved. */
    long getSavedSeqNo(int index) {
        return outcomes.get(index) - SAVED_OFFSET;
    }

    long getScheduledTime(int index) {
        return scheduledTimes[index];
    }

    long getAcknowledgedTime(int index) {
        return scheduledTimes[index] + latencyMicros[index] * 1_000L;
    }

    Write.Kind getKind(int index) {
        return kinds[index];
    }

    int getSlot(int index) {
        return slots[index];
    }

    private int getNewestIndex(int slot) {
        int index = newestIndexes.get(findBucket(slot)) - 1;
        // The adding thread may have given an empty bucket to another slot meanwhile.
        return index != NONE && slots[index] == slot ? index : NONE;
    }

    /** Returns the bucket of {@code slot} in {@link #newestIndexes}, or else the empty one that it would take. */
    private int findBucket(int slot) {
        int bucket = Math.floorMod(BitMixer.mix(slot), newestIndexes.length());
        for (int entry = newestIndexes.get(bucket);
                entry != 0 && slots[entry - 1] != slot;
                entry = newestIndexes.get(bucket)) {
            bucket = (bucket + 1) % newestIndexes.length();
        }
        return bucket;
    }

    private int toIndex(Write write) {
        return write.revision() - initialState.nextRevision();
    }

    private int toRevision(int index) {
        return index + initialState.nextRevision();
    }
}
