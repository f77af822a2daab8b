package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ChangePositions;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.LostHistories;
import dev.tidemark.protocol.history.BackupContents;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.protocol.home.RebuildOptions;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.export.CatalogClient.NewWrite;
import dev.tidemark.tools.load.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;

/** The index at home into which an export is loaded. It repeats the changes of the definition that home has lost. */
public final class ExportTarget {
    /** The settings that change without a rebuild. */
    private static final List<String> DYNAMIC_SETTINGS =
            List.of("search", "allow_recreate", "skip_writes_to_deleted", "number_of_replicas", "deleted_retention");

    /** A change of leader also fails a condition, because the new leader does not know which indexes were written last. */
    private static final int MAX_REPLACEMENT_ATTEMPTS = 3;

    private final RestTarget gateway;
    private final ExportHeader header;
    private final ServedIndex exported;
    private final Consumer<String> log;
    private final long sharedSeqNo;
    private final boolean allowsMissingWrites;
    /** How home differs from the export, where its state may be the newer one. */
    private final List<String> conflicts = new ArrayList<>();

    private List<ServedIndex> homeIndexes = List.of();
    private Map<Long, ChangePositions> homeChangesByIndexId = Map.of();
    /** Null through a gateway of release 0.4.0. */
    private @Nullable Catalog homeCatalog;

    private List<String> unexportedDifferences = List.of();
    private @Nullable String mergeFailure;
    private @Nullable ConflictMerger merger;
    private long homeSeqNo;
    private boolean createdIndex;

    /**
     * Fails, without a change, if the export does not continue the history that home has, or, unless {@code allowsMissingWrites}, if a
     * region holds later lost writes.
     */
    public ExportTarget(
            RestTarget gateway,
            JsonNode headerJson,
            String indexName,
            boolean allowsMissingWrites,
            Consumer<String> log)
            throws IOException {
        this.allowsMissingWrites = allowsMissingWrites;
        this.gateway = gateway;
        this.log = log;
        header = Json.MAPPER.readValue(headerJson.toString(), ExportHeader.class);
        exported = header.index();
        if (!exported.hasNameOrAlias(indexName)) {
            throw new IOException("the file is an export of index [" + exported.name() + "], not of [" + indexName
                    + "]; without its first line, it loads into any index");
        }
        RegionHistory region = fetchCurrentHistory();
        setHomeState(region);
        History history = new History(header.epochs());
        History homeHistory = new History(region.epochs());
        sharedSeqNo = LostHistories.findSharedWriteSeqNo(history, header.watermark(), homeHistory);
        // A load that can end a write hold also needs every change of the catalog that home lacks.
        boolean isSelfContained = hasWholeIndex()
                && (header.unexportedChanges() == null || homeCatalog == null || homeCatalog.writeHold() == null);
        if (history.findCommonSeqNo(header.watermark(), homeHistory) < header.afterSeqNo() && !isSelfContained) {
            throw new IOException("the file has the changes after seq_no " + header.afterSeqNo()
                    + ", but home has that history only through " + sharedSeqNo
                    + "; restore the backup that the export was given, or export again with a new backup of home");
        }
        if (!allowsMissingWrites) {
            header.checkDerivedDeletes(sharedSeqNo);
            checkExportIsCurrent();
        }
    }

    private void setHomeState(RegionHistory home) {
        homeIndexes = home.indexes();
        homeChangesByIndexId = home.changesByIndexId();
        homeCatalog = home.catalog() == null ? null : home.catalog().decodeCatalog();
        homeSeqNo = home.watermark();
    }

    private @Nullable CatalogTransition findTransition() {
        return homeCatalog == null ? null : header.createTransition(sharedSeqNo);
    }

    /** Also applies without a write hold, whose end home checks by itself. */
    private void checkExportIsCurrent() throws IOException {
        Map<String, Long> lostSeqNosByRegion = new TreeMap<>(new WriteHoldClient(gateway)
                .checkRegions(header.createCoverage(false))
                .lostSeqNosByRegion());
        if (!lostSeqNosByRegion.isEmpty()) {
            throw new IOException("the export ends at seq_no " + header.watermark() + ", but the regions "
                    + lostSeqNosByRegion.keySet() + " hold other lost writes through "
                    + Collections.max(lostSeqNosByRegion.values())
                    + "; export each index from such a region, or accept their loss with --allow-missing-writes");
        }
    }

