package dev.tidemark.home.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.sequencer.CommittedReceipts;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.ProposedRecords;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.WriteDelivery;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs writes through a private leader that stores and sends nothing. A follower never runs that code, so its first
 * term would load it while every client waits.
 */
public final class LeaderWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWarmUp.class);
    private static final String INDEX_NAME = "warm-up";
    private static final long EPOCH_ID = 1;
    private static final Duration WRITE_TIMEOUT = Duration.ofHours(1);
    private static final int DOCUMENT_COUNT = 150;
    private static final String DEFINITION = """
            {"settings": {"number_of_shards": 1, "number_of_replicas": 0},
             "mappings": {"properties": {"text": {"type": "text"}, "keyword": {"type": "keyword"},
               "number": {"type": "long"}, "date": {"type": "date"}, "point": {"type": "geo_point"}}}}""";
    private static final String SOURCE = """
            {"text": "warm up", "keyword": "k", "number": 1, "date": "2020-01-01T00:00:00Z", "point": {"lat": 1, "lon": 2}}""";

    private LeaderWarmUp() {}

    /** Starts the writes on a thread of their own, and returns their response. A failure is logged. */
    public static CompletableFuture<WriteResponse> startWarmUp(Topology topology) {
        ThreadEventLoop loop = new ThreadEventLoop("home-warm-up", 1);
        return CompletableFuture.supplyAsync(() -> runWrites(loop, topology), loop)
                .thenCompose(Function.identity())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOG.warn("the warm-up of the write path has failed: {}", failure.toString());
                    }
                    loop.execute(loop::close);
                });
    }

    private static CompletableFuture<WriteResponse> runWrites(ThreadEventLoop loop, Topology topology) {
        Leader leader = createPrivateLeader(loop, AppliedState.createEmpty(topology), new EmptyStore());
        CatalogService catalogService = leader.getCatalogService();
        return catalogService
                .prepareCreation(new CreateIndexRequest(INDEX_NAME, DEFINITION.getBytes(UTF_8)))
                .thenCompose(catalogService::changeCatalog)
                .thenCompose(_ -> executeRequest(leader, createRequest()));
    }

    /** Creates a leader that does all its work on {@code loop}, and whose entries are discarded. */
    static Leader createPrivateLeader(EventLoop loop, AppliedState applied, DocumentReader store) {
        return new Leader(createPrivateTerm(loop), applied, store, new CommitTimeline(loop.getNanoTime()));
    }

    static LeaderTerm createPrivateTerm(EventLoop loop) {
        ProposedRecords proposedRecords = new ProposedRecords();
        LeaderTerm term = new LeaderTerm(
                new DiscardingLog(proposedRecords),
                1,
                EPOCH_ID,
                EpochCause.ELECTION,
                Settings.DEFAULTS,
                loop,
                loop,
                1,
                proposedRecords,
                new CommittedReceipts(),
                new SimpleMeterRegistry());
        term.memberVersions().markAsFounder();
        return term;
    }

    /** Also encodes and decodes the request and its response, as the transport would. */
    static CompletableFuture<WriteResponse> executeRequest(Leader leader, WriteRequest request) {
        var attempt = new WriteDelivery.Attempt(EPOCH_ID, 0, System.nanoTime() + WRITE_TIMEOUT.toNanos());
        WriteDelivery delivery = new WriteDelivery(UUID.randomUUID(), attempt, List.of());
        return leader.executeWrites(recodeMessage(request.withDelivery(delivery), WriteRequest.class))
                .thenApply(response -> recodeMessage(response, WriteResponse.class));
    }

    private static WriteRequest createRequest() {
        List<WriteOperation> operations = new ArrayList<>();
        for (int i = 0; i < DOCUMENT_COUNT; i++) {
            operations.add(createOperation(WriteOperation.Type.INDEX, i, SOURCE));
            operations.add(createOperation(WriteOperation.Type.UPDATE, i, "{\"doc\": {\"number\": 2}}"));
            operations.add(createOperation(WriteOperation.Type.UPDATE, i, "{\"script\": \"ctx._source.number += 1\"}"));
            operations.add(createOperation(WriteOperation.Type.DELETE, i, ""));
        }
        return new WriteRequest(operations);
    }

    private static WriteOperation createOperation(WriteOperation.Type type, int id, String body) {
        return new WriteOperation(type, INDEX_NAME, Integer.toString(id), body.getBytes(UTF_8), null);
    }

    private static <T> T recodeMessage(T message, Class<T> type) {
        return Json.BINARY_MAPPER.readValue(Json.BINARY_MAPPER.writeValueAsBytes(message), type);
    }

    private static final class EmptyStore implements DocumentReader {
        @Override
        public long getReadableSeqNo() {
            return 0;
        }

        @Override
        public DocumentState readDocument(DocumentKey key, boolean withSource) {
            return DocumentState.ABSENT;
        }
    }

    private record DiscardingLog(ProposedRecords proposedRecords) implements ReplicatedLog {
        @Override
        public CompletableFuture<Long> append(long term, byte[] payload) {
            proposedRecords.discardRecords();
            return CompletableFuture.completedFuture(0L);
        }

        @Override
        public Optional<String> findLeader() {
            return Optional.empty();
        }

        @Override
        public boolean isRecovered() {
            return true;
        }

        @Override
        public void rejoinAsEmpty(String reason) {}

        @Override
        public void close() {}
    }
}
