package dev.tidemark.rig.simulation;

import dev.tidemark.channel.uplink.RoutingHomeClient;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.read.RegionReadExecutor;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.WriteClassifier;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WritePriority;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The gateway role of one process: the real read path and route to home, without HTTP. Every read is checked. */
final class GatewayNode {
    /** Outlasts an election, so that writes are resent. */
    static final Duration WRITE_TIMEOUT = Duration.ofSeconds(4);

    private static final Duration HOME_TIMEOUT = Duration.ofSeconds(2);

    /** Every document of one index, and the generation that answered. */
    record IndexScan(long indexId, int generation, List<DocumentRecord.Put> documents) {}

    private final String region;
    private final Checkers checkers;
    private final EventLoop loop;
    private final HomeClient home;
    private final WriteSender writeSender;
    private final WriteClassifier classifier;
    private final CatalogChangeSender changeSender;
    private final RegionReader reader;
    private int pendingReadCount;
    private long lowPriorityCount;

    GatewayNode(RoleContext context, Checkers checkers) {
        this.region = context.node().region();
        this.checkers = checkers;
        loop = context.loop();
        home = new RoutingHomeClient(context);
        writeSender = new WriteSender(context, home);
        classifier = new WriteClassifier(context.loop()::getNanoTime);
        changeSender = new CatalogChangeSender(context, home);
        reader = RegionReadExecutor.start(context, home, context.loop());
    }

    int getPendingReadCount() {
        return pendingReadCount;
    }

    CompletableFuture<List<WriteResult>> sendWrites(List<WriteOperation> operations) {
        WriteClassifier.Ticket ticket = classifier.classifyRequest(operations);
        lowPriorityCount += ticket.getPriority() == WritePriority.LOW ? operations.size() : 0;
        return writeSender.sendRequest(
                new WriteRequest(operations).withPriority(ticket.getPriority()),
                WRITE_TIMEOUT,
                loop.getNanoTime(),
                List.of(ticket),
                () -> {});
    }

    long getLowPriorityCount() {
        return lowPriorityCount;
    }

    CompletableFuture<CatalogResponse> callHome(CatalogChange change) {
        return changeSender.sendChange(change, HOME_TIMEOUT);
    }

    <R> CompletableFuture<R> callHome(Request<R> request) {
        return home.callLeader(Lane.REQUEST, request, false, HOME_TIMEOUT);
    }

    CompletableFuture<ReadResult<IndexScan>> readIndex(String indexName, FreshnessDemand demand) {
        long minimumSeqNo = checkers.points().getPoint(region).seqNo();
        pendingReadCount++;
        return reader.read(demand, session -> scanIndex(session, indexName)).whenComplete((result, failure) -> {
            pendingReadCount--;
            if (failure == null) {
                checkers.checkRead(result, demand, minimumSeqNo);
            } else {
                checkers.read().checkFailure(region, failure);
            }
        });
    }

    private static CompletableFuture<IndexScan> scanIndex(ReadSession session, String indexName) {
        IndexMetadata index = session.getCatalog().getIndex(indexName);
        Generation generation = session.getActiveGeneration(index);
        return session.scatter(
                        index.listShards(generation),
                        false,
                        shards -> new IndexNode.ScanRequest(shards, session.getWatermark()))
                .thenApply(responses -> new IndexScan(
                        index.id(),
                        generation.number(),
                        responses.stream()
                                .flatMap(response -> response.response().documents().stream())
                                .toList()));
    }
}
