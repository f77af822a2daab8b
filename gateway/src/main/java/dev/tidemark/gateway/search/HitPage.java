package dev.tidemark.gateway.search;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.gateway.read.ReadSession.NodeRequest;
import dev.tidemark.gateway.read.ReadSession.NodeResponse;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Function;

/** The requested page of the merged hits of a search's nodes. Some hits may still lack their JSON. Not thread-safe. */
final class HitPage {
    private record Hit(int nodeIndex, int hitIndex, byte[] key) {}

    private static final Comparator<Hit> KEY_ORDER = (left, right) -> Arrays.compareUnsigned(left.key(), right.key());

    private final List<NodeResponse<ShardSearchResponse>> nodes;
    private final List<Hit> hits = new ArrayList<>();
    private final List<byte[]> jsons = new ArrayList<>();
    private boolean hitsExact = true;
    private long hitCount;
    private boolean hitCountExact = true;
    private float maxScore = Float.NaN;

    HitPage(List<NodeResponse<ShardSearchResponse>> nodes, int from, int size) {
        this.nodes = nodes;
        PriorityQueue<Hit> nextHits = new PriorityQueue<>(nodes.size() + 1, KEY_ORDER);
        for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
            ShardSearchResponse response = nodes.get(nodeIndex).response();
            hitCount += response.hitCount();
            hitCountExact &= response.hitCountExact();
            maxScore = Float.isNaN(maxScore) || response.maxScore() > maxScore ? response.maxScore() : maxScore;
            addHit(nextHits, nodeIndex, 0);
        }
        for (int rank = 0; rank < from + size && !nextHits.isEmpty(); rank++) {
            Hit hit = nextHits.remove();
            if (rank >= from) {
                hits.add(hit);
                jsons.add(nodes.get(hit.nodeIndex()).response().hitJsons().get(hit.hitIndex()));
            }
            if (rank + 1 < from + size) {
                addHit(nextHits, hit.nodeIndex(), hit.hitIndex() + 1);
            }
        }
    }

    /** Adds a node's hit that the page may need next, if the node has sent it. */
    private void addHit(PriorityQueue<Hit> nextHits, int nodeIndex, int hitIndex) {
        ShardSearchResponse response = nodes.get(nodeIndex).response();
        if (hitIndex < response.hitKeys().size()) {
            nextHits.add(new Hit(nodeIndex, hitIndex, response.hitKeys().get(hitIndex)));
        } else {
            hitsExact &= !response.hitsTruncated();
        }
    }

    /** Returns false if a hit that a node has not collected could be on this page, or before it. */
    boolean hasExactHits() {
        return hitsExact;
    }

    long getHitCount() {
        return hitCount;
    }

    boolean isHitCountExact() {
        return hitCountExact;
    }

    float getMaxScore() {
        return maxScore;
    }

    List<byte[]> getJsons() {
        return jsons;
    }

    boolean isComplete() {
        for (byte[] json : jsons) {
            if (json.length == 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns a request to each node that has omitted the JSON of a hit of this page. */
    List<NodeRequest<ShardSearchResponse>> listFetches(Function<List<ShardId>, ShardSearchRequest> searchFactory) {
        Map<Integer, List<Hit>> omittedHitsByNodeIndex = new TreeMap<>();
        for (int index = 0; index < hits.size(); index++) {
            if (jsons.get(index).length == 0) {
                omittedHitsByNodeIndex
                        .computeIfAbsent(hits.get(index).nodeIndex(), _ -> new ArrayList<>())
                        .add(hits.get(index));
            }
        }
        List<NodeRequest<ShardSearchResponse>> requests = new ArrayList<>();
        omittedHitsByNodeIndex.forEach((nodeIndex, omittedHits) -> {
            NodeResponse<ShardSearchResponse> node = nodes.get(nodeIndex);
            List<byte[]> keys = new ArrayList<>();
            ByteArrayOutputStream addresses = new ByteArrayOutputStream();
            for (Hit hit : omittedHits) {
                keys.add(hit.key());
                addresses.write(
                        node.response().hitAddresses(),
                        hit.hitIndex() * ShardSearchResponse.ADDRESS_BYTES,
                        ShardSearchResponse.ADDRESS_BYTES);
            }
            ShardSearchRequest.Fetch fetch = new ShardSearchRequest.Fetch(keys, addresses.toByteArray());
            requests.add(new NodeRequest<>(
                    node.node(),
                    node.shards(),
                    searchFactory.apply(node.shards()).withFetch(fetch)));
        });
        return requests;
    }

    /** Takes the hits of this page from the response to a fetch, or to a search that replaced the fetch. */
    void addFetchedHits(ShardSearchResponse response) {
        for (int hitIndex = 0; hitIndex < response.hitKeys().size(); hitIndex++) {
            int pageIndex = Collections.binarySearch(
                    hits, new Hit(0, 0, response.hitKeys().get(hitIndex)), KEY_ORDER);
            if (pageIndex >= 0) {
                jsons.set(pageIndex, response.hitJsons().get(hitIndex));
            }
        }
    }
}
