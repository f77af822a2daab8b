package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.History;
import dev.tidemark.gateway.admin.HistoryRoutes.RegionHistory;
import dev.tidemark.gateway.admin.HistoryRoutes.ServedIndex;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The index at home into which an export is loaded. It repeats the changes of the definition that home has lost. */
public final class ExportTarget {
    /** The settings that change without a rebuild. */
    private static final List<String> DYNAMIC_SETTINGS =
            List.of("allow_recreate", "skip_writes_to_deleted", "number_of_replicas");

    private final RestTarget gateway;
    private final ExportHeader header;
    private final ServedIndex exported;
    private final Consumer<String> log;
    private final List<ServedIndex> homeIndexes;
    private final long sharedSeqNo;

    /** Fails, without a change, if the export does not continue the history that home has. */
    public ExportTarget(RestTarget gateway, JsonNode headerJson, String indexName, Consumer<String> log)
            throws IOException {
        if (headerJson.path("formatVersion").asInt(0) != ExportHeader.FORMAT_VERSION) {
            throw new IOException("the export has the format version [" + headerJson.path("formatVersion")
                    + "]; this build reads " + ExportHeader.FORMAT_VERSION);
        }
        this.gateway = gateway;
        this.log = log;
        header = Json.MAPPER.readValue(headerJson.toString(), ExportHeader.class);
        exported = header.index();
        if (!exported.hasNameOrAlias(indexName)) {
            throw new IOException("the file is an export of index [" + exported.name() + "], not of [" + indexName
                    + "]; without its first line, it loads into any index");
        }
        RegionHistory region = IndexExport.fetchHistory(gateway);
        if (region.homeEpochs() != null
                && new History(region.epochs()).findCommonSeqNo(region.watermark(), new History(region.homeEpochs()))
                        < region.watermark()) {
            throw new IOException("the region serves another history than home's; load the export after the re-seed");
        }
        sendIdempotent("POST", "/_refresh", "");
        region = IndexExport.fetchHistory(gateway);
        homeIndexes = region.indexes();
        sharedSeqNo = new History(header.epochs()).findCommonSeqNo(header.watermark(), new History(region.epochs()));
        if (sharedSeqNo < header.afterSeqNo() && !hasWholeIndex()) {
            throw new IOException("the file has the changes after seq_no " + header.afterSeqNo()
                    + ", but home has that history only through " + sharedSeqNo
                    + "; restore the backup that the export was given");
        }
    }

    /** Returns the last position that home shares with the export. Any later write at home is newer than every row. */
    public long getSharedSeqNo() {
        return sharedSeqNo;
    }

    public String getIndexName() {
        return exported.name();
    }

    private boolean hasWholeIndex() {
        return exported.id() > header.afterSeqNo();
    }

    private Optional<ServedIndex> findHomeIndex() {
        return homeIndexes.stream()
                .filter(index -> index.name().equals(exported.name()))
                .findFirst();
    }

    /** Returns whether the export's history has deleted {@code index}. Ids are comparable only in the shared history. */
    private boolean isPredecessor(ServedIndex index) {
        return index.id() <= sharedSeqNo && index.id() != exported.id();
    }

    /** Creates, replaces or updates the index, so that it accepts the rows. */
    public void prepareIndex() throws IOException {
        ServedIndex existing = findHomeIndex().orElse(null);
        if (exported.id() <= sharedSeqNo && (existing == null || existing.id() != exported.id())) {
            throw new IOException("index [" + exported.name() + "] was deleted at home after the exported writes");
        }
        if (existing != null && !isPredecessor(existing)) {
            updateSettings(existing);
            return;
        }
        if (existing != null) {
            deletePredecessor(existing);
        }
        sendChange("PUT", getIndexPath(), Map.of("settings", exported.settings(), "mappings", exported.mappings()));
        log.accept("created index [" + exported.name() + "]");
    }

    /** Fails if the recovered home has saved a write or a delete in {@code index}. The operator must then make {@code change}. */
    private void requireNoNewWrite(ServedIndex index, String change) throws IOException {
        sendIdempotent("POST", "/" + RestRequest.encodeSegment(index.name()) + "/_refresh", "");
        String path = "/_history/changes?index_id=" + index.id() + "&after=" + sharedSeqNo + "&cursor=";
        for (String cursor = "0"; cursor != null; ) {
            JsonNode page = sendIdempotent("GET", path + cursor, "");
            if (!page.required("ids").isEmpty()) {
                throw new IOException("index [" + index.name() + "] has writes of the recovered home, above seq_no "
                        + sharedSeqNo + ", such as to " + page.get("ids") + ", but the export replaces it; " + change
                        + ", load again, and repeat those writes");
            }
            cursor = page.required("cursor").stringValue(null);
        }
    }

