package dev.tidemark.channel;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.Tick;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/** A growing history of committed batches, from which tests feed log nodes and against which they check streams. */
public final class TestHistory {
    public static final long INDEX_ID = 7;

    private final List<Batch> batches = new ArrayList<>();
    private final NavigableMap<Long, LogRecord> records = new TreeMap<>();
    private final Random random;
    private Catalog catalog;
    private Tick tick = Tick.ZERO;
    private long nextSeqNo;

    /** Starts with an epoch at {@code firstSeqNo}. Two histories with different seeds conflict. */
    public TestHistory(Topology topology, long seed, long firstSeqNo) {
        random = new Random(seed);
        catalog = Catalog.createEmpty(topology);
        nextSeqNo = firstSeqNo;
        addCatalog(Settings.DEFAULTS);
    }

    /** Adds a catalog record that opens a new epoch. */
    public Batch addCatalog(Settings settings) {
        return addCatalog(settings, random.nextLong());
    }

    public Batch addCatalog(Settings settings, long epochId) {
        List<History.Epoch> epochs = new ArrayList<>(catalog.history().epochs());
        epochs.add(new History.Epoch(epochId, nextSeqNo));
        catalog = Catalog.create(nextSeqNo++, new History(epochs), catalog.topology(), List.of(), settings);
        return addRecords(List.of(new CatalogRecord(catalog), createTick()));
    }

    /** Adds a catalog record with {@code topology}, in a new epoch. */
    public Batch addTopology(Topology topology) {
        catalog = Catalog.create(catalog.seqNo(), catalog.history(), topology, List.of(), catalog.settings());
        return addCatalog(catalog.settings());
    }

    /** Adds the catalog record of a re-seed at {@code seqNo}, in a batch that covers the unused positions. */
    public Batch addReseed(long seqNo) {
        long firstSeqNo = nextSeqNo;
        History history = new History(
                catalog.history().appendEpoch(random.nextLong(), seqNo).epochs(), seqNo);
        catalog = Catalog.create(seqNo, history, catalog.topology(), List.of(), catalog.settings());
        nextSeqNo = seqNo + 1;
        Batch batch = addRecords(List.of(new CatalogRecord(catalog), createTick()));
        batches.set(batches.size() - 1, new Batch(firstSeqNo, batch.lastSeqNo(), batch.tick(), batch.payload()));
        return batches.getLast();
    }

    /** Adds the epoch of a restore, in a batch that covers the unused positions. */
    public void addRestore() {
        long firstSeqNo = nextSeqNo;
        nextSeqNo += History.SKIPPED_SEQ_NO_COUNT - 1;
        History history = catalog.history().appendEpoch(random.nextLong(), firstSeqNo);
        catalog = Catalog.create(nextSeqNo++, history, catalog.topology(), List.of(), catalog.settings());
        Batch batch = addRecords(List.of(new CatalogRecord(catalog), createTick()));
        batches.set(batches.size() - 1, new Batch(firstSeqNo, batch.lastSeqNo(), batch.tick(), batch.payload()));
    }

    public Batch addDocuments(int documentCount, int sourceBytes, boolean withTick) {
        List<LogRecord> added = new ArrayList<>();
        for (int i = 0; i < documentCount; i++) {
            byte[] source = new byte[sourceBytes];
            random.nextBytes(source);
            long indexId = random.nextInt(10) == 0 ? INDEX_ID + 1 : INDEX_ID;
            added.add(new DocumentRecord.Put(nextSeqNo++, indexId, "id-" + random.nextInt(1000), 1, source));
        }
        if (withTick) {
            added.add(createTick());
        }
        return addRecords(added);
    }

    /** Adds a batch that only relays can handle, since its payload cannot be decoded. */
    public Batch addOpaqueBatch(byte[] payload, boolean withTick) {
        long firstSeqNo = nextSeqNo++;
        Tick lastTick = withTick ? createTick() : null;
        batches.add(new Batch(firstSeqNo, getHeadSeqNo(), lastTick, payload));
        return batches.getLast();
    }

    public List<Batch> listBatches() {
        return batches;
    }

    public List<Long> listSeqNos(long afterSeqNo, long lastSeqNo, ShardFilter filter) {
        return records.subMap(afterSeqNo, false, lastSeqNo, true).values().stream()
                .filter(record -> !(record instanceof DocumentRecord document)
                        || (document.indexId() == filter.indexId()
                                && filter.range().contains(HashRange.hashId(document.id()))))
                .map(LogRecord::seqNo)
                .toList();
    }

    public LogRecord getRecord(long seqNo) {
        return records.get(seqNo);
    }

    public long getHeadSeqNo() {
        return nextSeqNo - 1;
    }

    public Checkpoint getCheckpoint() {
        return new Checkpoint(tick, catalog);
    }

    private Tick createTick() {
        tick = new Tick(nextSeqNo++, tick.number() + 1, catalog.seqNo());
        return tick;
    }

    private Batch addRecords(List<LogRecord> added) {
        added.forEach(record -> records.put(record.seqNo(), record));
        batches.add(Batch.encodeRecords(added));
        return batches.getLast();
    }
}
