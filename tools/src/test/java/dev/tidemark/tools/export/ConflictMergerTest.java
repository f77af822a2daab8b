package dev.tidemark.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.protocol.history.StoredDocuments;
import dev.tidemark.protocol.history.WritePage;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.load.DocumentUpload.Item;
import dev.tidemark.tools.load.DocumentUpload.Totals;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.lucene.util.IOFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Merges one row through a stub of a gateway, whose home has a log of one document. Each page of that log has one record. */
class ConflictMergerTest {
    private static final long INDEX_ID = 1;
    private static final long FORK_SEQ_NO = 100;
    private static final Item SOLD_ROW =
            new Item(2, "a", 2L, ExternalVersion.NONE.formatText(), 0, encodeSource("{'status':'sold','views':0}"));

    private final RestClient client = new RestClient(1, Credentials.NONE);
    private final List<Put> log = new CopyOnWriteArrayList<>(
            List.of(new Put(10, INDEX_ID, "a", 1, ExternalVersion.NONE, encodeSource("{'status':'open','views':0}"))));
    private final List<String> rejections = new CopyOnWriteArrayList<>();

    /** A client saves the next of these sources directly before each write of the merger. */
    private final Queue<String> concurrentSources = new ConcurrentLinkedQueue<>();

    private final List<Long> missingSeqNos = new CopyOnWriteArrayList<>();
    private HttpServer gateway;

    @BeforeEach
    void startGateway() throws IOException {
        gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        addRoute("/_history/documents", _ -> StoredDocuments.fromRecords(List.of(log.getLast())));
        addRoute("/_history/writes", this::readLogPage);
        addRoute("/items/_bulk", this::executeBulk);
        gateway.start();
    }

    @AfterEach
    void stopGateway() {
        client.close();
        gateway.stop(0);
    }

    @Test
    void mergesAgainAfterEachConcurrentWrite() throws IOException {
        appendWrite("{'status':'open','views':1}");
        concurrentSources.addAll(List.of("{'status':'open','views':2}", "{'status':'open','views':3}"));

        assertThat(mergeRow()).isEqualTo(new Totals(1, 1, 0, 0));
        assertThat(getStoredSource()).isEqualTo("{'status':'sold','views':3}");
    }

    @Test
    void keepsAConcurrentWriteToTheSameField() throws IOException {
        appendWrite("{'status':'open','views':1}");
        concurrentSources.add("{'status':'reserved','views':1}");

        assertThat(mergeRow()).isEqualTo(new Totals(0, 0, 0, 1));
        assertThat(getStoredSource()).isEqualTo("{'status':'reserved','views':1}");
        assertThat(rejections).singleElement().asString().contains("[status]");
    }

    @Test
    void namesARowWhoseDocumentChangesBeforeEveryAttempt() throws IOException {
        appendWrite("{'status':'open','views':1}");
        for (int viewCount = 2; viewCount < 200; viewCount++) {
            concurrentSources.add("{'status':'open','views':" + viewCount + "}");
        }

        assertThat(mergeRow()).isEqualTo(new Totals(0, 0, 0, 1));
        assertThat(rejections).singleElement().asString().contains("before each of 100 merges");
    }

    @Test
    void keepsAFieldThatHomeMayHaveChangedBackInAGapOfItsLog() throws IOException {
        missingSeqNos.add(appendWrite("{'status':'reserved','views':0}"));
        appendWrite("{'status':'open','views':1}");

        assertThat(mergeRow()).isEqualTo(new Totals(0, 0, 0, 1));
        assertThat(getStoredSource()).isEqualTo("{'status':'open','views':1}");
        assertThat(rejections).singleElement().asString().contains("[status]", "log lacks some writes");
    }