    /** Returns the name and the replication status of each region that has reported another history than home's. */
    private List<Map.Entry<String, JsonNode>> fetchRegionsAwaitingReseed() throws IOException {
        return sendIdempotent("GET", "/_replication", "")
                .required("regions")
                .propertyStream()
                .filter(region -> region.getValue().required("history_mismatch").asBoolean()
                        && !region.getValue().required("state").asString().equals("backfilling"))
                .toList();
    }

    /** Returns home's state.  */
    private RegionHistory fetchCurrentHistory() throws IOException {
        RestResponse response =
                gateway.executeWithRetries(RestRequest.create("GET", "/_history/home"), IndexExport.RETRY_TIMEOUT);
        return Json.MAPPER.treeToValue(response.requireJson(), RegionHistory.class);
    }

    /** Waits until the rows are searchable in the gateway's region, unless only a re-seed can make them so. */
    public void refreshIndex() throws IOException {
        String path = getIndexPath() + "/_refresh";
        // A gateway without a read point does not know of its region's mismatch, and answers only after the timeout.
        RestResponse response = gateway.execute(RestRequest.create("POST", path + "?timeout=10s"));
        if (response.status() == 504
                && (response.describe().contains("until it is re-seeded")
                        || (homeCatalog != null && homeCatalog.writeHold() != null)
                        || !fetchRegionsAwaitingReseed().isEmpty())) {
            log.accept("the rows become searchable in this region with its re-seed");
        } else if (!response.isSuccessful()) {
            sendIdempotent("POST", path, "");
        }
    }

    /**
     * Returns the position after which any write at home is newer than every row. Through it, home has only the shared history and the rows
     * of exports, which their versions order.
     */
    public long getReplaceableSeqNo() throws IOException {
        ServedIndex index = findHomeIndex().orElse(null);
        if (index == null || createdIndex) {
            return sharedSeqNo;
        }
        ChangePositions changes = homeChangesByIndexId.getOrDefault(index.id(), ChangePositions.NONE);
        if (changes.writeSeqNoBound() > 0
                && findEarliestWrite(index, new NewWrite("", "", Long.MAX_VALUE))
                                .seqNo()
                        > changes.writeSeqNoBound()) {
            return homeSeqNo;
        }
        ChangePositions.HeldRange range = changes.heldRange();
        return range != null && range.backupSeqNo() == sharedSeqNo ? range.endSeqNo() : sharedSeqNo;
    }

    /**
     * Returns whether neither history lets a deleted id start again. A later write at home is then no relisting: it would have failed, had
     * home not lost the delete.
     */
    public boolean areDeletesFinal() {
        return forbidsRecreation(exported)
                && findHomeIndex()
                        .filter(index -> isExportedIndex(index) && forbidsRecreation(index))
                        .filter(index -> homeChangesByIndexId
                                        .getOrDefault(index.id(), ChangePositions.NONE)
                                        .getSettingSeqNo("allow_recreate")
                                <= sharedSeqNo)
                        .isPresent();
    }

    /** Returns whether no row can be a relisting either. It can if the exported history has allowed recreation for a while. */
    boolean isRecreationExcluded() {
        return areDeletesFinal() && header.getSettingSeqNo("allow_recreate") <= sharedSeqNo;
    }

    private static boolean forbidsRecreation(ServedIndex index) {
        return index.settings().path("allow_recreate").asString("false").equals("false");
    }

    private EarlierRecovery getEarlierRecovery() {
        return new EarlierRecovery(homeCatalog == null ? null : homeCatalog.lastRecovery(), sharedSeqNo);
    }

    private boolean isExportedIndex(ServedIndex index) {
        EarlierRecovery recovery = getEarlierRecovery();
        return index.id() == exported.id()
                || (recovery.hasLoadedIndex(exported) && recovery.hasLoadedUnderNewId(index));
    }

    /**
     * Returns the merger of the rows whose documents home has written too, or null if their common states are not known. The directories
     * replace those that {@code recover} has recorded. Call it before the first row is sent.
     */
    public @Nullable ConflictMerger createMerger(
            @Nullable Path backupDirectory,
            @Nullable Path exportDirectory,
            IOFunction<Path, BackupContents> backupOpener,
            Consumer<Row.Rejected> rejectionConsumer)
            throws IOException {
        if (createdIndex) {
            return null;
        }
        boolean hasOptions = backupDirectory != null || exportDirectory != null;
        ServedIndex index = findHomeIndex().orElse(null);
        if (index == null
                || homeCatalog == null
                || (homeCatalog.writeHold() != null && homeCatalog.writeHold().backupSeqNo() > 0)) {
            return null;
        }
        MergeBase base;
        try {
            base = getEarlierRecovery().openMergeBase(backupDirectory, exportDirectory, backupOpener, header);
        } catch (IOException e) {
            if (hasOptions) {
                throw e;
            }
            mergeFailure = e.getMessage();
            return null;
        }
        merger = new ConflictMerger(gateway, index.name(), index.id(), base, isRecreationExcluded(), rejectionConsumer);
        return merger;
    }

