package dev.tidemark.rig.simulation;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Every record that home has committed: the contents of the in-memory log and store, and the checkers' reference. The
 * ids of the workload have distinct hashes, so a hash identifies a document of an index.
 */
final class CommittedHistory {
    private final List<LogEntry> entries = new ArrayList<>();
    private final List<AppliedState> states = new ArrayList<>();
    private final NavigableMap<Long, LogRecord> records = new TreeMap<>();
    private final Map<Long, DocumentState> documentStatesBySeqNo = new HashMap<>();
    private final NavigableMap<Long, Catalog> catalogs = new TreeMap<>();
    private final NavigableMap<Long, Long> writeSeqNosByCommitTime = new TreeMap<>();
    private final Map<Long, NavigableMap<Long, NavigableMap<Long, DocumentRecord>>> versionsByIndexAndHash =
            new HashMap<>();

    CommittedHistory(Topology topology) {
        states.add(AppliedState.createEmpty(topology));
        catalogs.put(0L, getState().catalog());
    }

    void addEntry(LogEntry entry, long nanoTime) {
        Batch batch = entry.batch();
        AppliedState previous = getState();
        Catalog catalog = batch.findCatalog().orElse(previous.catalog());
        Tick tick = Objects.requireNonNullElse(batch.tick(), previous.tick());
        entries.add(entry);
        states.add(new AppliedState(LogPosition.NONE, batch.lastSeqNo(), tick, catalog));
        catalogs.put(catalog.seqNo(), catalog);
        for (LogRecord record : batch.decodeRecords()) {
            records.put(record.seqNo(), record);
            if (record instanceof DocumentRecord document) {
                writeSeqNosByCommitTime.put(nanoTime, document.seqNo());
                addVersion(document);
            }
        }
    }

    private void addVersion(DocumentRecord record) {
        DocumentState previous = getDocumentState(record.indexId(), record.id(), record.seqNo());
        documentStatesBySeqNo.put(record.seqNo(), previous.applyRecord(record));
        NavigableMap<Long, DocumentRecord> versions = getVersionsByHash(record.indexId())
                .computeIfAbsent(HashRange.hashId(record.id()), _ -> new TreeMap<>());
        versions.put(
                record.seqNo(),
                versions.isEmpty() ? record : versions.lastEntry().getValue().mergeRecord(record));
    }

    DocumentState getDocumentState(long indexId, String id, long seqNo) {
        long hash = HashRange.hashId(id);
        List<DocumentRecord> documents = listDocuments(indexId, new HashRange(hash, hash + 1), seqNo);
        return documents.isEmpty()
                ? DocumentState.ABSENT
                : Objects.requireNonNull(
                        documentStatesBySeqNo.get(documents.getFirst().seqNo()));
    }

    /** Loses the entries after the first {@code entryCount}, and opens the epoch of a restore there. No log node may be running. */
    void restoreBackup(int entryCount, long epochId, long nanoTime) {
        AppliedState saved = getStateAfter(entryCount);
        entries.subList(entryCount, entries.size()).clear();
        states.subList(entryCount + 1, states.size()).clear();
        records.tailMap(saved.seqNo(), false).clear();
        catalogs.tailMap(saved.seqNo(), false).clear();
        writeSeqNosByCommitTime.values().removeIf(seqNo -> seqNo > saved.seqNo());
        versionsByIndexAndHash.values().stream()
                .flatMap(versionsByHash -> versionsByHash.values().stream())
                .forEach(versions -> versions.tailMap(saved.seqNo(), false).clear());

        long firstSeqNo = saved.seqNo() + 1;
        History history =
                saved.catalog().history().appendEpoch(epochId, firstSeqNo).appendEpoch(epochId, firstSeqNo + 1);
        Catalog catalog = saved.catalog().withSeqNo(firstSeqNo + 1).withHistory(history);
        Tick tick = new Tick(catalog.seqNo() + 1, saved.tick().number() + 1, catalog.seqNo());
        byte[] payload =
                Batch.encodeRecords(List.of(new CatalogRecord(catalog), tick)).payload();
        addEntry(
                new LogEntry(epochId, 0, new Batch(firstSeqNo, tick.seqNo(), tick, payload), Map.of(), List.of()),
                nanoTime);
    }

    int getEntryCount() {
        return entries.size();
    }

    LogEntry getEntry(int entryIndex) {
        return entries.get(entryIndex);
    }

