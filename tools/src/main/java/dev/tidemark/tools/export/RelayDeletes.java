package dev.tidemark.tools.export;

import dev.tidemark.channel.relay.DeleteScan.DeletePage;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.gateway.admin.HistoryRoutes.RegionHistory;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the deletes of one index from the logs of a region's relays. Not thread-safe. */
final class RelayDeletes {
    private static final Duration RELAY_RETRY_TIMEOUT = Duration.ofSeconds(5);

    private final RestTarget gateway;
    private final RegionHistory region;
    private final long indexId;
    /** The relay that had the previous page comes first, so that a dead one delays only the search after a gap. */
    private final List<String> relays;

    RelayDeletes(RestTarget gateway, RegionHistory region, long indexId) {
        this.gateway = gateway;
        this.region = region;
        this.indexId = indexId;
        relays = new ArrayList<>(region.relays());
    }

    /** Passes the deletes through the watermark to {@code consumer}. Returns the last position that no log has, or 0. */
    long scanDeletes(long afterSeqNo, IOConsumer<List<DocumentRecord.Delete>> consumer) throws IOException {
        long lastMissingSeqNo = 0;
        for (long seqNo = afterSeqNo; seqNo < region.watermark(); ) {
            DeletePage page = findNextPage(seqNo);
            if (page == null || page.afterSeqNo() >= region.watermark()) {
                return region.watermark();
            }
            lastMissingSeqNo = page.afterSeqNo() > seqNo ? page.afterSeqNo() : lastMissingSeqNo;
            consumer.accept(page.deletes().stream()
                    .filter(delete -> delete.seqNo() <= region.watermark())
                    .toList());
            seqNo = page.lastSeqNo();
        }
        return lastMissingSeqNo;
    }

    private @Nullable DeletePage findNextPage(long afterSeqNo) throws IOException {
        DeletePage earliest = null;
        for (String relay : List.copyOf(relays)) {
            DeletePage page = fetchPage(relay, afterSeqNo);
            if (page != null && (earliest == null || page.afterSeqNo() < earliest.afterSeqNo())) {
                earliest = page;
                relays.remove(relay);
                relays.addFirst(relay);
                if (page.afterSeqNo() == afterSeqNo) {
                    break;
                }
            }
        }
        return earliest;
    }

    /** Returns null if the relay is down, has no further record, or has followed another history. */
    private @Nullable DeletePage fetchPage(String relay, long afterSeqNo) throws IOException {
        RestResponse response = gateway.executeWithRetries(
                RestRequest.create(
                        "GET",
                        "/_history/" + RestRequest.encodeSegment(relay) + "/deletes?index_id=" + indexId + "&after="
                                + afterSeqNo),
                RELAY_RETRY_TIMEOUT);
        if (!response.isSuccessful()) {
            return null;
        }
        DeletePage page = Json.MAPPER.readValue(response.body(), DeletePage.class);
        long lastSeqNo = Math.min(page.lastSeqNo(), region.watermark());
        boolean sharesHistory =
                new History(region.epochs()).findCommonSeqNo(lastSeqNo, new History(page.epochs())) == lastSeqNo;
        return page.lastSeqNo() > page.afterSeqNo() && sharesHistory ? page : null;
    }
}
