package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.protocol.history.WritePage;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.Map;

/** Passes the writes in home's log to the histories of their documents, each once. Not thread-safe. */
final class HomeLogReader {
    private static final int MAX_EMPTY_PAGE_COUNT = 20;

    private final RestTarget gateway;
    private final long indexId;
    private long readSeqNo;

    HomeLogReader(RestTarget gateway, long indexId, long afterSeqNo) {
        this.gateway = gateway;
        this.indexId = indexId;
        readSeqNo = afterSeqNo;
    }

    /** Reads at least through {@code lastSeqNo}, which home has saved. */
    void readWrites(long lastSeqNo, Map<String, DocumentHistory> historiesById) throws IOException {
        for (int emptyPageCount = 0; readSeqNo < lastSeqNo; ) {
            WritePage page = fetchPage();
            if (page.afterSeqNo() > readSeqNo) {
                historiesById.values().forEach(history -> history.addGap(readSeqNo, page.afterSeqNo()));
            }
            for (var record : page.decodeRecords()) {
                DocumentHistory history = historiesById.get(record.id());
                if (history != null) {
                    history.addRecord(record);
                }
            }
            if (page.lastSeqNo() > readSeqNo) {
                readSeqNo = page.lastSeqNo();
                emptyPageCount = 0;
            } else if (emptyPageCount < MAX_EMPTY_PAGE_COUNT) {
                RestTarget.sleepBeforeRetry(emptyPageCount++);
            } else {
                throw new IOException("home's log ends at seq_no " + readSeqNo + ", before the write at " + lastSeqNo
                        + "; load again");
            }
        }
    }

    private WritePage fetchPage() throws IOException {
        RestRequest request = RestRequest.create("GET", "/_history/writes?index_id=" + indexId + "&after=" + readSeqNo);
        return Json.MAPPER.treeToValue(
                gateway.executeWithRetries(request, IndexExport.RETRY_TIMEOUT).requireJson(), WritePage.class);
    }
}