    /** Returns how to merge the rows if {@link #createMerger} lacked its files. Only a merge tells two equal increments from one. */
    public Optional<String> findMergeAdvice(boolean hasRejectedRows) {
        if (merger != null && merger.lacksBase()) {
            return Optional.of(
                    "to merge the rows whose earlier state is unknown, load again with --backup and the last backup"
                            + " through seq_no " + sharedSeqNo + "; home's log must reach back to it");
        }
        return Optional.ofNullable(mergeFailure)
                .filter(_ -> hasRejectedRows || header.fromLogNode())
                .map(reason -> "no row was merged with a later write, because " + reason
                        + "; to merge them, load again with --backup and --exports");
    }

    public String getIndexName() {
        return exported.name();
    }

    /** Returns whether the file has the definitions at the last shared position. Otherwise either side of a difference may be newer. */
    private boolean hasBase() {
        return header.baseSeqNo() == sharedSeqNo;
    }

    private boolean hasWholeIndex() {
        return exported.id() > header.afterSeqNo();
    }

    private Optional<ServedIndex> findHomeIndex() {
        return homeIndexes.stream()
                .filter(index -> index.name().equals(exported.name()))
                .findFirst();
    }

    /** Returns whether the export's history has deleted {@code index}. Ids are comparable in the shared history, and for an index that home has copied from the lost one, which counts as restored. */
    private boolean isPredecessor(ServedIndex index) {
        return index.id() <= sharedSeqNo
                ? index.id() != exported.id()
                : (index.isRestoredAfter(sharedSeqNo) && index.id() < exported.id())
                        || (getEarlierRecovery().hasLoadedUnderNewId(index)
                                && !getEarlierRecovery().hasLoadedIndex(exported));
    }

    /** Without a write hold, the operator has declined these changes, and clients may depend on home's state. */
    private void repeatUnexportedChanges() throws IOException {
        UnexportedChanges changes = header.unexportedChanges();
        if (changes == null || homeCatalog == null || homeCatalog.writeHold() == null) {
            return;
        }
        List<String> names = changes.listWrittenIndexNames(homeCatalog);
        if (!names.isEmpty() && !allowsMissingWrites) {
            // The option for the deleted indexes also ends the check of the regions.
            List<String> regions = new WriteHoldClient(gateway)
                    .checkRegions(header.createCoverage(false))
                    .unknownRegions();
            throw new IOException(
                    "the indexes " + names + " were written after the backup and then deleted, and no export has those"
                            + " writes; run 'recover', or accept that their retained copies lack them with --allow-missing-writes"
                            + (regions.isEmpty()
                                    ? ""
                                    : ". That option also accepts the loss of later writes, and the regions " + regions
                                            + " have not reported yet"));
        }
        CatalogTransition transition = changes.createTransition(homeCatalog, sharedSeqNo);
        CatalogClient client = new CatalogClient(gateway);
        if (client.listDifferences(transition).isEmpty()) {
            // A concurrent load may have repeated the changes since homeCatalog was fetched.
            setHomeState(fetchCurrentHistory());
            return;
        }
        client.recoverCatalog(client.omitWrittenIndexes(transition, homeCatalog));
        log.accept("repeated the lost deletions of indexes and changes of cluster settings");
        setHomeState(fetchCurrentHistory());
        unexportedDifferences =
                client.listDifferences(changes.createTransition(Objects.requireNonNull(homeCatalog), sharedSeqNo));
    }

