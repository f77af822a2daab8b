package dev.tidemark.index.simulation;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ChangePositions;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.record.Tick;
import dev.tidemark.mapping.Layouts;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The reference model: a home log with one index, and its exact state at every position. */
final class ModelHome {
    static final String REGION = "eu";

    /** The positions cross 2^32 early in every run. */
    static final long INDEX_ID = (1L << 32) - 200;

    final NavigableMap<Long, Batch> batchesByLastSeqNo = new TreeMap<>();
    final NavigableMap<Long, Catalog> catalogs = new TreeMap<>();
    final NavigableMap<Long, Tick> ticks = new TreeMap<>(Map.of(0L, Tick.ZERO));
    private final Map<String, NavigableMap<Long, DocumentRecord>> versionsById = new HashMap<>();
    private final Topology topology;
    private final History history;
    ClusterVersion clusterVersion = ClusterVersion.LATEST;
    private long seqNo = INDEX_ID - 1;
    private int highestGeneration = 1;
    private ChangePositions changes = ChangePositions.NONE;

    ModelHome(Topology topology, long epochId, List<List<String>> placement) {
        this.topology = topology;
        history = new History(List.of(new History.Epoch(epochId, 1)));
        catalogs.put(0L, Catalog.createEmpty(topology));
        appendCatalog(List.of(createGeneration(Generation.Source.HOME, placement, "text")), 1);
    }

    long getSeqNo() {
        return seqNo;
    }

    IndexMetadata getIndex() {
        return catalogs.lastEntry().getValue().indexes().getFirst();
    }

    void putDocument(String id, String title) {
        byte[] source = ("{\"title\":\"" + title + "\",\"views\":0}").getBytes(StandardCharsets.UTF_8);
        appendDocument(new DocumentRecord.Put(++seqNo, INDEX_ID, id, seqNo, source));
    }

    /** Returns false if {@code id} has no document. */
    boolean tryUpdateViews(String id, int viewCount) {
        NavigableMap<Long, DocumentRecord> versions = versionsById.get(id);
        if (versions == null || !(versions.lastEntry().getValue() instanceof DocumentRecord.Put put)) {
            return false;
        }
        AttributeValue views =
                new AttributeValue("views", 1, String.valueOf(viewCount).getBytes(StandardCharsets.UTF_8));
        appendDocument(new DocumentRecord.Update(
                ++seqNo,
                INDEX_ID,
                id,
                seqNo,
                ExternalVersion.NONE,
                put.contentSeqNo(),
                new AttributePatch(List.of(views))));
        return true;
    }

    void deleteDocument(String id) {
        appendDocument(new DocumentRecord.Delete(++seqNo, INDEX_ID, id, seqNo));
    }

    void appendTickIfNeeded() {
        if (ticks.lastKey() != seqNo) {
            appendTick();
        }
    }

    void appendTick() {
        appendBatch(List.of(createTick()));
    }

    /** Begins a rebuild, and aborts the one in progress. */
    void beginRebuild(Generation.Source source, List<List<String>> placement, String titleType) {
        Generation active = getIndex().getActiveGeneration(REGION);
        highestGeneration++;
        appendCatalog(List.of(active, createGeneration(source, placement, titleType)), active.number());
    }

    /** Records a change of the definition that needs no rebuild. */
    void changeDefinition() {
        changes = changes.recordDefinition(seqNo + 1);
        appendCatalog(getIndex().generations(), getIndex().activeGenerations());
    }

    void setRebuildPaused(boolean paused) {
        IndexMetadata index = getIndex();
        Generation target = index.getTargetGeneration().withPausedRegions(paused ? List.of(REGION) : List.of());
        appendCatalog(List.of(index.getActiveGeneration(REGION), target), index.activeGenerations());
    }

    void cutOver() {
        Generation target = getIndex().getTargetGeneration();
        appendCatalog(List.of(target), target.number());
    }

