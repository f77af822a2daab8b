package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.sort.HitOrder;
import dev.tidemark.index.search.sort.TopHitsCollector.Candidate;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes where hits are, so that a node can fetch them in a later request without keeping any state. An address is a
 * segment index, a doc id and a score. It is valid for the same node, list of shards and watermark.
 */
public final class HitAddresses {

    private HitAddresses() {}

    static byte[] encodeAddresses(List<Candidate> hits) {
        byte[] addresses = new byte[hits.size() * ShardSearchResponse.ADDRESS_BYTES];
        ByteBuffer output = ByteBuffer.wrap(addresses);
        hits.forEach(
                hit -> output.putInt(hit.segmentIndex()).putInt(hit.docId()).putFloat(hit.score()));
        return addresses;
    }

    /** Declines the request if a replica has opened the tick again with other segments, as after a restart. */
    static List<Candidate> resolveHits(ShardSearchRequest.Fetch fetch, HitOrder order, List<Segment> segments) {
        ByteBuffer input = ByteBuffer.wrap(fetch.hitAddresses());
        List<Candidate> hits = new ArrayList<>(fetch.hitKeys().size());
        for (byte[] key : fetch.hitKeys()) {
            Candidate hit = new Candidate(input.getInt(), input.getInt(), input.getFloat(), order.decodeKey(key));
            if (hit.segmentIndex() >= segments.size()
                    || !hasContentSeqNo(
                            segments.get(hit.segmentIndex()), hit.docId(), order.getContentSeqNo(hit.values()))) {
                throw new ApiException(
                        ShardSearchRequest.TICK_NOT_HELD_STATUS,
                        "tick_not_held_exception",
                        "the segments have changed since the search's first round");
            }
            hits.add(hit);
        }
        return hits;
    }

    private static boolean hasContentSeqNo(Segment segment, int docId, long contentSeqNo) {
        return docId < segment.data().getMaxDoc()
                && ShardReadException.readShard(segment.view().getShard(), () -> {
                    Column column = segment.data().findColumn(StoredDocuments.CONTENT_SEQ_NO_FIELD);
                    return contentSeqNo
                            == (column == null
                                    ? new StoredDocuments(segment.data().getReader()).readContentSeqNo(docId)
                                    : column.readValue(docId, 0));
                });
    }
}
