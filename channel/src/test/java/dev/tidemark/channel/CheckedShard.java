package dev.tidemark.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.Tick;
import java.util.ArrayList;
import java.util.List;

/** A subscriber that fails the test unless it receives exactly its records of one history, in order. */
public final class CheckedShard implements ChannelClient.Listener {
    private final TestHistory history;
    private final ShardFilter filter;
    private final ChannelClient.Subscription subscription;
    private final List<Batch> unreleased = new ArrayList<>();
    private boolean releasing = true;
    private long seqNo;
    private int gapCount;

    public CheckedShard(TestHistory history, ChannelClient client, ShardFilter filter) {
        this.history = history;
        this.filter = filter;
        this.subscription = client.subscribe(0, History.EMPTY, filter, this);
    }

    @Override
    public void onBatch(Batch batch) {
        List<LogRecord> records = batch.decodeRecords();
        assertThat(batch.firstSeqNo()).isEqualTo(seqNo + 1);
        assertThat(records.stream().map(LogRecord::seqNo).toList())
                .isEqualTo(history.listSeqNos(seqNo, batch.lastSeqNo(), filter));
        for (LogRecord record : records) {
            if (record instanceof DocumentRecord.Put put) {
                assertThat(put.source()).isEqualTo(((DocumentRecord.Put) history.getRecord(put.seqNo())).source());
            } else {
                assertThat(record).isEqualTo(history.getRecord(record.seqNo()));
            }
            if (record instanceof Tick tick) {
                assertThat(tick).isEqualTo(batch.tick()).isEqualTo(records.getLast());
            }
        }
        seqNo = batch.lastSeqNo();
        unreleased.add(batch);
        setReleasing(releasing);
    }

    @Override
    public void onGap(Checkpoint checkpoint) {
        assertThat(checkpoint.tick().seqNo()).isGreaterThan(seqNo);
        seqNo = checkpoint.tick().seqNo();
        assertThat(checkpoint.tick()).isEqualTo(history.getRecord(seqNo));
        assertThat(new CatalogRecord(checkpoint.catalog()))
                .isEqualTo(history.getRecord(checkpoint.tick().catalogSeqNo()));
        gapCount++;
    }

    public void setReleasing(boolean releasing) {
        this.releasing = releasing;
        if (releasing) {
            unreleased.forEach(subscription::releaseCredit);
            unreleased.clear();
        }
    }

    public long getUnreleasedBytes() {
        return unreleased.stream().mapToLong(batch -> batch.payload().length).sum();
    }

    public long getSeqNo() {
        return seqNo;
    }

    public int getGapCount() {
        return gapCount;
    }

    public boolean isCurrent() {
        return seqNo >= history.getCheckpoint().tick().seqNo();
    }
}
