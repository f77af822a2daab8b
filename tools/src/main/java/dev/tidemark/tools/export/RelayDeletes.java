package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.LostHistories;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.history.DeletePage;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.tools.ParallelTasks;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the deletes of one index, and its puts and updates above the read point, from the logs of a region's relays. Not thread-safe. */
final class RelayDeletes {
    static final Duration RELAY_RETRY_TIMEOUT = Duration.ofSeconds(5);

    private final RestTarget gateway;
    private final RegionHistory region;
    private final long indexId;
    /** The relay that had the previous page comes first, so that a dead one delays only the search after a gap. */
    private final List<String> relays;

    /** @param coveredRelays those whose logs are not empty, and are a prefix of the longest one */
    record LogEnd(RegionHistory region, List<String> coveredRelays) {}

    RelayDeletes(RestTarget gateway, RegionHistory region, long indexId) {
        this.gateway = gateway;
        this.region = region;
        this.indexId = indexId;
        relays = new ArrayList<>(region.relays());
    }

    /**
     * Returns the region with the position and the epochs at the end of the longest log that continues it with records that
     * home may have lost, and with each relay of any region that answers. Fails if two such logs contradict each other.
     *
     * @param log receives a message if some relays do not answer
     */
    LogEnd findLogEnd(Consumer<String> log) throws IOException {
        // Regions with one watermark can hold different numbers of records after it.
        List<String> candidates = Stream.concat(region.relays().stream(), region.remoteRelays().stream())
                .toList();
        RestResponse[] responses = new RestResponse[candidates.size()];
        ParallelTasks.runAll(
                responses.length,
                responses.length,
                index -> responses[index] = requestPage(candidates.get(index), region.watermark(), false));
        long endSeqNo = region.watermark();
        List<History.Epoch> endEpochs = region.epochs();
        String endRelay = null;
        Set<String> sourceRelays = new LinkedHashSet<>(relays);
        List<String> failedRelays = new ArrayList<>();
        Map<String, DeletePage> pagesByRelay = new TreeMap<>();
        for (int index = 0; index < responses.length; index++) {
            if (!responses[index].isSuccessful()) {
                failedRelays.add(candidates.get(index));
                continue;
            }
            // A shorter log may have the records of a gap in the longest one.
            sourceRelays.add(candidates.get(index));
            DeletePage page = Json.MAPPER.readValue(responses[index].body(), DeletePage.class);
            pagesByRelay.put(candidates.get(index), page);
            if (!hasRecords(page) || !(sharesHistory(page) || supersedesRegion(page)) || followsRecoveredHome(page)) {
                continue;
            }
            History endHistory = LostHistories.createHistory(endEpochs);
            History history = LostHistories.createHistory(page.epochs());
            if (endHistory.conflictsWith(endSeqNo, history, page.headSeqNo())
                    && history.conflictsWith(page.headSeqNo(), endHistory, endSeqNo)) {
                throw new IOException("the relays [" + endRelay + "] and [" + candidates.get(index)
                        + "] hold different histories after seq_no " + region.watermark()
                        + "; start home, and export from a region that 'status' shows in the state mismatch");
            }
            if (page.headSeqNo() > endSeqNo) {
                endRelay = candidates.get(index);
                endSeqNo = page.headSeqNo();
                endEpochs = page.epochs();
            }
        }
        if (!failedRelays.isEmpty()) {
            log.accept(
                    "the relays " + failedRelays + " do not answer, so the file lacks any write that only they hold");
        }
        RegionHistory end = new RegionHistory(
                region.name(),
                endSeqNo,
                endEpochs,
                region.homeEpochs(),
                List.copyOf(sourceRelays),
                region.remoteRelays(),
                region.indexes(),
                region.changesByIndexId(),
                region.catalog());
        pagesByRelay.values().removeIf(page -> !isPrefix(page, end));
        return new LogEnd(end, List.copyOf(pagesByRelay.keySet()));
    }

    private static boolean isPrefix(DeletePage page, RegionHistory end) {
        return page.headSeqNo() > 0
                && new History(end.epochs())
                                .findCommonSeqNo(
                                        Math.min(page.headSeqNo(), end.watermark()), new History(page.epochs()))
                        == page.headSeqNo();
    }

    /** A log continues the read point through a re-seed that the region has not finished. Only home's epochs show that this is not its own. */
    private boolean supersedesRegion(DeletePage page) {
        return region.homeEpochs() != null
                && LostHistories.createHistory(page.epochs()).reseedSeqNo() > region.watermark();
    }

    /** A region that ends before two histories part is a prefix of both, so its own epochs exclude neither. */
    private boolean followsRecoveredHome(DeletePage page) {
        History history = new History(page.epochs());
        return history.findRestoreSeqNo(page.headSeqNo()) > region.watermark()
                || (region.homeEpochs() != null
                        && history.findCommonSeqNo(page.headSeqNo(), new History(region.homeEpochs()))
                                == page.headSeqNo());
    }

    /** Passes the records through {@code lastSeqNo} to {@code consumer}. Returns the last position that no log has, or 0. */
    long scanRecords(long afterSeqNo, long lastSeqNo, boolean includesPuts, IOConsumer<List<DocumentRecord>> consumer)
            throws IOException {
        long lastMissingSeqNo = 0;
        for (long seqNo = afterSeqNo; seqNo < lastSeqNo; ) {
            DeletePage page = findNextPage(seqNo, includesPuts);
            if (page == null || page.afterSeqNo() >= lastSeqNo) {
                return lastSeqNo;
            }
            lastMissingSeqNo = page.afterSeqNo() > seqNo ? page.afterSeqNo() : lastMissingSeqNo;
            consumer.accept(Stream.of(page.deletes(), page.puts(), page.updates())
                    .<DocumentRecord>flatMap(List::stream)
                    .filter(record -> record.seqNo() <= lastSeqNo)
                    .toList());
            seqNo = page.lastSeqNo();
        }
        return lastMissingSeqNo;
    }

    private @Nullable DeletePage findNextPage(long afterSeqNo, boolean includesPuts) throws IOException {
        DeletePage earliest = null;
        for (String relay : List.copyOf(relays)) {
            DeletePage page = parsePage(requestPage(relay, afterSeqNo, includesPuts));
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

    private RestResponse requestPage(String relay, long afterSeqNo, boolean includesPuts) throws IOException {
        return gateway.executeWithRetries(
                RestRequest.create(
                        "GET",
                        "/_history/" + RestRequest.encodeSegment(relay) + "/deletes?index_id=" + indexId + "&after="
                                + afterSeqNo + "&puts=" + includesPuts),
                RELAY_RETRY_TIMEOUT);
    }

    /** Returns null if the relay is down, has no further record, or has followed another history. */
    private @Nullable DeletePage parsePage(RestResponse response) {
        if (!response.isSuccessful()) {
            return null;
        }
        DeletePage page = Json.MAPPER.readValue(response.body(), DeletePage.class);
        return hasRecords(page) && sharesHistory(page) ? page : null;
    }

    private static boolean hasRecords(DeletePage page) {
        return page.lastSeqNo() > page.afterSeqNo();
    }

    private boolean sharesHistory(DeletePage page) {
        long lastSeqNo = Math.min(page.lastSeqNo(), region.watermark());
        return new History(region.epochs()).findCommonSeqNo(lastSeqNo, new History(page.epochs())) == lastSeqNo;
    }
}
