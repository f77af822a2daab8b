package dev.tidemark.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.LostHistories;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.protocol.history.BackupContents;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.history.PastIndexes;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.tools.LiteralJson;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the changes of one index that a region holds beyond the history that it shares with a backup and with home.
 * Positions are comparable only within that shared history. Not thread-safe.
 */
public final class IndexExport {
    static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

    private static final int MAX_HIT_PAGE_SIZE = 100;
    private static final int ID_PAGE_SIZE = 5_000;
    private static final int HIT_DEPTH = 4;
    static final String RELAY_FAILURE_MESSAGE = "a relay failed while its log was read; export again";

    private final SurvivingHistory survivor;
    private final RestTarget gateway;
    private final BackupContents backup;
    private final Consumer<String> log;
    /** Its watermark is the end of the relays' logs. Searches answer at {@code readPointSeqNo}. */
    private final RegionHistory region;

    /** For an index that the region does not serve, the position from which the logs must have every write. */
    private final long readPointSeqNo;

    private final long servedSeqNo;
    private final boolean isServed;
    private final LogTail tail = new LogTail();
    private final ExportHeader header;
    private final long sharedBackupSeqNo;
    private final boolean backupHasIndex;
    /** Whether every gateway can parse {@link ExternalVersion.Origin#LOST_DELETE}. */
    private final boolean marksLostDeletes;
    /** The position through which home or the backup has the tombstones of the region's history. */
    private final long knownTombstonesSeqNo;

    /** Fails if the region holds nothing that home or the backup lacks. {@code log} receives what the file may lack. */
    public IndexExport(SurvivingHistory survivor, BackupContents backup, String indexName, Consumer<String> log)
            throws IOException {
        this.survivor = survivor;
        gateway = survivor.gateway();
        this.backup = backup;
        this.log = log;
        RegionHistory readPoint = survivor.readPoint();
        servedSeqNo = readPoint.watermark();
        region = survivor.logEnd();
        History history = new History(region.epochs());
        Catalog backupCatalog = backup.readCatalog();
        sharedBackupSeqNo = survivor.findCommonSeqNo(backup);
        long afterSeqNo = sharedBackupSeqNo;
        long sharedHomeSeqNo = sharedBackupSeqNo;
        if (region.homeEpochs() != null) {
            History homeHistory = new History(region.homeEpochs());
            sharedHomeSeqNo = LostHistories.findSharedWriteSeqNo(history, region.watermark(), homeHistory);
            if (survivor.followsHome()) {
                throw new IOException("the region follows home, so it holds no write that home lacks; export from a"
                        + " region that 'status' shows in the state mismatch");
            }
            afterSeqNo = Math.min(afterSeqNo, sharedHomeSeqNo);
        } else if (region.watermark() < backup.getSeqNo() && afterSeqNo == region.watermark()) {
            throw new IOException("the region's watermark " + region.watermark() + " is below the backup's seq_no "
                    + backup.getSeqNo() + ", so it has nothing to export");
        }
        List<ServedIndex> indexes = survivor.listIndexes();
        ServedIndex index = selectIndex(indexes, indexName, "the region");
        knownTombstonesSeqNo = sharedHomeSeqNo;
        backupHasIndex = index.id() <= sharedBackupSeqNo
                && backupCatalog.collectStoredIndexIds().contains(index.id());
        // Otherwise a search by its name would read another index, or none.
        isServed = readPoint.indexes().stream()
                .anyMatch(served -> served.id() == index.id() && served.name().equals(index.name()));
        readPointSeqNo = isServed || index.id() > readPoint.watermark()
                ? readPoint.watermark()
                : Math.max(afterSeqNo, index.id());
        // The definitions where the histories part tell a lost change from one at the recovered home.
        Optional<PastIndexes> base = sharedHomeSeqNo == sharedBackupSeqNo && sharedBackupSeqNo == backup.getSeqNo()
                ? Optional.of(new PastIndexes(
                        region.epochs(),
                        ServedIndex.describeIndexes(backupCatalog, region.name()),
                        EncodedCatalog.encodeCatalog(backupCatalog)))
                : survivor.fetchPastIndexes(sharedHomeSeqNo);
        Optional<List<ServedIndex>> baseIndexes = base.map(PastIndexes::indexes);
        Map<String, String> baseIndexNamesByAlias = new TreeMap<>();
        ServedIndex baseIndex = null;
        for (ServedIndex past : baseIndexes.orElse(List.of())) {
            past.aliases().forEach(alias -> baseIndexNamesByAlias.put(alias, past.name()));
            baseIndex = past.id() == index.id() ? past : baseIndex;
        }
        Catalog catalog = survivor.findCatalog();
        marksLostDeletes = catalog != null && catalog.supports(ClusterVersion.V0_5);
        header = new ExportHeader(
                ExportHeader.FORMAT_VERSION,
                afterSeqNo,
                region.watermark(),
                region.epochs(),
                catalog == null ? index : ExportHeader.describeIndex(catalog, index.name(), region.name()),
                baseIndexes.isPresent() ? sharedHomeSeqNo : 0,
                baseIndex,
                indexes.stream().flatMap(other -> other.aliases().stream()).toList(),
                baseIndexNamesByAlias,
                indexes.stream().map(ServedIndex::name).toList(),
                false,
                null,
                survivor.findFormerHome(backupCatalog.topology().homeRegion()),
                catalog == null ? null : ExportHeader.encodeWithOneIndex(catalog, index.id()),
                base.map(PastIndexes::catalog)
                        .map(past -> ExportHeader.encodeWithOneIndex(past.decodeCatalog(), index.id()))
                        .orElse(null),
                survivor.coveredRelays(),
                0,
                0,
                null,
                false);
    }

