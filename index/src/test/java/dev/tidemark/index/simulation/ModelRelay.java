package dev.tidemark.index.simulation;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.readpoint.RegionLink;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The relays of one region: a log with holes, the least retention that the replicas allow, and a read point. */
final class ModelRelay {
    private static final int CREDIT_BATCH_COUNT = 200;

    final Map<String, Map<ShardId, ReplicaStatus>> statusesByNode = new TreeMap<>();
    final Set<String> liveNodes = new TreeSet<>();

    /** The count of positions by which the subscriptions of a node stay behind the head. */
    final Map<String, Long> lagsByNode = new TreeMap<>();

    private final ModelHome home;
    private final NavigableMap<Long, Long> holeEndsByStart = new TreeMap<>();
    private long headSeqNo;
    long retainedPositionCount = 100;
    private long retainedFromSeqNo;
    Tick point = Tick.ZERO;
    boolean connected = true;
    boolean pointFrozen;

    /** Makes a subscription wait at a gap, as for a relay that is restarting. */
    boolean gapDeferred;

    ModelRelay(ModelHome home) {
        this.home = home;
    }

    /** Reconnects after home has dropped the records that the region missed. */
    void reconnectPastRetention() {
        home.appendTickIfNeeded();
        if (headSeqNo < home.getSeqNo()) {
            holeEndsByStart.put(headSeqNo, home.getSeqNo());
        }
        connected = true;
        headSeqNo = home.getSeqNo();
    }

    void advance() {
        headSeqNo = connected ? home.getSeqNo() : headSeqNo;
        for (Tick tick :
                home.ticks.subMap(point.seqNo(), false, headSeqNo, true).values()) {
            IndexMetadata index = getCatalog(tick).indexes().getFirst();
            if (!pointFrozen
                    && index.listShards(index.getActiveGeneration(ModelHome.REGION)).stream()
                            .allMatch(shard -> countHolders(shard, tick) > 0)) {
                point = tick;
            }
        }
        long minRetainedSeqNo = statusesByNode.values().stream()
                .flatMap(statuses -> statuses.values().stream())
                .mapToLong(ReplicaStatus::minRetainedSeqNo)
                .min()
                .orElse(0);
        long retentionSeqNo = getLatestTick().seqNo() - retainedPositionCount;
        retainedFromSeqNo = Math.max(retainedFromSeqNo, Math.min(minRetainedSeqNo, retentionSeqNo));
    }

    Tick getLatestTick() {
        return home.ticks.floorEntry(headSeqNo).getValue();
    }

    long countHolders(ShardId shard, Tick tick) {
        return liveNodes.stream()
                .map(node -> statusesByNode.get(node).get(shard))
                .filter(status -> status != null && status.heldTicks().contains(tick))
                .count();
    }

    RegionLink.View createView(long nanoTime) {
        Map<String, List<ReplicaStatus>> replicas = new LinkedHashMap<>();
        liveNodes.forEach(
                node -> replicas.put(node, List.copyOf(statusesByNode.get(node).values())));
        return new RegionLink.View(
                point, getCatalog(point), getCatalog(getLatestTick()), getLatestTick(), replicas, nanoTime);
    }

    ChannelClient createClient(String node, EventLoop loop) {
        return (afterSeqNo, _, filter, listener) -> new ModelSubscription(node, loop, afterSeqNo, filter, listener);
    }

    private Catalog getCatalog(Tick tick) {
        return home.catalogs.get(tick.catalogSeqNo());
    }

    private final class ModelSubscription implements ChannelClient.Subscription {
        private final String node;
        private final ShardFilter filter;
        private final ChannelClient.Listener listener;
        private final EventLoop.Timer timer;
        private long sentSeqNo;
        private boolean atGap;
        private int credit = CREDIT_BATCH_COUNT;

        ModelSubscription(
                String node, EventLoop loop, long afterSeqNo, ShardFilter filter, ChannelClient.Listener listener) {
            this.node = node;
            this.filter = filter;
            this.listener = listener;
            sentSeqNo = afterSeqNo;
            timer = loop.schedulePeriodically(Duration.ofMillis(20), this::sendBatches);
        }

        @Override
        public void releaseCredit(Batch batch) {
            credit++;
        }

        @Override
        public boolean isAtGap() {
            return atGap;
        }

        @Override
        public void close() {
            timer.cancel();
        }

        private void sendBatches() {
            while (sentSeqNo < headSeqNo - lagsByNode.getOrDefault(node, 0L) && credit > 0) {
                Map.Entry<Long, Long> hole = holeEndsByStart.floorEntry(sentSeqNo);
                if (sentSeqNo < retainedFromSeqNo || (hole != null && sentSeqNo < hole.getValue())) {
                    atGap = gapDeferred;
                    if (atGap) {
                        return;
                    }
                    sentSeqNo = getLatestTick().seqNo();
                    listener.onGap(new Checkpoint(getLatestTick(), getCatalog(getLatestTick())));
                    return;
                }
                Batch batch = home.batchesByLastSeqNo.higherEntry(sentSeqNo).getValue();
                List<LogRecord> records = batch.decodeRecords().stream()
                        .filter(record -> !(record instanceof DocumentRecord document)
                                || filter.range().contains(HashRange.hashId(document.id())))
                        .toList();
                sentSeqNo = batch.lastSeqNo();
                credit--;
                listener.onBatch(new Batch(
                        batch.firstSeqNo(), sentSeqNo, batch.tick(), RecordCodec.encodeRecords(records, false)));
            }
        }
    }
}