    /** Switches only a region that is not simulated. */
    void cutOverOtherRegion() {
        IndexMetadata index = getIndex();
        appendCatalog(
                index.generations(),
                Map.of(
                        REGION,
                        index.getActiveGeneration(REGION).number(),
                        "other",
                        index.getTargetGeneration().number()));
    }

    void moveReplicas(List<List<String>> placement) {
        Generation active = getIndex().getActiveGeneration(REGION);
        Generation moved = new Generation(
                active.number(), active.beginSeqNo(), active.layout(), active.source(), Map.of(REGION, placement));
        appendCatalog(List.of(moved), active.number());
    }

    /** Returns the documents and tombstones of {@code range} at {@code atSeqNo}, in key order. */
    List<DocumentRecord> listRecords(HashRange range, long atSeqNo) {
        return versionsById.entrySet().stream()
                .filter(entry -> range.contains(HashRange.hashId(entry.getKey())))
                .filter(entry -> entry.getValue().firstKey() <= atSeqNo)
                .map(entry -> entry.getValue().floorEntry(atSeqNo).getValue())
                .sorted(Comparator.comparingLong(record -> HashRange.hashId(record.id())))
                .toList();
    }

    BackfillChunk readChunk(BackfillRequest request, long mark) {
        List<DocumentRecord> records = new ArrayList<>();
        long end = request.range().end();
        int byteCount = 0;
        for (DocumentRecord record : listRecords(request.range(), mark)) {
            if (byteCount >= request.maxBytes()) {
                end = HashRange.hashId(record.id());
                break;
            }
            if (record.seqNo() > request.sinceSeqNo()) {
                records.add(record);
                byteCount += 40;
            }
        }
        return new BackfillChunk(
                new HashRange(request.range().start(), end), mark, history, RecordCodec.encodeRecords(records, true));
    }

    private Generation createGeneration(Generation.Source source, List<List<String>> placement, String titleType) {
        String body = "{\"settings\":{\"number_of_shards\":" + placement.size()
                + "},\"mappings\":{\"properties\":{\"views\":{\"type\":\"long\"},\"title\":{\"type\":\"" + titleType
                + "\"}}}}";
        Layout layout = Layouts.parseLayout(Json.MAPPER.readTree(body), null, Settings.DEFAULTS);
        return new Generation(highestGeneration, seqNo + 1, layout, source, Map.of(REGION, placement));
    }

    private void appendCatalog(List<Generation> generations, int activeGeneration) {
        appendCatalog(generations, Map.of(REGION, activeGeneration));
    }

    private void appendCatalog(List<Generation> generations, Map<String, Integer> activeGenerations) {
        Rebuild rebuild = new Rebuild(
                highestGeneration, Rebuild.State.STARTED, false, List.of(), null, List.of(), null, 0, Map.of());
        IndexMetadata index =
                new IndexMetadata(INDEX_ID, "listings", generations, activeGenerations, rebuild).withChanges(changes);
        Catalog catalog = Catalog.create(++seqNo, history, topology, List.of(index), Settings.DEFAULTS)
                .withClusterVersion(clusterVersion);
        catalogs.put(seqNo, catalog);
        appendBatch(List.of(new CatalogRecord(catalog), createTick()));
    }

    private Tick createTick() {
        Tick tick = new Tick(++seqNo, ticks.size(), catalogs.lastKey());
        ticks.put(seqNo, tick);
        return tick;
    }

    private void appendDocument(DocumentRecord record) {
        NavigableMap<Long, DocumentRecord> versions = versionsById.computeIfAbsent(record.id(), _ -> new TreeMap<>());
        versions.put(
                record.seqNo(),
                versions.isEmpty() ? record : versions.lastEntry().getValue().mergeRecord(record));
        appendBatch(List.of(record));
    }

    private void appendBatch(List<LogRecord> records) {
        batchesByLastSeqNo.put(seqNo, Batch.encodeRecords(records));
    }
}