    /** Returns what only {@code recover} would otherwise repeat, or null through a gateway of release 0.4.0. */
    public @Nullable UnexportedChanges fetchUnexportedChanges() throws IOException {
        Catalog catalog = survivor.findCatalog();
        if (catalog == null) {
            return null;
        }
        Catalog base = RecoveryPlan.fetchBase(survivor, backup, knownTombstonesSeqNo);
        UnexportedChanges changes = UnexportedChanges.fetchChanges(survivor, base, catalog, knownTombstonesSeqNo);
        List<String> names = changes.listWrittenIndexNames(base);
        if (!names.isEmpty()) {
            log.accept("the deleted indexes " + names + " have later writes, which only 'recover' copies");
        }
        return changes;
    }

    static ServedIndex selectIndex(List<ServedIndex> indexes, String name, String sourceDescription)
            throws IOException {
        return indexes.stream()
                .filter(candidate -> candidate.hasNameOrAlias(name))
                .findFirst()
                .orElseThrow(() -> new IOException(sourceDescription + " has no index [" + name + "]; it has "
                        + indexes.stream().map(ServedIndex::name).toList()));
    }

    static RegionHistory fetchHistory(RestTarget gateway) throws IOException {
        return fetchHistory(gateway, "/_history?timeout=20s");
    }

    static RegionHistory fetchHomeHistory(RestTarget gateway) throws IOException {
        return fetchHistory(gateway, "/_history/home");
    }

    private static RegionHistory fetchHistory(RestTarget gateway, String path) throws IOException {
        return Json.MAPPER.treeToValue(
                gateway.executeWithRetries(RestRequest.create("GET", path), RETRY_TIMEOUT)
                        .requireJson(),
                RegionHistory.class);
    }