    /** Creates or replaces the index, so that it accepts the rows. */
    public void prepareIndex() throws IOException {
        repeatUnexportedChanges();
        ServedIndex existing = findHomeIndex().orElse(null);
        boolean isCopyDeleted = homeCatalog != null
                && homeCatalog
                        .findDeletedIndex(exported.id())
                        .filter(deleted -> deleted.index().restoreSeqNo() > sharedSeqNo)
                        .isPresent();
        if (isCopyDeleted
                || ((exported.id() <= sharedSeqNo || getEarlierRecovery().hasLoadedIndex(exported))
                        && (existing == null || !isExportedIndex(existing)))) {
            throw new IOException("index [" + exported.name()
                    + "] was deleted at home after the exported writes, or home has lost its restore;"
                    + " to load them, restore it " + (header.indexDeleted() ? "and export it again" : "under that name")
                    + " (see GET /_deleted_indices)");
        }
        CatalogTransition transition = findTransition();
        if (existing != null && !isPredecessor(existing)) {
            // After a re-seed, the regions would backfill the new layout with documents that only the rows make fit.
            if (transition != null
                    && Objects.requireNonNull(homeCatalog).history().reseedSeqNo() <= sharedSeqNo) {
                CatalogClient client = new CatalogClient(gateway);
                client.recoverCatalog(client.omitWrittenIndexes(transition, homeCatalog));
            }
            return;
        }
        if (existing != null) {
            deletePredecessor(existing);
        }
        // The copy keeps the id and the indexing version, unless home has used that id itself.
        if (transition == null
                || new CatalogClient(gateway)
                        .recoverCatalog(transition)
                        .findIndex(exported.name())
                        .isEmpty()) {
            Map<String, Object> body =
                    new TreeMap<>(Map.of("settings", exported.settings(), "mappings", exported.mappings()));
            if (homeCatalog != null) {
                // Home has accepted this definition before.
                body.put(RebuildOptions.CONFIRMED_FIELDS_KEY, List.of("_source"));
            }
            sendChange("PUT", getIndexPath(), body);
        }
        createdIndex = true;
        log.accept("created index [" + exported.name() + "]");
    }

    /**
     * Sends a change that deletes {@code indexes} or takes aliases from them. Home executes it only if every write to them after the shared
     * position is a row of an export, which the leader knows for its own term.
     */
    private void replaceIndexes(List<ServedIndex> indexes, String manualChange, String method, String path, Object body)
            throws IOException {
        for (int attempt = 1; ; attempt++) {
            RegionHistory region = fetchCurrentHistory();
            NewWrite earliest = new NewWrite("", "", region.watermark() + 1);
            for (ServedIndex index : indexes) {
                if (region.indexes().stream().noneMatch(current -> current.id() == index.id())) {
                    throw new IOException("index [" + index.name() + "] was deleted during this load; load again");
                }
                earliest = findEarliestWrite(index, earliest);
            }
            RestResponse response = gateway.execute(
                    RestRequest.create(method, path + "?if_max_seq_no=" + (earliest.seqNo() - 1), body));
            if (response.status() == 409 && earliest.seqNo() <= region.watermark()) {
                throw new IOException(
                        "index [" + earliest.indexName() + "] has writes of the recovered home, above seq_no "
                                + sharedSeqNo + ", the first to [" + earliest.id()
                                + "], but the export replaces it; " + manualChange
                                + ", load again, and repeat the writes that clients have made to it");
            }
            if (response.status() != 409 || attempt == MAX_REPLACEMENT_ATTEMPTS) {
                response.requireJson();
                return;
            }
        }
    }

    /** Returns the first write or delete in {@code index} after the shared position, or {@code bound} if that is earlier. */
    private NewWrite findEarliestWrite(ServedIndex index, NewWrite bound) throws IOException {
        return new CatalogClient(gateway)
                .findEarliestWrite(index.id(), index.name(), sharedSeqNo)
                .filter(write -> write.seqNo() < bound.seqNo())
                .orElse(bound);
    }

    private void deletePredecessor(ServedIndex predecessor) throws IOException {
        replaceIndexes(List.of(predecessor), "delete it", "DELETE", getIndexPath(), "");
        log.accept("deleted index [" + exported.name() + "], which was deleted and created again after the backup");
    }

    /** A setting that only the recovered home has changed keeps its value. A difference from a rebuild is a conflict. */
    private void updateSettings(ServedIndex existing) throws IOException {
        ServedIndex original = hasBase() ? header.baseIndex() : null;
        ChangePositions homeChanges = homeChangesByIndexId.getOrDefault(existing.id(), ChangePositions.NONE);
        ObjectNode changes = Json.MAPPER.createObjectNode();
        for (String name : DYNAMIC_SETTINGS) {
            JsonNode value = exported.settings().path(name);
            JsonNode homeValue = existing.settings().path(name);
            JsonNode baseValue = original == null ? null : original.settings().path(name);
            boolean changedAtHome = homeChanges.getSettingSeqNo(name) > sharedSeqNo;
            // An earlier export of the same history may have had the value that this one has changed back.
            boolean changedInExport = !value.equals(baseValue) || header.getSettingSeqNo(name) > sharedSeqNo;
            if (value.equals(homeValue) || (!changedInExport && changedAtHome)) {
                continue;
            }
            if (homeValue.equals(baseValue) && !changedAtHome) {
                changes.set(name, createSettingChange(homeValue, value));
            } else {
                conflicts.add("had another value of the setting [" + name + "]");
            }
        }
        if (!changes.isEmpty()) {
            sendChange("PUT", getIndexPath() + "/_settings", changes);
            log.accept("changed the settings " + changes);
        }
    }