    private void deletePredecessor(ServedIndex predecessor) throws IOException {
        requireNoNewWrite(predecessor, "delete it");
        sendChange("DELETE", getIndexPath(), "");
        log.accept("deleted index [" + exported.name() + "], which was deleted and created again after the backup");
    }

    /** A setting that did not change after the backup keeps the value that home has, which may be newer. */
    private void updateSettings(ServedIndex existing) throws IOException {
        ServedIndex original = header.backupIndex() == null ? existing : header.backupIndex();
        ObjectNode changes = Json.MAPPER.createObjectNode();
        for (String name : DYNAMIC_SETTINGS) {
            JsonNode value = exported.settings().path(name);
            if (!value.equals(original.settings().path(name))
                    && !value.equals(existing.settings().path(name))) {
                changes.set(name, value.isMissingNode() ? changes.nullNode() : value);
            }
        }
        if (!changes.isEmpty()) {
            sendChange("PUT", getIndexPath() + "/_settings", changes);
            log.accept("changed the settings " + changes);
        }
    }

    /** Moves the aliases, now that the index has its documents. Fails if its layout is not the exported one. */
    public void finishIndex() throws IOException {
        updateAliases();
        Optional<ServedIndex> existing = findHomeIndex().filter(index -> !isPredecessor(index));
        if (existing.filter(index -> !describeLayout(index).equals(describeLayout(exported)))
                .isPresent()) {
            throw new IOException("the rows are loaded, but index [" + exported.name() + "] had another layout in the"
                    + " exported region; unless that is intended, rebuild it with the settings and mappings of"
                    + " [index] in the file's first line");
        }
    }

    private static List<JsonNode> describeLayout(ServedIndex index) {
        return List.of(((ObjectNode) index.settings().deepCopy()).remove(DYNAMIC_SETTINGS), index.mappings());
    }

    private void updateAliases() throws IOException {
        List<String> originalAliases =
                header.backupIndex() == null ? List.of() : header.backupIndex().aliases();
        List<String> addedAliases = exported.aliases().stream()
                .filter(alias -> !originalAliases.contains(alias))
                .toList();
        List<ServedIndex> previousHolders = homeIndexes.stream()
                .filter(index ->
                        !index.name().equals(exported.name()) && !Collections.disjoint(index.aliases(), addedAliases))
                .toList();
        String change = "make sure that the aliases " + addedAliases + " name [" + exported.name() + "]";
        for (ServedIndex index : previousHolders) {
            requireNoNewWrite(index, change);
        }
        ArrayNode actions = Json.MAPPER.createArrayNode();
        for (ServedIndex index : homeIndexes) {
            for (String alias : index.aliases()) {
                boolean removed = index.name().equals(exported.name())
                        ? !isPredecessor(index)
                                && originalAliases.contains(alias)
                                && !header.regionAliases().contains(alias)
                        : addedAliases.contains(alias);
                if (removed) {
                    actions.addObject()
                            .putObject("remove")
                            .put("index", index.name())
                            .put("alias", alias);
                }
            }
        }
        addedAliases.forEach(alias -> actions.addObject()
                .putObject("add")
                .put("index", exported.name())
                .put("alias", alias));
        if (!actions.isEmpty()) {
            sendChange("POST", "/_aliases", Map.of("actions", actions));
            log.accept("changed the aliases " + actions);
        }
        // A writer may have used an alias since the first check.
        for (ServedIndex index : previousHolders) {
            requireNoNewWrite(index, change);
        }
    }

    private String getIndexPath() {
        return "/" + RestRequest.encodeSegment(exported.name());
    }

    private JsonNode sendIdempotent(String method, String path, Object body) throws IOException {
        return gateway.executeWithRetries(RestRequest.create(method, path, body), IndexExport.RETRY_TIMEOUT)
                .requireJson();
    }

    /** Sends once, because an abandoned transmission could take effect after the rows. The load can be run again. */
    private void sendChange(String method, String path, Object body) throws IOException {
        gateway.execute(RestRequest.create(method, path, body)).requireJson();
    }
}