    AppliedState getState() {
        return states.getLast();
    }

    AppliedState getStateAfter(int entryCount) {
        return states.get(entryCount);
    }

    Catalog getCatalogAt(long seqNo) {
        return catalogs.floorEntry(seqNo).getValue();
    }

    boolean hasBeenVoter(String region, String relay) {
        return catalogs.values().stream()
                .anyMatch(catalog -> catalog.topology().listVotingRelays(region).contains(relay));
    }

    /** Returns the positions of the catalog at {@code seqNo} and of every later one. */
    Set<Long> listCatalogSeqNosFrom(long seqNo) {
        return catalogs.tailMap(catalogs.floorKey(seqNo)).keySet();
    }

    /** Returns the nodes that hold {@code shard} at {@code seqNo}, if {@code region} then holds it. */
    List<String> listHolders(String region, ShardId shard, long seqNo) {
        return getCatalogAt(seqNo)
                .findIndex(shard.indexId())
                .flatMap(index -> index.findHeldGeneration(region, shard.generation()))
                .map(generation -> generation.listReplicaNodes(region, shard.shardNumber()))
                .orElse(List.of());
    }

    /** Returns the shards that answer in {@code region} at {@code seqNo}. */
    List<ShardId> listActiveShards(String region, long seqNo) {
        List<ShardId> shards = new ArrayList<>();
        for (IndexMetadata index : getCatalogAt(seqNo).indexes()) {
            shards.addAll(index.listShards(index.getActiveGeneration(region)));
        }
        return shards;
    }

    /** Returns the generation of {@code shard}, also if it is no longer in use. */
    Generation getGeneration(ShardId shard) {
        return catalogs.tailMap(shard.indexId()).values().stream()
                .flatMap(catalog ->
                        catalog
                                .findIndex(shard.indexId())
                                .flatMap(index -> index.findGeneration(shard.generation()))
                                .stream())
                .findFirst()
                .orElseThrow();
    }

    /** Returns the records from {@code firstSeqNo} to {@code lastSeqNo}, both inclusive. */
    Collection<LogRecord> listRecords(long firstSeqNo, long lastSeqNo) {
        return records.subMap(firstSeqNo, true, lastSeqNo, true).values();
    }

    boolean containsTick(Tick tick) {
        return tick.equals(records.get(tick.seqNo()));
    }

    /** Returns the position of the last write that was committed before {@code nanoTime}, or 0. */
    long getLastWriteSeqNoBefore(long nanoTime) {
        Map.Entry<Long, Long> entry = writeSeqNosByCommitTime.lowerEntry(nanoTime);
        return entry == null ? 0 : entry.getValue();
    }

    /** Returns the whole documents and tombstones of {@code range} as of {@code seqNo}, in hash order. */
    List<DocumentRecord> listDocuments(long indexId, HashRange range, long seqNo) {
        List<DocumentRecord> documents = new ArrayList<>();
        for (NavigableMap<Long, DocumentRecord> versions :
                getVersionsByHash(indexId).subMap(range.start(), range.end()).values()) {
            Map.Entry<Long, DocumentRecord> version = versions.floorEntry(seqNo);
            if (version != null) {
                documents.add(version.getValue());
            }
        }
        return documents;
    }

    /** Returns whether both lists have equal records, in the same order. */
    static boolean matchRecords(List<? extends LogRecord> first, List<? extends LogRecord> second) {
        boolean equal = first.size() == second.size();
        for (int i = 0; equal && i < first.size(); i++) {
            equal = (first.get(i) instanceof DocumentRecord.Put left
                            && second.get(i) instanceof DocumentRecord.Put right)
                    ? left.seqNo() == right.seqNo()
                            && left.contentSeqNo() == right.contentSeqNo()
                            && left.version() == right.version()
                            && left.externalVersion().equals(right.externalVersion())
                            && left.id().equals(right.id())
                            && Arrays.equals(left.source(), right.source())
                    : first.get(i).equals(second.get(i));
        }
        return equal;
    }

    static List<String> describeRecords(List<? extends LogRecord> records) {
        return records.stream()
                .map(record -> (record instanceof DocumentRecord document ? document.id() : "") + "@" + record.seqNo())
                .toList();
    }

    private NavigableMap<Long, NavigableMap<Long, DocumentRecord>> getVersionsByHash(long indexId) {
        return versionsByIndexAndHash.computeIfAbsent(indexId, _ -> new TreeMap<>());
    }
}