    /** Home merges an object of settings into its own, so each leaf that {@code target} lacks needs a null. */
    static JsonNode createSettingChange(JsonNode current, JsonNode target) {
        if (!current.isObject()) {
            return target.isMissingNode() ? NullNode.getInstance() : target;
        }
        ObjectNode change = target instanceof ObjectNode object ? object.deepCopy() : Json.MAPPER.createObjectNode();
        current.forEachEntry((name, value) -> change.set(name, createSettingChange(value, target.path(name))));
        return change;
    }

    /**
     * Changes the settings and moves the aliases, now that the index has its documents. Fails if its layout is not the exported one,
     * or if a setting or an alias differs and may have changed since the recovery.
     */
    public void finishIndex() throws IOException {
        setHomeState(fetchCurrentHistory());
        ServedIndex existing = findHomeIndex()
                .orElseThrow(() -> new IOException("index [" + exported.name() + "] was deleted during this load"));
        if (header.indexDeleted()) {
            throw new IOException(
                    "the rows are loaded, but the old home has deleted index [" + exported.name()
                            + (getEarlierRecovery().isRestoredByOperator(existing)
                                    ? "], which home has restored. Keep it, unless it was restored only for this load"
                                    : "] after them. Delete it again, unless clients need it, or the export of a new index replaces it"));
        }
        CatalogTransition transition = findTransition();
        if (!createdIndex
                && (transition == null
                        || !new CatalogClient(gateway)
                                .listDifferences(transition)
                                .isEmpty())) {
            updateSettings(existing);
            if (!hasExportedLayouts(existing)) {
                conflicts.add("had another layout, which needs a rebuild");
            }
        }
        removeAliases(existing);
        addAliases(existing);
        if (!conflicts.isEmpty()) {
            throw new IOException("the rows are loaded, but in the exported region index [" + exported.name() + "] "
                    + String.join(", and ", conflicts)
                    + ". Home's state may be newer; if it is not, change it to [index] in the file's first line, and load again"
                    + (homeCatalog != null && homeCatalog.writeHold() != null
                            ? ". To keep it, load the other files, and run 'resume-writes --skip-exports'"
                            : ""));
        }
        if (!unexportedDifferences.isEmpty()) {
            throw new IOException(
                    "the rows are loaded, but home still holds writes, because it differs from the lost history: "
                            + String.join("; ", unexportedDifferences)
                            + ". Repeat those changes and load again, or keep home's state with 'resume-writes --skip-exports'");
        }
    }

    /**
     * Tells home that the whole export is loaded. A restored home accepts writes again once that holds for every index of the region.
     * Returns the position of the deferred re-seed that has begun then, or 0.
     */
    public long reportCompleteLoad() throws IOException {
        if (header.regionIndexNames() == null) {
            log.accept(
                    "an export of release 0.3.0 cannot end a write hold; after the last load, run 'tidemark resume-writes'");
            return 0;
        }
        RestResponse response = new WriteHoldClient(gateway)
                .sendRequest(
                        "_loaded",
                        Map.of(
                                "index",
                                exported.name(),
                                "region_indices",
                                header.regionIndexNames(),
                                "shared_seq_no",
                                sharedSeqNo,
                                "coverage",
                                header.createCoverage(allowsMissingWrites)));

        JsonNode result = response.requireJson();
        if (result.has("write_hold")) {
            log.accept("home holds writes until the exports of " + result.requiredAt("/write_hold/pending")
                    + " are loaded, or until 'tidemark resume-writes'");
        } else if (result.required("released").asBoolean()) {
            log.accept("every export is loaded, so home accepts writes again");
        }
        return result.path("reseed_seq_no").asLong(0);
    }