    /** Returns a summary of the rows. Fails if they lack more than {@code accepted}. */
    public String writeRows(Writer file, AcceptedLoss accepted, @Nullable UnexportedChanges unexportedChanges)
            throws IOException {
        RelayDeletes logs = new RelayDeletes(gateway, region, header.index().id());
        long tailGapEndSeqNo = logs.scanRecords(
                getTailAfterSeqNo(), region.watermark(), true, records -> records.forEach(tail::addRecord));
        long deletesAfterSeqNo = Math.max(header.afterSeqNo(), header.index().id());
        // The first line precedes the scan that exports the deletes.
        long expectedMissingSeqNo =
                accepted.tombstones() ? logs.scanRecords(deletesAfterSeqNo, readPointSeqNo, false, _ -> {}) : 0;
        ExportWriter output = new ExportWriter(
                file,
                header.withOmissions(
                        tailGapEndSeqNo > knownTombstonesSeqNo ? servedSeqNo : 0,
                        expectedMissingSeqNo,
                        unexportedChanges),
                Objects.requireNonNullElse(
                        survivor.findCatalog(), backup.readCatalog().withHistory(new History(region.epochs()))));
        exportTail(logs, output, accepted, tailGapEndSeqNo);
        long lastMissingSeqNo =
                logs.scanRecords(deletesAfterSeqNo, readPointSeqNo, false, deletes -> exportDeletes(deletes, output));
        header.withOmissions(0, lastMissingSeqNo, null).checkDerivedDeletes(knownTombstonesSeqNo);
        if (lastMissingSeqNo > 0) {
            String gap = "the relays' logs lack records through seq_no " + lastMissingSeqNo
                    + ", so an id that was both created and deleted"
                    + " between the backup and that position gets no delete, and can be created again";
            reportGap(gap, lastMissingSeqNo, accepted.tombstones(), "--allow-missing-deletes");
            deriveDeletes(output);
        }
        if (isServed) {
            exportPuts(output);
        }
        if (output.getRowCount() == 0
                && region.homeEpochs() == null
                && new History(region.epochs()).findRestoreSeqNo(region.watermark()) > header.afterSeqNo()) {
            throw new IOException("the region has followed a restored home since this backup, and holds no later write"
                    + " to the index; the writes that home lost are only in a region that has not");
        }

        return output.writeTrailer();
    }

    private long getTailAfterSeqNo() {
        return Math.max(header.afterSeqNo(), readPointSeqNo);
    }

    /** Exports the writes that no search shows. It scans them a second time, because a file must have only the last row of an id. */
    private void exportTail(RelayDeletes logs, ExportWriter output, AcceptedLoss accepted, long lastMissingSeqNo)
            throws IOException {
        boolean allowsGap = accepted.unservedWrites();
        long afterSeqNo = getTailAfterSeqNo();
        IOConsumer<DocumentRecord> rowWriter = output::writeRecord;
        // The put of an updated document can precede afterSeqNo.
        long rescanAfterSeqNo = tail.listPendingUpdates().stream()
                .mapToLong(update -> update.contentSeqNo() - 1)
                .filter(seqNo -> seqNo >= readPointSeqNo)
                .reduce(afterSeqNo, Math::min);
        logs.scanRecords(
                rescanAfterSeqNo, region.watermark(), true, records -> tail.emitLastStates(records, rowWriter));
        if (output.getRowCount() + tail.listPendingUpdates().size() != tail.getIdCount()) {
            throw new IOException(RELAY_FAILURE_MESSAGE);
        }
        if (isServed) {
            exportSearchableUpdates(rowWriter);
        }
        if (backupHasIndex && !tail.listPendingUpdates().isEmpty()) {
            backup.scanDocuments(
                    header.index().id(),
                    records -> tail.emitLastStates(
                            records.stream()
                                    .filter(record -> record.seqNo() <= header.afterSeqNo())
                                    .toList(),
                            rowWriter));
        }
        if (lastMissingSeqNo > 0 && !accepted.servedWrites()) {
            requireLatestRegion();
        }
        List<DocumentRecord.Update> lostUpdates = tail.listPendingUpdates();
        if (!lostUpdates.isEmpty()) {
            String gap =
                    "the relays' logs lack the documents of " + lostUpdates.size() + " attribute updates, such as ["
                            + lostUpdates.getFirst().id() + "], so the file lacks those updates";
            reportGap(
                    gap,
                    lostUpdates.stream().mapToLong(DocumentRecord::seqNo).max().orElseThrow(),
                    allowsGap,
                    "--allow-missing-writes");
        }
        if (lastMissingSeqNo > 0) {
            String gap = "the relays' logs lack records between " + (isServed ? "the region's watermark " : "seq_no ")
                    + readPointSeqNo + " and seq_no " + lastMissingSeqNo
                    + ", so the file lacks those writes and deletes";
            reportGap(gap, lastMissingSeqNo, allowsGap, "--allow-missing-writes");
        }
    }

