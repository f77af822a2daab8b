package dev.tidemark.rig.simulation;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.Tick;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadResult;
import java.lang.ref.Reference;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** I4: every response and every held tick is the exact state at its position, and read points never decrease. */
final class ReadChecker extends Checker {
    private long exactReadCount;
    private boolean allowsRefusals;

    ReadChecker(Reference reference) {
        super("I4", reference);
    }

    long getExactReadCount() {
        return exactReadCount;
    }

    void checkHeldTick(ReplicaId replica, Tick tick, Optional<List<DocumentRecord.Put>> documents) {
        if (documents.isEmpty() || !history.containsTick(tick)) {
            reportViolation(replica + " reports " + tick + ", which it does not hold or home has not committed");
            return;
        }
        ShardId shard = replica.shard();
        HashRange range = HashRange.ofShard(
                shard.shardNumber(), history.getGeneration(shard).layout().shardCount());
        checkDocuments(replica.toString(), shard.indexId(), range, tick, documents.get());
    }

    void checkResult(ReadResult<GatewayNode.IndexScan> result, long minimumSeqNo) {
        ReadPoint point = result.point();
        String reader = "a read in region " + point.region();
        if (point.tick().seqNo() < minimumSeqNo) {
            reportViolation(reader + " uses " + point.tick() + " after the point has reached " + minimumSeqNo);
        }
        Catalog catalog = history.getCatalogAt(point.tick().seqNo());
        if (!catalog.equals(point.catalog())) {
            reportViolation(reader + " at " + point.tick() + " uses the catalog at seqNo "
                    + point.catalog().seqNo());
        }
        if (result instanceof ReadResult.Success<GatewayNode.IndexScan> success) {
            GatewayNode.IndexScan scan = success.value();
            List<DocumentRecord.Put> documents = scan.documents().stream()
                    .sorted(Comparator.comparingLong(document -> HashRange.hashId(document.id())))
                    .toList();
            checkDocuments(reader, scan.indexId(), HashRange.ALL, point.tick(), documents);
            exactReadCount++;
        }
    }

    /** Accepts status 429 from now on, in a run that overloads the index nodes. */
    void allowRefusals() {
        allowsRefusals = true;
    }

    void checkFailure(String region, Throwable failure) {
        if (!(Futures.unwrapFailure(failure) instanceof ApiException error
                && (error.getStatus() == 503 || (allowsRefusals && error.getStatus() == 429)))) {
            reportViolation("a read in region " + region + " fails with " + failure);
        }
    }

    private void checkDocuments(
            String reader, long indexId, HashRange range, Tick tick, List<DocumentRecord.Put> documents) {
        List<DocumentRecord> expected = history.listDocuments(indexId, range, tick.seqNo());
        expected.removeIf(document -> document instanceof DocumentRecord.Delete);
        if (!CommittedHistory.matchRecords(expected, documents)) {
            reportViolation(reader + " at " + tick + " has " + CommittedHistory.describeRecords(documents)
                    + ", expected " + CommittedHistory.describeRecords(expected));
        }
    }

    /** A replica answers under the mappings of the catalog at its tick. */
    void checkLayout(ShardId shard, long seqNo, Layout layout) {
        history.getCatalogAt(seqNo)
                .findIndex(shard.indexId())
                .flatMap(index -> index.findGeneration(shard.generation()))
                .map(generation -> generation.layout().mappingsJson())
                .filter(expected -> !expected.equals(layout.mappingsJson()))
                .ifPresent(expected -> reportViolation(shard + " at seqNo " + seqNo + " has the mappings "
                        + layout.mappingsJson() + ", expected " + expected));
    }
}