    @Test
    void namesTheRemainingConflictOfAPartialMerge() throws IOException {
        appendWrite("{'status':'open','views':1}");
        var row = new Item(2, "a", 2L, SOLD_ROW.externalVersion(), 0, encodeSource("{'status':'sold','views':5}"));

        assertThat(mergeRow(row)).isEqualTo(new Totals(0, 0, 0, 1));
        assertThat(getStoredSource()).isEqualTo("{'status':'sold','views':1}");
        assertThat(rejections).singleElement().asString().contains("other changes", "[views]");
    }

    private Totals mergeRow() throws IOException {
        return mergeRow(SOLD_ROW);
    }

    private Totals mergeRow(Item row) throws IOException {
        var header = new ExportHeader(
                ExportHeader.FORMAT_VERSION,
                FORK_SEQ_NO,
                FORK_SEQ_NO + 1,
                History.EMPTY.appendEpoch(7, 1).epochs(),
                ExportTargetTest.createIndex(INDEX_ID),
                0,
                null,
                List.of(),
                Map.of(),
                null,
                true,
                null,
                null,
                null,
                null,
                List.of(),
                0,
                0,
                null,
                false);
        var merger = new ConflictMerger(
                client.openTarget(
                        URI.create("http://127.0.0.1:" + gateway.getAddress().getPort())),
                "items",
                INDEX_ID,
                new MergeBase(null, null, header, new EarlierRecovery(null, FORK_SEQ_NO)),
                true,
                rejected -> rejections.add(rejected.reason()));
        merger.addRow(row);
        merger.flushRows();
        return merger.getTotals();
    }

    /** Returns the position of the write. */
    private long appendWrite(String source) {
        long seqNo = FORK_SEQ_NO + log.size();
        log.add(new Put(seqNo, INDEX_ID, "a", log.getLast().version() + 1, ExternalVersion.NONE, encodeSource(source)));
        return seqNo;
    }

    private WritePage readLogPage(HttpExchange exchange) {
        long requestedSeqNo = Long.parseLong(exchange.getRequestURI().getQuery().replaceAll(".*after=", ""));
        Put next = log.stream()
                .filter(put -> put.seqNo() > requestedSeqNo)
                .findFirst()
                .orElseThrow();
        if (next.seqNo() <= FORK_SEQ_NO) {
            return WritePage.fromRecords(requestedSeqNo, FORK_SEQ_NO, List.of(next));
        }
        return missingSeqNos.contains(next.seqNo())
                ? WritePage.fromRecords(next.seqNo(), next.seqNo(), List.of())
                : WritePage.fromRecords(requestedSeqNo, next.seqNo(), List.of(next));
    }

    /** Only {@code if_max_seq_no} can refuse the item: at home, a higher external version would pass too. */
    private Map<String, ?> executeBulk(HttpExchange exchange) throws IOException {
        String[] lines = new String(exchange.getRequestBody().readAllBytes(), UTF_8).split("\n", -1);
        JsonNode action = Json.MAPPER.readTree(lines[0]).required("index");
        if (!concurrentSources.isEmpty()) {
            appendWrite(concurrentSources.remove());
        }
        Map<String, ?> result =
                log.getLast().seqNo() > action.path("if_max_seq_no").asLong(Long.MAX_VALUE)
                        ? Map.of(
                                "status",
                                409,
                                "error",
                                Map.of("type", "version_conflict_engine_exception", "reason", "conflict"))
                        : Map.of("status", 200, "_seq_no", appendWrite(lines[1]));
        return Map.of("items", List.of(Map.of("index", result)));
    }

    private void addRoute(String path, IOFunction<HttpExchange, Object> handler) {
        gateway.createContext(path, exchange -> {
            byte[] body = Json.MAPPER.writeValueAsBytes(handler.apply(exchange));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
    }

    private String getStoredSource() {
        return new String(log.getLast().source(), UTF_8).replace('"', '\'');
    }

    private static byte[] encodeSource(String source) {
        return source.replace('\'', '"').getBytes(UTF_8);
    }
}