    /** The replicas of a region with a later read point have the writes that the logs lack. */
    private void requireLatestRegion() throws IOException {
        JsonNode regions = gateway.executeWithRetries(RestRequest.create("GET", "/_replication"), RETRY_TIMEOUT)
                .requireJson()
                .path("regions");
        for (Map.Entry<String, JsonNode> other : regions.properties()) {
            long watermark = other.getValue().path("watermark").asLong(0);
            if (other.getValue().path("history_mismatch").asBoolean(false)
                    && watermark > servedSeqNo
                    && watermark <= region.watermark()) {
                throw new IOException(
                        "the relays' logs lack records after the region's watermark " + servedSeqNo
                                + ", which region [" + other.getKey() + "] serves through seq_no " + watermark
                                + "; use a gateway of that region. If it cannot be searched, run 'export' with --allow-missing-writes");
            }
        }
    }

    /** Exports the pending updates whose documents were put by the read point, or loaded before a re-seed that it has yet to pass. */
    private void exportSearchableUpdates(IOConsumer<DocumentRecord> rowWriter) throws IOException {
        long maxContentSeqNo = Math.max(
                readPointSeqNo, LostHistories.createHistory(region.epochs()).reseedSeqNo());
        List<String> ids = tail.listPendingUpdates().stream()
                .filter(update -> update.contentSeqNo() <= maxContentSeqNo)
                .map(DocumentRecord::id)
                .toList();
        int pageSize = MAX_HIT_PAGE_SIZE;
        for (int start = 0; start < ids.size(); ) {
            List<String> page = ids.subList(start, Math.min(ids.size(), start + pageSize));
            ObjectNode search = createSourceSearch(page.size());
            search.putObject("query").putObject("ids").putPOJO("values", page);
            RestResponse response = sendRead("_search", search);
            if (exceedsLimit(response) && page.size() > 1) {
                pageSize = page.size() / 2;
                continue;
            }
            for (JsonNode hit : parseRead(response).requiredAt("/hits/hits")) {
                rowWriter.accept(tail.applyPendingUpdate(
                        hit.required("_id").asString(),
                        Json.MAPPER.writeValueAsString(hit.required("_source")).getBytes(UTF_8)));
            }
            start += page.size();
        }
    }

    private static ObjectNode createSourceSearch(int pageSize) {
        ObjectNode search = Json.MAPPER.createObjectNode().put("size", pageSize).put("track_total_hits", false);
        search.putObject("_source").put("ignore_mapping", true);
        return search;
    }

    /** Fails if home may lack the records through {@code lastMissingSeqNo}, unless {@code allowsGap}. */
    private void reportGap(String description, long lastMissingSeqNo, boolean allowsGap, String option)
            throws IOException {
        if (lastMissingSeqNo > knownTombstonesSeqNo && !allowsGap) {
            throw new IOException(description
                    + "; start any relay that is down, use another region, restore a later backup, or accept that with "
                    + option);
        }
        log.accept(description);
    }

