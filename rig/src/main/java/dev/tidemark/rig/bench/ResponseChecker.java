package dev.tidemark.rig.bench;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.tidemark.rig.bench.Checks.Check;
import dev.tidemark.rig.bench.RegionMonitor.Read;
import dev.tidemark.rig.workload.Listing;
import dev.tidemark.rig.workload.ListingGenerator;
import dev.tidemark.rig.workload.SearchQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/**
 * Checks search bodies on its own thread, so that checking delays no request. When its queue is full it skips a
 * response, which shows in the report's counts. Thread-safe.
 */
final class ResponseChecker implements AutoCloseable {
    private static final int QUEUE_CAPACITY = 4096;
    private static final ObjectReader READER = Hit.createReader(SearchBody.class);

    @JsonIgnoreProperties(ignoreUnknown = true)
    record SearchBody(@Nullable Hits hits, @Nullable JsonNode aggregations) {}

    @JsonIgnoreProperties(ignoreUnknown = true)
    record Hits(@Nullable JsonNode total, @Nullable List<Hit> hits) {}

    private record Page(
            List<Hit> hits, JsonNode total, @Nullable JsonNode aggregations) {}

    private final ListingGenerator listings;
    private final @Nullable WriteLoad writeLoad;
    private final Checks checks;
    private final PendingRequests pendingChecks = new PendingRequests();
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUE_CAPACITY),
            Thread.ofPlatform().daemon().name("checker").factory());

    /** Without a {@code writeLoad}, hits are checked against their query only. */
    ResponseChecker(ListingGenerator listings, @Nullable WriteLoad writeLoad, Checks checks) {
        this.listings = listings;
        this.writeLoad = writeLoad;
        this.checks = checks;
    }

    void checkSearch(Read read, SearchQuery query) {
        submitCheck(read, page -> {
            String problem = findQueryProblem(page, query);
            checks.recordCheck(
                    Check.HIT_QUERY, problem.isEmpty(), () -> describeRead(read) + problem + " for " + query.toJson());
            page.hits().forEach(hit -> checkState(Check.HIT_STATE, read, hit));
        });
    }

    /** Checks the answer to an {@code ids} query, in which a missing id must not exist at the watermark. */
    void checkSample(Read read, List<Long> ids) {
        submitCheck(read, page -> {
            Map<Long, Hit> hitsById = new HashMap<>();
            for (Hit hit : page.hits()) {
                if (hitsById.put(hit.id(), hit) != null || !ids.contains(hit.id()) || hit.version() == null) {
                    checks.reportViolation(
                            Check.SAMPLED_WRITE,
                            describeRead(read) + "hit " + hit.id()
                                    + " is duplicated, was not requested or lacks _version");
                }
            }
            ids.forEach(id -> checkState(Check.SAMPLED_WRITE, read, hitsById.getOrDefault(id, Hit.createAbsent(id))));
        });
    }

    private synchronized void submitCheck(Read read, Consumer<Page> check) {
        if (executor.getQueue().remainingCapacity() == 0) {
            return;
        }
        // Every write that the response reflects was added to the history before it was sent, and so before now.
        BooleanSupplier writesCompleted =
                writeLoad == null ? () -> true : writeLoad.getHistory().createCompletionCondition();
        pendingChecks.trackRequest(CompletableFuture.runAsync(
                () -> {
                    while (!writesCompleted.getAsBoolean() && !executor.isShutdown()) {
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
                    }
                    parseAndCheck(read, check);
                },
                executor));
    }

    private void parseAndCheck(Read read, Consumer<Page> check) {
        try {
            SearchBody body = READER.readValue(read.response().body());
            Hits hits = body.hits();
            if (hits == null || hits.hits() == null || hits.total() == null) {
                checks.reportViolation(Check.HIT_QUERY, describeRead(read) + "hits.hits or hits.total is missing");
            } else {
                check.accept(new Page(hits.hits(), hits.total(), body.aggregations()));
            }
        } catch (JacksonException e) {
            checks.reportViolation(Check.HIT_QUERY, describeRead(read) + "malformed body: " + e.getOriginalMessage());
        }
    }

    private void checkState(Check check, Read read, Hit hit) {
        if (writeLoad == null
                || read.watermark() == RegionMonitor.UNKNOWN
                || !writeLoad.getPartition().containsId(hit.id())) {
            return;
        }
        Expectation expectation =
                writeLoad.getHistory().getExpectation(writeLoad.getPartition().toSlot(hit.id()), read.watermark());
        checks.recordCheck(
                check,
                expectation
                        .findState(listings, listings.hasViews() ? hit.withoutVersion() : hit)
                        .isPresent(),
                () -> describeRead(read) + expectation.describeMismatch(listings, hit));
    }

    /** Returns the first way in which {@code page} contradicts {@code query}, or an empty string. */
    private static String findQueryProblem(Page page, SearchQuery query) {
        long total = page.total().path("value").asLong(-1);
        if (page.hits().size() != Math.clamp(total - query.from(), 0, SearchQuery.HIT_COUNT) || total < 0) {
            return page.hits().size() + " hits of a total of " + total;
        }
        if (page.hits().stream().map(Hit::id).distinct().count() < page.hits().size()) {
            return "duplicate hits";
        }
        double previousKey = Double.NEGATIVE_INFINITY;
        for (Hit hit : page.hits()) {
            Listing source = hit.source();
            if (source == null || !query.hitPredicate().test(source)) {
                return "hit " + hit.id() + " does not match";
            }
            double key = query.sort().key().applyAsDouble(source, hit.score() == null ? Double.NaN : hit.score());
            if (Double.isNaN(key) || key < previousKey - query.sort().tolerance()) {
                return "hit " + hit.id() + " is out of order";
            }
            previousKey = key;
        }
        return query.hasBrandFacet() ? findFacetProblem(page, total) : "";
    }

    private static String findFacetProblem(Page page, long total) {
        if (page.aggregations() == null) {
            return "no aggregations";
        }
        JsonNode facet = page.aggregations().path("brands");
        long sum = facet.path("sum_other_doc_count").asLong(0)
                + facet.path("buckets")
                        .valueStream()
                        .mapToLong(bucket -> bucket.path("doc_count").asLong(0))
                        .sum();
        boolean exact = page.total().path("relation").asString("").equals("eq");
        return (exact ? sum == total : sum >= total) ? "" : "facet counts add up to " + sum + " of a total of " + total;
    }

    private static String describeRead(Read read) {
        return read.region() + " (" + read.response().gateway() + ") at watermark " + read.watermark() + ": ";
    }

    PendingRequests getPendingChecks() {
        return pendingChecks;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
