package dev.tidemark.rig.bench;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.tidemark.rig.bench.Checks.Check;
import dev.tidemark.rig.workload.ListingGenerator;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.rig.workload.Partition;
import dev.tidemark.tools.ParallelTasks;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;

/** Compares one region with the expected state while nothing is being written. */
record StateComparison(
        String region,
        RestTarget target,
        ListingIndex index,
        ListingGenerator listings,
        Checks checks,
        Duration timeout) {
    private static final int PAGE_SIZE = 500;
    private static final int CONCURRENT_PAGES = 8;
    private static final ObjectReader READER = Hit.createReader(MultiGetBody.class);

    @JsonIgnoreProperties(ignoreUnknown = true)
    record MultiGetBody(@Nullable List<Hit> docs) {}

    /** Makes every saved write searchable in the region. */
    void refreshRegion() throws IOException {
        target.executeWithRetries(RestRequest.create("POST", index.getPath("/_refresh")), timeout)
                .requireJson();
    }

    /**
     * Learns from this region what became of writes of unknown outcome. Every other region must then agree.
     *
     * <p>Such a write may still be queued, and a refresh does not wait for it. So the listings are read repeatedly, until
     * none has changed for as long as the slowest acknowledgement took.
     */
    void resolveUnknownWrites(UnknownWrites unknownWrites, Consumer<String> log) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        readUnknownWrites(unknownWrites);
        if (unknownWrites.isEmpty()) {
            return;
        }
        int changedCount;
        do {
            try {
                TimeUnit.NANOSECONDS.sleep(Math.min(unknownWrites.getQuietNanos(), deadlineNanos - System.nanoTime()));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for writes of unknown outcome");
            }
            changedCount = readUnknownWrites(unknownWrites);
            log.accept("%,d listings have writes of unknown outcome; %,d changed since the previous read"
                    .formatted(unknownWrites.listSlots().length, changedCount));
        } while (changedCount > 0 && System.nanoTime() - deadlineNanos < 0);
    }

    /** Checks and records the listings with writes of unknown outcome, and returns how many have changed. */
    int readUnknownWrites(UnknownWrites unknownWrites) throws IOException {
        refreshRegion();
        int[] slots = unknownWrites.listSlots();
        AtomicInteger changedCount = new AtomicInteger();
        ParallelTasks.runAll(Math.ceilDiv(slots.length, PAGE_SIZE), CONCURRENT_PAGES, page -> {
            Partition partition = unknownWrites.getState().partition();
            for (Hit hit :
                    fetchListings(partition, streamPage(page, slots.length).map(position -> slots[position]))) {
                int slot = partition.toSlot(hit.id());
                ListingState found =
                        checkListing(unknownWrites.getExpectation(slot), hit).orElse(null);
                ListingState previous = unknownWrites.getState().getListing(slot);
                if (found == null) {
                    continue;
                }
                if (!unknownWrites.tryAdvanceListing(slot, found)) {
                    checks.reportViolation(
                            Check.FINAL_STATE,
                            region + ": listing " + hit.id() + " changed from " + previous + " to " + found
                                    + ", which no later write explains");
                } else if (!found.equals(previous)) {
                    changedCount.incrementAndGet();
                }
            }
        });
        return changedCount.get();
    }

    /** Compares the source and version of the listings, deleted ones included, on evenly spaced pages. */
    void compareListings(PartitionState state, double ratio) throws IOException {
        int pageCount = Math.ceilDiv(state.getSlotCount(), PAGE_SIZE);
        int comparedPageCount = (int) Math.ceil(pageCount * ratio);
        ParallelTasks.runAll(comparedPageCount, CONCURRENT_PAGES, task -> {
            int page = (int) ((long) task * pageCount / comparedPageCount);
            for (Hit hit : fetchListings(state.partition(), streamPage(page, state.getSlotCount()))) {
                checkListing(new Expectation(state.getListing(state.partition().toSlot(hit.id())), List.of()), hit);
            }
        });
    }

    /** Finds documents that no generator wrote, and duplicates. */
    void compareCount(long expectedCount) throws IOException {
        long count = target.executeWithRetries(RestRequest.create("GET", index.getPath("/_count")), timeout)
                .requireJson()
                .path("count")
                .asLong(-1);
        checks.recordCheck(
                Check.FINAL_STATE,
                count == expectedCount,
                () -> region + " counts " + count + " listings, expected " + expectedCount);
    }

    private Optional<ListingState> checkListing(Expectation expectation, Hit hit) {
        Optional<ListingState> found = expectation.findState(listings, hit);
        checks.recordCheck(
                Check.FINAL_STATE,
                found.isPresent(),
                () -> region + ": " + expectation.describeMismatch(listings, hit));
        return found;
    }

    private static IntStream streamPage(int page, int count) {
        return IntStream.range(page * PAGE_SIZE, Math.min(count, (page + 1) * PAGE_SIZE));
    }

    private List<Hit> fetchListings(Partition partition, IntStream slots) throws IOException {
        List<Long> ids = slots.mapToObj(partition::toId).toList();
        RestRequest request = RestRequest.create(
                "POST",
                index.getPath("/_mget"),
                Map.of("ids", ids.stream().map(String::valueOf).toList()));
        RestResponse response = target.executeWithRetries(request, timeout);
        try {
            List<Hit> hits = response.isSuccessful()
                    ? READER.<MultiGetBody>readValue(response.body()).docs()
                    : null;
            if (hits == null
                    || !hits.stream().map(Hit::id).toList().equals(ids)
                    || hits.stream().anyMatch(hit -> hit.error() != null)) {
                throw new IOException("_mget in " + region + " did not answer for each of " + ids.size() + " ids: "
                        + response.describe());
            }
            return hits;
        } catch (JacksonException e) {
            throw new IOException("_mget in " + region + " returned a malformed body: " + e.getOriginalMessage(), e);
        }
    }
}