    private void exportPuts(ExportWriter output) throws IOException {
        long lastSeqNo = header.afterSeqNo();
        int pageSize = MAX_HIT_PAGE_SIZE;
        while (true) {
            ObjectNode search = createSourceSearch(pageSize).put("version", true);
            search.putArray("stored_fields").add("_source").add(ExternalVersion.FIELD_NAME);
            ArrayNode sort = search.putArray("sort").add("_seq_no");
            ArrayNode searchAfter = search.putArray("search_after").add(lastSeqNo);
            if (output.needsContentSeqNo(header.index().id())) {
                // The value of _doc is the position of the last put.
                sort.add("_doc");
                searchAfter.add(Long.MAX_VALUE);
            }
            RestResponse response = sendRead("_search", search);
            if (exceedsLimit(response) && pageSize > 1) {
                pageSize /= 2;
                continue;
            }
            JsonNode hits = parseRead(response).requiredAt("/hits/hits");
            if (hits.isEmpty()) {
                return;
            }
            for (JsonNode hit : hits) {
                lastSeqNo = hit.requiredAt("/sort/0").asLong();
                long contentSeqNo =
                        hit.required("sort").required(sort.size() - 1).asLong();
                if (!tail.containsId(hit.required("_id").asString())) {
                    output.writeRow(
                            ((ObjectNode) hit).retain("_id", "_version", ExternalVersion.FIELD_NAME, "_source"),
                            contentSeqNo);
                }
            }
            pageSize = Math.min(MAX_HIT_PAGE_SIZE, pageSize + 1);
        }
    }

    /** Without the log, a delete shows only as an id of the backup that the region lacks. */
    private void deriveDeletes(ExportWriter output) throws IOException {
        if (backupHasIndex) {
            backup.scanDocuments(
                    header.index().id(),
                    records -> exportDeletes(
                            records.stream()
                                    .filter(record -> record.seqNo() <= sharedBackupSeqNo)
                                    .filter(record -> record instanceof DocumentRecord.Put
                                            || record.seqNo() > header.afterSeqNo())
                                    .toList(),
                            output));
        }
    }

    /** Writes a delete for each id of {@code records} that the region lacks. Only a tombstone tells its version. */
    private void exportDeletes(List<? extends DocumentRecord> records, ExportWriter output) throws IOException {
        int pageSize = ID_PAGE_SIZE;
        for (int start = 0; start < records.size(); ) {
            List<? extends DocumentRecord> page = records.subList(start, Math.min(records.size(), start + pageSize));
            RestResponse response = sendRead(
                    "_mget?_source=false",
                    Map.of("ids", page.stream().map(DocumentRecord::id).toList()));
            if (exceedsLimit(response) && page.size() > 1) {
                pageSize = page.size() / 2;
                continue;
            }
            JsonNode results = parseRead(response).required("docs");
            for (int index = 0; index < page.size(); index++) {
                DocumentRecord record = page.get(index);
                if (results.required(index).required("found").asBoolean() || tail.containsId(record.id())) {
                    continue;
                }
                if (record instanceof DocumentRecord.Delete) {
                    output.writeRecord(record);
                } else if (marksLostDeletes) {
                    output.writeRecord(new DocumentRecord.Delete(
                            0,
                            record.indexId(),
                            record.id(),
                            0,
                            new ExternalVersion(0, ExternalVersion.Origin.LOST_DELETE)));
                } else {
                    output.writeRow(
                            Json.MAPPER
                                    .createObjectNode()
                                    .put("_id", record.id())
                                    .putNull("_source"),
                            0);
                }
            }
            start += page.size();
        }
    }

    private RestResponse sendRead(String endpoint, Object body) throws IOException {
        String path = "/" + RestRequest.encodeSegment(header.index().name()) + "/" + endpoint;
        return gateway.executeWithRetries(RestRequest.create("POST", path, body), RETRY_TIMEOUT);
    }

    /** The cluster's settings limit the hits, the ids and the bytes of one read. */
    private static boolean exceedsLimit(RestResponse response) {
        return response.status() == 400 || response.status() == 413;
    }

    private JsonNode parseRead(RestResponse response) throws IOException {
        if (!response.isSuccessful()) {
            throw new IOException(response.describe());
        }
        JsonNode body = LiteralJson.readTree(new String(response.body(), UTF_8), HIT_DEPTH);
        long watermark = body.requiredAt("/_replication/watermark").asLong();
        if (watermark != readPointSeqNo) {
            throw new IOException("the region's watermark rose from " + readPointSeqNo + " to " + watermark
                    + ", so it still follows a home");
        }
        return body;
    }
}
