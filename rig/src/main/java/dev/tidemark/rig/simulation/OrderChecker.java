package dev.tidemark.rig.simulation;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.LogRecord;
import java.lang.ref.Reference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** I3: an older record never overwrites a newer one, and a shard receives a contiguous part of the history. */
final class OrderChecker extends Checker {
    OrderChecker(Reference reference) {
        super("I3", reference);
    }

    void checkOverwrite(ReplicaId replica, @Nullable DocumentRecord replaced, DocumentRecord record, boolean absent) {
        if (replaced != null && replaced.seqNo() > record.seqNo()) {
            reportViolation(replica + " overwrites id " + record.id() + " at seqNo " + replaced.seqNo() + " with seqNo "
                    + record.seqNo());
        }
        if (absent && replaced instanceof DocumentRecord.Put) {
            reportViolation(replica + " adds a second document with id " + record.id());
        }
    }

    /** A real replica would discard itself, which would hide the fault. */
    void checkMissingContent(ReplicaId replica, DocumentRecord.Update update, boolean chunkPending) {
        if (!chunkPending) {
            reportViolation(replica + " lacks the content of " + update);
        }
    }

    /** Returns a listener that checks each batch of a subscription before {@code listener} receives it. */
    ChannelClient.Listener checkStream(
            String node, long afterSeqNo, ShardFilter filter, ChannelClient.Listener listener) {
        return new ChannelClient.Listener() {
            private long seqNo = afterSeqNo;

            @Override
            public void onBatch(Batch batch) {
                checkBatch(node, seqNo, filter, batch);
                seqNo = batch.lastSeqNo();
                listener.onBatch(batch);
            }

            @Override
            public void onGap(Checkpoint checkpoint) {
                if (checkpoint.tick().seqNo() <= seqNo || !history.containsTick(checkpoint.tick())) {
                    reportViolation(node + " at seqNo " + seqNo + " continues after " + checkpoint.tick());
                }
                seqNo = checkpoint.tick().seqNo();
                listener.onGap(checkpoint);
            }
        };
    }

    private void checkBatch(String node, long seqNo, ShardFilter filter, Batch batch) {
        List<LogRecord> expected = history.listRecords(seqNo + 1, Math.max(seqNo + 1, batch.lastSeqNo())).stream()
                .filter(record -> !(record instanceof DocumentRecord document)
                        || (document.indexId() == filter.indexId()
                                && filter.range().contains(HashRange.hashId(document.id()))))
                .map(record -> record instanceof CatalogRecord(var catalog)
                        ? new CatalogRecord(catalog.withoutDefinitions())
                        : record)
                .toList();
        List<LogRecord> actual = batch.decodeRecords();
        if (batch.firstSeqNo() != seqNo + 1 || !CommittedHistory.matchRecords(expected, actual)) {
            reportViolation(node + " at seqNo " + seqNo + " receives " + CommittedHistory.describeRecords(actual)
                    + " from seqNo " + batch.firstSeqNo() + ", expected "
                    + CommittedHistory.describeRecords(expected));
        }
    }
}
