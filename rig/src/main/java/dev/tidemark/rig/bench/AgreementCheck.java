package dev.tidemark.rig.bench;

import dev.tidemark.core.Json;
import dev.tidemark.rig.workload.ListingGenerator;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.rig.workload.Partition;
import dev.tidemark.rig.workload.SearchGenerator;
import dev.tidemark.rig.workload.SearchMix;
import dev.tidemark.rig.workload.SearchQuery;
import dev.tidemark.rig.workload.Seeds;
import dev.tidemark.tools.ParallelTasks;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** After both servers have taken the same writes, sends both the same searches and compares the answers. */
final class AgreementCheck {
    private static final int SEARCH_COUNT = 5_000;
    private static final int THREAD_COUNT = 8;
    private static final int MAX_LOGGED_DIFFERENCES = 3;
    private static final long QUERY_STREAM = 30;
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

    private final BenchOptions options;
    private final ListingGenerator listings;
    private final ListingIndex index;

    private AgreementCheck(BenchOptions options) {
        this.options = options;
        this.listings = new ListingGenerator(options.seed, options.listingCount);
        this.index = new ListingIndex(options.indexName);
    }

    static ObjectNode compareAnswers(ComparedServer tidemark, ComparedServer openSearch, Consumer<String> log)
            throws IOException {
        AgreementCheck check = new AgreementCheck(tidemark.createBenchOptions());
        try (RestClient tidemarkClient = new RestClient(1, tidemark.loadCredentials());
                RestClient peerClient = new RestClient(1, openSearch.loadCredentials())) {
            RestTarget peer = openTarget(peerClient, openSearch);
            int alignedCount = check.alignListings(check.readState(tidemark), check.readState(openSearch), peer);
            Queue<String> differences = check.compareSearches(openTarget(tidemarkClient, tidemark), peer);
            differences.stream().limit(MAX_LOGGED_DIFFERENCES).forEach(text -> log.accept("DIFFERENCE " + text));
            return Json.MAPPER
                    .createObjectNode()
                    .put("searches", SEARCH_COUNT)
                    .put("differences", differences.size())
                    .put("aligned_listings", alignedCount);
        }
    }

    private static RestTarget openTarget(RestClient client, ComparedServer server) throws IOException {
        Targets targets = Targets.resolveTargets(server.createBenchOptions());
        return client.openTarget(targets.getGateways(targets.home()));
    }

    private PartitionState readState(ComparedServer server) throws IOException {
        return PartitionState.readFile(server.getStateFile(), options.seed, options.listingCount, Partition.ALL);
    }

    /**
     * Concurrent writes to one listing may take effect in either order, so a few listings differ legitimately. Gives
     * those Tidemark's state in OpenSearch, and returns their number.
     */
    private int alignListings(PartitionState expected, PartitionState actual, RestTarget peer) throws IOException {
        int[] slots = IntStream.range(0, Math.max(expected.getSlotCount(), actual.getSlotCount()))
                .filter(slot -> !expected.getListing(slot).hasSameSource(actual.getListing(slot)))
                .toArray();
        ParallelTasks.runAll(slots.length, THREAD_COUNT, task -> {
            ListingState listing = expected.getListing(slots[task]);
            String path = index.getPath("/_doc/" + slots[task]);
            sendRequest(
                    peer,
                    listing.exists()
                            ? RestRequest.create("PUT", path, listing.createSource(listings, slots[task]))
                            : RestRequest.create("DELETE", path));
        });
        sendRequest(peer, RestRequest.create("POST", index.getPath("/_refresh")));
        return slots.length;
    }

    private Queue<String> compareSearches(RestTarget tidemark, RestTarget peer) throws IOException {
        SearchGenerator queries = new SearchGenerator(listings);
        Queue<String> differences = new ConcurrentLinkedQueue<>();
        ParallelTasks.runAll(SEARCH_COUNT, THREAD_COUNT, task -> {
            String query = queries.createQuery(
                            SearchMix.createForWorkload(options.workload, false),
                            Seeds.createRandom(options.seed, QUERY_STREAM, task))
                    .toJson();
            RestRequest request = RestRequest.create("POST", index.getPath("/_search"), query);
            findDifference(sendRequest(tidemark, request), sendRequest(peer, request))
                    .ifPresent(difference -> differences.add(difference + " for " + query));
        });
        return differences;
    }

    private static JsonNode sendRequest(RestTarget target, RestRequest request) throws IOException {
        return target.executeWithRetries(request, RETRY_TIMEOUT).requireJson();
    }

    /**
     * Scores depend on unmerged deletions, ties are in no defined order, and OpenSearch approximates facets over several
     * shards. Everything else must be equal.
     */
    static Optional<String> findDifference(JsonNode actual, JsonNode expected) {
        JsonNode total = expected.at("/hits/total");
        if (!actual.at("/hits/total/value").equals(total.path("value"))) {
            return Optional.of("total " + actual.at("/hits/total") + ", expected " + total);
        }
        if (!listSortValues(actual).equals(listSortValues(expected))) {
            return Optional.of("sort values " + listSortValues(actual) + ", expected " + listSortValues(expected));
        }
        Map<String, JsonNode> actualSources = mapSourcesById(actual);
        Map<String, JsonNode> expectedSources = mapSourcesById(expected);
        if (total.path("value").asLong(0) > SearchQuery.HIT_COUNT) {
            actualSources.keySet().retainAll(expectedSources.keySet());
            expectedSources.keySet().retainAll(actualSources.keySet());
        }
        if (!actualSources.equals(expectedSources)) {
            return Optional.of("the sources of " + actualSources.keySet() + " and " + expectedSources.keySet());
        }
        JsonNode facets = expected.path("aggregations");
        List<JsonNode> expectedBuckets = listBuckets(facets);
        List<JsonNode> buckets = listBuckets(actual.path("aggregations"));
        boolean exact =
                facets.findValues("doc_count_error_upper_bound").stream().allMatch(bound -> bound.asLong(0) == 0);
        return exact && !buckets.equals(expectedBuckets)
                ? Optional.of("buckets " + buckets + ", expected " + expectedBuckets)
                : Optional.empty();
    }

    private static List<JsonNode> listBuckets(JsonNode facets) {
        return Stream.of("brands", "conditions", "prices")
                .map(name -> facets.findPath(name).path("buckets"))
                .toList();
    }

    private static List<String> listSortValues(JsonNode response) {
        return response.at("/hits/hits")
                .valueStream()
                .map(hit -> hit.path("sort").toString())
                .toList();
    }

    private static Map<String, JsonNode> mapSourcesById(JsonNode response) {
        Map<String, JsonNode> sources = new HashMap<>();
        response.at("/hits/hits").forEach(hit -> sources.put(hit.path("_id").asString(""), hit.path("_source")));
        return sources;
    }
}
