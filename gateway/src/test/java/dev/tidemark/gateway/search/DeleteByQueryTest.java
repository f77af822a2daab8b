package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.runtime.HeapBudget;
import dev.tidemark.gateway.RawConnection;
import dev.tidemark.protocol.access.Access;
import java.io.IOException;
import java.net.NoRouteToHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class DeleteByQueryTest {
    private static final int DOCUMENT_COUNT = 5000;

    private SmallIndex index;
    private SearchServer server;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        index = new SmallIndex(
                "{'mappings': {'properties': {'title': {'type': 'text'}}}}",
                IntStream.range(0, DOCUMENT_COUNT)
                        .mapToObj(i -> "{'title': 'clearance lot%d'}".formatted(100 + i / 50))
                        .toList());
        server = new SearchServer(index.fixture, directory);
    }

    @AfterEach
    void closeServer() {
        try {
            await().atMost(Duration.ofSeconds(30)).until(() -> index.fixture.openViewCount.get() == 0);
        } finally {
            server.close();
            index.close();
        }
    }

    private RawConnection.Response deleteMatches(String query) throws IOException {
        return server.sendPost(Access.WRITE, "/items/_delete_by_query", "{'query': " + query + "}");
    }

    private int countDocuments() {
        return index.executeSearch("{}").at("/hits/total/value").asInt();
    }

    /** The prefix expands to the first 50 of 100 words. */
    @Test
    void deletesOnlyTheMatchesAtItsFirstWatermark() throws IOException {
        JsonNode response = deleteMatches("{'match_phrase_prefix': {'title': 'clearance lot'}}")
                .parseJson();
        assertThat(response.path("deleted").asInt(0)).as("%s", response).isEqualTo(DOCUMENT_COUNT / 2);
        assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT / 2);
    }

    @Test
    void repeatsTheDeletesThatHomeRefuses() throws IOException {
        server.maxLowPriorityCount = 600;
        assertThat(deleteMatches("{'match_all': {}}")
                        .parseJson()
                        .path("deleted")
                        .asInt(0))
                .isEqualTo(DOCUMENT_COUNT);
        assertThat(countDocuments()).isZero();
    }

    @Test
    void hasLowPriorityByDefault() throws IOException {
        server.maxLowPriorityCount = 0;
        String body = "{'query': {'match_all': {}}}";
        JsonNode refused = server.sendPost(Access.WRITE, "/items/_delete_by_query?timeout=2s", body)
                .parseJson();
        assertThat(refused.at("/failures/0/status").asInt(0)).isEqualTo(429);
        assertThat(server.sendPost(Access.WRITE, "/items/_delete_by_query?priority=normal", body)
                        .status())
                .isEqualTo(200);
        assertThat(countDocuments()).isZero();
    }

    @Test
    void evaluatesEveryPageAtTheTimeOfTheFirst() throws IOException {
        server.deleteHook = () -> LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
        assertThat(deleteMatches("{'match_all': {}}").status()).isEqualTo(200);
        assertThat(index.fixture.nowMillisValues).hasSize(1);
    }

    @Test
    void refusesTwoDifferentLimits() throws IOException {
        String body = "{'max_docs': 1, 'query': {'match_all': {}}}";
        assertThat(server.sendPost(Access.WRITE, "/items/_delete_by_query?max_docs=50", body)
                        .status())
                .isEqualTo(400);
        assertThat(server.sendPost(Access.WRITE, "/items/_delete_by_query?max_docs=1", body)
                        .status())
                .isEqualTo(200);
        assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT - 1);
    }

    @Test
    void reservesTheMemoryOfAPageBeforeItDeletes(@TempDir Path directory) throws IOException {
        server.close();
        server = new SearchServer(index.fixture, directory, new HeapBudget(4 << 20, 1));
        assertThat(deleteMatches("{'match_all': {}}").getText()).contains("http.memory_ratio");
        assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT);
    }

    @Test
    void stopsWhenItLosesItsSnapshot() throws IOException {
        server.deleteHook = index.fixture::closeLastPoint;
        RawConnection.Response response = deleteMatches("{'match_all': {}}");
        assertThat(response.status()).isEqualTo(409);
        assertThat(response.getText()).contains("snapshot", "1000 documents were deleted");
        assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT - 1000);
    }

    private static void assertPartialWrite(
            RawConnection.Response response, int expectedCount, int expectedCauseStatus) {
        assertThat(response.status()).isEqualTo(409);
        assertThat(response.parseJson().at("/error/type").asString()).isEqualTo("partial_write_exception");
        assertThat(response.parseJson().path("deleted").asInt(-1)).isEqualTo(expectedCount);
        assertThat(response.parseJson().at("/failures/0/status").asInt()).isEqualTo(expectedCauseStatus);
    }

    @Test
    void answersNo429AfterASavedWrite() throws IOException {
        server.deleteHook = () -> server.maxLowPriorityCount = 0;
        assertPartialWrite(
                server.sendPost(Access.WRITE, "/items/_delete_by_query?timeout=5s", "{'query': {'match_all': {}}}"),
                1000,
                429);
    }

    @Test
    void answersNo503AfterAWriteWithAnUnknownOutcome() throws IOException {
        server.deleteHook = () -> {
            throw new ApiException(503, "unavailable_exception", "home is unreachable", new NoRouteToHostException());
        };
        RawConnection.Response response = deleteMatches("{'match_all': {}}");
        assertPartialWrite(response, 0, 503);
        assertThat(response.getText()).contains("1000 more may have been");
    }

    @Test
    void returnsThePositionOfItsLastWrite() throws IOException {
        long seqNo = 2 * index.fixture.getWatermark();
        assertThat(deleteMatches("{'ids': {'values': ['1']}}").headers())
                .containsEntry("x-tidemark-min-watermark", seqNo + ":1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            _delete_by_query | {'query': {'ids': {'values': ['2']}}}
            _bulk            | {'delete': {'_id': '2'}}
            _doc/2           | {}
            """)
    void executesNoWriteThatHasWaitedLongerThanItsTimeout(String endpoint, String body) throws IOException {
        server.deleteHook = () -> await().pollDelay(Duration.ofMillis(600)).until(() -> true);
        try (RawConnection connection = server.openConnection()) {
            connection.sendText(SearchServer.formatPost(Access.WRITE, "/items/_bulk", "{'delete': {'_id': '1'}}\n")
                    + SearchServer.formatPost(Access.WRITE, "/items/" + endpoint + "?timeout=400ms", body + "\n"));
            assertThat(connection.readResponse().status()).isEqualTo(200);
            assertThat(connection.readResponse().getText()).contains("\"status\":429", "[timeout] of 400 ms");
        }
        assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT - 1);
    }

    @Test
    void cancelsAWaitingBulkWhoseClientDisconnects() throws IOException {
        CompletableFuture<Boolean> received = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        server.deleteHook = () -> {
            received.complete(true);
            released.join();
        };
        try (RawConnection connection = server.openConnection()) {
            connection.sendText(SearchServer.formatPost(Access.WRITE, "/items/_bulk", "{'delete': {'_id': '1'}}\n"));
            await().atMost(Duration.ofSeconds(30)).until(received::isDone);
            assertThat(server.receivedCancellation).isFalse();
        }

        await().atMost(Duration.ofSeconds(30)).until(() -> server.receivedCancellation);
        released.complete(true);
    }

    @Test
    void stopsWhenItsKeyIsRevoked() throws IOException {
        server.deleteHook = server::revokeWriteKey;
        assertPartialWrite(deleteMatches("{'match_all': {}}"), 1000, 401);
        assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT - 1000);
    }

    @Test
    void reportsAConflictForAMatchThatChangesBeforeItsPage() throws IOException {
        String lastId = Integer.toString(DOCUMENT_COUNT);
        server.deleteHook = () -> {
            if (server.changedIds.add(lastId)) {
                index.fixture.advanceWatermark(
                        List.of(new Put(index.fixture.getWatermark(), 1, lastId, 2, "{}".getBytes(UTF_8))));
            }
        };
        RawConnection.Response response = deleteMatches("{'match_all': {}}");
        assertThat(response.status()).isEqualTo(409);
        assertThat(response.getText()).contains("\"total\":5000", "\"deleted\":4999", "\"version_conflicts\":1");
    }

    @Test
    void reportsARefreshThatTimesOut() throws IOException {
        RawConnection.Response response = server.sendPost(
                Access.WRITE,
                "/items/_delete_by_query?refresh=true&timeout=5s",
                "{'query': {'ids': {'values': ['1']}}}");
        assertPartialWrite(response, 1, 504);
        assertThat(response.getText()).contains("saved up to seq_no");
    }

    @Test
    void stopsABulkOfDeletesWhenItsKeyIsRevoked() throws IOException {
        server.deleteHook = server::revokeWriteKey;
        String body = IntStream.rangeClosed(1, DOCUMENT_COUNT)
                .mapToObj("{'delete': {'_id': '%d'}}\n"::formatted)
                .collect(Collectors.joining());

        JsonNode items =
                server.sendPost(Access.WRITE, "/items/_bulk", body).parseJson().required("items");

        assertThat(countDocuments()).isEqualTo(DOCUMENT_COUNT - 2000);
        assertThat(items.valueStream()
                        .skip(2000)
                        .map(item -> item.at("/delete/status").asInt()))
                .containsOnly(401);
    }

    @Test
    void repeatsAPageThatANodeRejectsOrDoesNotAnswer() throws IOException {
        index.fixture.failNextPointRequest(ApiException.rejected("busy"));
        AtomicBoolean failed = new AtomicBoolean();
        server.deleteHook = () -> {
            if (!failed.getAndSet(true)) {
                index.fixture.failNextPointRequest(ApiException.unavailable("no answer"));
            }
        };
        assertThat(deleteMatches("{'match_all': {}}").status()).isEqualTo(200);
        assertThat(countDocuments()).isZero();
    }
}