    /** Compares every region if both catalogs are known. A rebuild that repeats a lost one may take a higher indexing version. */
    private boolean hasExportedLayouts(ServedIndex existing) {
        if (homeCatalog == null || header.catalog() == null) {
            return describeLayout(existing).equals(describeLayout(exported));
        }
        IndexMetadata homeIndex = homeCatalog.getIndex(exported.name());
        IndexMetadata lostIndex = header.catalog().decodeCatalog().getIndex(exported.name());
        return homeCatalog.topology().listRegions().stream().allMatch(region -> {
            Generation current = homeIndex.getActiveGeneration(region);
            Generation lost = ExportHeader.selectGeneration(lostIndex, region);
            return current.layout().indexingVersion() >= lost.layout().indexingVersion()
                    && describeLayout(ServedIndex.describeIndex(homeIndex, current))
                            .equals(describeLayout(ServedIndex.describeIndex(lostIndex, lost)));
        });
    }

    static List<JsonNode> describeLayout(ServedIndex index) {
        return List.of(((ObjectNode) index.settings().deepCopy()).remove(DYNAMIC_SETTINGS), index.mappings());
    }

    private List<String> listBaseAliases() {
        return !hasBase() || header.baseIndex() == null
                ? List.of()
                : header.baseIndex().aliases();
    }

    private boolean isAliasChangedAtHome(String alias) {
        return homeChangesByIndexId.values().stream().anyMatch(changes -> changes.getAliasSeqNo(alias) > sharedSeqNo);
    }

    private void removeAliases(ServedIndex existing) throws IOException {
        ArrayNode actions = Json.MAPPER.createArrayNode();
        for (String alias : existing.aliases()) {
            boolean wasRemoved =
                    !hasBase() || listBaseAliases().contains(alias) || header.hasChangedAlias(alias, sharedSeqNo);
            if (!wasRemoved || header.regionAliases().contains(alias)) {
                continue;
            }
            if (isAliasChangedAtHome(alias) || !hasBase()) {
                conflicts.add("lacked the alias [" + alias + "]");
            } else {
                addAliasAction(actions, "remove", existing, alias, null);
            }
        }
        if (!actions.isEmpty()) {
            sendChange("POST", "/_aliases", Map.of("actions", actions));
            log.accept("changed the aliases " + actions);
        }
    }

    private void addAliases(ServedIndex existing) throws IOException {
        ArrayNode actions = Json.MAPPER.createArrayNode();
        Set<ServedIndex> previousHolders = new LinkedHashSet<>();
        // A restored index has lost its aliases by its deletion, not by a newer choice of an operator.
        List<String> unchangedAliases = existing.isRestoredAfter(sharedSeqNo) ? List.of() : listBaseAliases();
        for (String alias : exported.aliases()) {
            Boolean writeFlag = exported.writeFlagsByAlias().get(alias);
            if (existing.aliases().contains(alias)) {
                if (hasBase()
                        && !isAliasChangedAtHome(alias)
                        && !Objects.equals(
                                writeFlag, existing.writeFlagsByAlias().get(alias))) {
                    addAliasAction(actions, "add", existing, alias, writeFlag);
                }
                continue;
            }
            if (unchangedAliases.contains(alias) && !header.hasChangedAlias(alias, sharedSeqNo)) {
                continue;
            }
            ServedIndex holder = homeIndexes.stream()
                    .filter(index -> index.aliases().contains(alias))
                    .findFirst()
                    .orElse(null);
            boolean hasBaseHolder = hasBase()
                    ? holder == null
                            || holder.name()
                                    .equals(header.baseIndexNamesByAlias().get(alias))
                    : holder == null && createdIndex;
            if (isAliasChangedAtHome(alias) || !hasBaseHolder) {
                conflicts.add("had the alias [" + alias + "]");
                continue;
            }
            if (holder != null) {
                previousHolders.add(holder);
                addAliasAction(actions, "remove", holder, alias, null);
            }
            addAliasAction(actions, "add", existing, alias, writeFlag);
        }
        if (!actions.isEmpty()) {
            String change = "make sure that the aliases " + exported.aliases() + " name [" + exported.name() + "]";
            replaceIndexes(List.copyOf(previousHolders), change, "POST", "/_aliases", Map.of("actions", actions));
            log.accept("changed the aliases " + actions);
        }
    }

    private static void addAliasAction(
            ArrayNode actions, String action, ServedIndex index, String alias, @Nullable Boolean writeFlag) {
        ObjectNode parameters =
                actions.addObject().putObject(action).put("index", index.name()).put("alias", alias);
        if (writeFlag != null) {
            parameters.put("is_write_index", writeFlag);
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
