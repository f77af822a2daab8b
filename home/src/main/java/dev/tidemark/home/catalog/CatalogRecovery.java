package dev.tidemark.home.catalog;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ChangePositions;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.MergedChanges;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.StrictWaiver;
import dev.tidemark.protocol.history.CatalogTransition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Merges the catalog of a lost history into home's, by the conventions of {@link CatalogEditor}. Of each index, alias and cluster setting it
 * takes the survivor's state, unless home has changed that too. An index is copied whole, with its id, its generations and its indexing
 * version, and the regions backfill it as after a restore from its deletion.
 */
public final class CatalogRecovery {
    /** An index of one catalog. {@code deletion} is null while it is live. */
    private record Entry(IndexMetadata index, @Nullable DeletedIndex deletion) {
        /** Returns the {@code is_write_index} of each alias that names the index. */
        Map<String, Optional<Boolean>> collectAliases() {
            Map<String, Optional<Boolean>> aliases = new TreeMap<>();
            if (deletion == null) {
                index.aliases()
                        .forEach(alias -> aliases.put(
                                alias,
                                Optional.ofNullable(index.writeFlagsByAlias().get(alias))));
            }
            return aliases;
        }

        Set<String> collectNames() {
            Set<String> names = new HashSet<>(collectAliases().keySet());
            if (deletion == null) {
                names.add(index.name());
            }
            return names;
        }
    }

    private record RenderedLayout(JsonNode settings, JsonNode mappings, int indexingVersion) {
        static RenderedLayout renderLayout(Layout layout) {
            return new RenderedLayout(
                    Layouts.renderSettings(layout), Layouts.renderMappings(layout), layout.indexingVersion());
        }
    }

    /** An index as a re-seed leaves it, without its aliases, and without the numbers and positions in which two histories differ. */
    private record Definition(
            String name,
            @Nullable Long deletedAtMillis,
            Map<String, RenderedLayout> layoutsByRegion,
            RenderedLayout targetLayout) {}

    private record GenerationInUse(RenderedLayout layout, boolean isKeptForRollback) {}

    private final CatalogEditor editor;
    private final Catalog home;
    private final Catalog base;
    private final Catalog survivor;
    private final long sharedSeqNo;
    private final MergedChanges earlierChanges;
    private final List<Long> earlierCopyIds;
    private final Set<Long> indexIds = new TreeSet<>();

    public CatalogRecovery(CatalogEditor editor, CatalogTransition transition) {
        this.editor = editor;
        home = editor.catalog();
        base = transition.base().decodeCatalog();
        survivor = completeAnnouncedCutovers(transition.survivor().decodeCatalog());
        sharedSeqNo = transition.sharedSeqNo();
        earlierChanges = MergedChanges.fromCatalog(home);
        earlierCopyIds = earlierChanges.listIndexIds(survivor);
        indexIds.addAll(base.collectStoredIndexIds());
        indexIds.addAll(survivor.collectStoredIndexIds());
    }

    /** A re-seed would drop such a rebuild, although its filter hides fields, and the cutover that followed may be lost with home. */
    private static Catalog completeAnnouncedCutovers(Catalog catalog) {
        Catalog next = catalog;
        for (IndexMetadata index : catalog.indexes()) {
            if (index.rebuild() != null && index.rebuild().sourceFilterSeqNo() > 0) {
                for (String region : index.listBuildingRegions()) {
                    next = new CatalogEditor(next, next.seqNo(), Map.of())
                            .cutOverRegion(next.getIndex(index.name()), region);
                }
            }
        }
        return next;
    }

    /** Without a write hold, clients may depend on home's definitions, so only missing indexes are added. */
    public Catalog mergeCatalogs() {
        Set<Long> copiedIds = new TreeSet<>(indexIds);
        copiedIds.removeIf(id -> !canCopyIndex(id));
        Set<Long> changedIds = new TreeSet<>(home.writeHold() == null ? copiedIds : indexIds);
        Map<Long, Entry> entries = mergeEntries(changedIds, copiedIds);
        for (long id = findNameCollision(entries); id != 0; id = findNameCollision(entries)) {
            changedIds.remove(id);
            copiedIds.remove(id);
            entries = mergeEntries(changedIds, copiedIds);
        }
        Catalog next = home.withSeqNo(editor.seqNo());
        if (home.writeHold() != null) {
            next = next.withSettings(mergeSettings());
        }
        // Every member had that version, and the rows of an export may need it.
        if (!home.supports(survivor.clusterVersion())) {
            next = next.withClusterVersion(survivor.clusterVersion());
        }
        next = putEntries(next, entries, copiedIds);
        return next.withSeqNo(home.seqNo()).equals(home) ? home : recordMerge(next, copiedIds);
    }

    private Catalog recordMerge(Catalog merged, Set<Long> copiedIds) {
        WriteHold hold = merged.writeHold();
        if (hold == null) {
            return merged;
        }
        MergedChanges changes = earlierChanges.recordIndexes(survivor, copiedIds);
        Set<Long> storedIds = merged.collectStoredIndexIds();
        List<String> purgedNames = home.indexes().stream()
                .filter(index -> !storedIds.contains(index.id()))
                .map(IndexMetadata::name)
                .filter(name -> merged.findIndex(name).isEmpty())
                .toList();
        return merged.withWriteHold(hold.recordMerge(
                merged.settings().equals(home.settings()) ? changes : changes.recordSettings(survivor), purgedNames));
    }

    /**
     * Returns {@code merged}, in which the nodes that the lost history has removed have no access, except members that home may need.
     *
     * @param workingLogNodes a majority of the Raft group that is active now, or none if that is unknown
     */
    public Catalog repeatRevocations(Catalog merged, List<String> workingLogNodes) {
        Map<String, Long> lostSeqNosByNode = new TreeMap<>();
        survivor.topology().removedNodes().forEach(name -> lostSeqNosByNode.put(name, survivor.seqNo()));
        // A member that was removed before the backup is one that an operator has chosen.
        return new RevocationMerge(editor, lostSeqNosByNode)
                .revokeNodes(merged, name -> !base.topology().isRemoved(name), workingLogNodes);
    }

    /**
     * Returns {@code merged}, in which the members that the lost history has added again have access. Each admission keeps its position
     * in that history, so that only a later revocation overrides it.
     *
     * @param hasAccess whether a name is known to have access at the end of the lost history, which may be after the survivor
     */
    public Catalog repeatAdmissions(Catalog merged, Predicate<String> hasAccess) {
        Topology topology = merged.topology();
        for (NodeSpec node : merged.topology().nodes()) {
            String name = node.name();
            long seqNo = survivor.topology().getAdmissionSeqNo(name);
            if (seqNo > topology.getAdmissionSeqNo(name)
                    && seqNo < editor.seqNo()
                    // No revocation would override a position that counts as an admission by the restored home.
                    && !RevocationMerge.followsRestore(editor, seqNo)
                    && !survivor.topology().isRemoved(name)
                    && hasAccess.test(name)) {
                topology = topology.grantAccess(List.of(name)).recordAdmissions(List.of(name), seqNo);
            }
        }
        return topology.equals(merged.topology())
                ? merged
                : merged.withSeqNo(editor.seqNo()).withTopology(topology);
    }

    private boolean canCopyIndex(long id) {
        Entry homeEntry = findHomeEntry(id);
        if (homeEntry == null && findEntry(base, id) == null) {
            // Only the export of an index that is newer than the shared history has all of its documents.
            return id > sharedSeqNo && id < editor.seqNo() && findEntry(home, id) == null;
        }
        return home.writeHold() != null
                && homeEntry != null
                && !hasOwnLayoutChange(homeEntry.index().changes())
                && (isDefinitionLost(id, homeEntry) || isRebuildStepLost(id, homeEntry))
                && Objects.equals(describeDefinition(homeEntry), describeDefinition(findEntry(base, id)));
    }

    /** Also shows a change that home has reverted. */
    private boolean hasOwnLayoutChange(ChangePositions changes) {
        return changes.definitionSeqNo() > sharedSeqNo
                || changes.seqNosBySetting().values().stream().anyMatch(seqNo -> seqNo > sharedSeqNo);
    }

    private boolean isDefinitionLost(long id, @Nullable Entry homeEntry) {
        Definition last = describeDefinition(findEntry(survivor, id));
        return (!Objects.equals(last, describeDefinition(findEntry(base, id)))
                        || hasLostSettingChange(id)
                        || earlierCopyIds.contains(id))
                && !Objects.equals(last, describeDefinition(homeEntry));
    }

    /** Also shows a change that the survivor has reverted, which home may have taken from an earlier export. */
    private boolean hasLostSettingChange(long id) {
        Map<String, Long> first = findChanges(base, id).seqNosBySetting();
        return findChanges(survivor, id).seqNosBySetting().entrySet().stream()
                .anyMatch(entry -> entry.getValue() > Math.max(sharedSeqNo, first.getOrDefault(entry.getKey(), 0L)));
    }

    /** Includes each alias that the survivor has changed and changed back, which home may have taken from an earlier export. */
    private List<String> listLostAliases(long id) {
        Set<String> aliases = new TreeSet<>(
                listChangedKeys(collectAliases(findEntry(base, id)), collectAliases(findEntry(survivor, id))));
        ChangePositions first = findChanges(base, id);
        findChanges(survivor, id).seqNosByAlias().forEach((alias, seqNo) -> {
            if (seqNo > Math.max(sharedSeqNo, first.getAliasSeqNo(alias))) {
                aliases.add(alias);
            }
        });
        return new ArrayList<>(aliases);
    }

    private static ChangePositions findChanges(Catalog catalog, long id) {
        return catalog.findIndex(id).map(IndexMetadata::changes).orElse(ChangePositions.NONE);
    }

    /**
     * Returns whether home still has generations of the shared history that the survivor has dropped or replaced. A {@link Definition} omits
     * those, but home validates the rows against them, and a rollback can return to them.
     */
    private boolean isRebuildStepLost(long id, @Nullable Entry homeEntry) {
        IndexMetadata first = base.findIndex(id).orElse(null);
        IndexMetadata last = survivor.findIndex(id).orElse(null);
        return homeEntry != null
                && first != null
                && last != null
                && homeEntry.index().getTargetSeqNo() <= sharedSeqNo
                && !(Objects.equals(first.rebuild(), last.rebuild())
                        && first.activeGenerations().equals(last.activeGenerations()))
                && !describeGenerations(homeEntry.index()).equals(describeGenerations(settleIndex(last)));
    }

    private static List<GenerationInUse> describeGenerations(IndexMetadata index) {
        return index.generations().stream()
                .map(generation -> new GenerationInUse(
                        RenderedLayout.renderLayout(generation.layout()),
                        StrictWaiver.keepsStrict(index, generation.number())))
                .toList();
    }

    /** Returns every index of the merged catalog by id. Those of {@code changedIds} get their lost changes of aliases. */
    private Map<Long, Entry> mergeEntries(Set<Long> changedIds, Set<Long> copiedIds) {
        Map<Long, Entry> entries = new TreeMap<>();
        home.collectStoredIndexIds().forEach(id -> entries.put(id, findEntry(home, id)));
        for (long id : changedIds) {
            Entry homeEntry = findHomeEntry(id);
            if (copiedIds.contains(id)) {
                entries.compute(id, (_, _) -> copyEntry(findEntry(survivor, id), homeEntry));
            }
            Entry entry = homeEntry != null || copiedIds.contains(id) ? entries.get(id) : null;
            if (entry != null && entry.deletion() == null) {
                entries.put(id, new Entry(mergeAliases(entry.index(), homeEntry), null));
            }
        }
        return entries;
    }

    /** A live copy keeps home's change positions, so that a later load does not take it for a newer change. */
    private @Nullable Entry copyEntry(@Nullable Entry source, @Nullable Entry homeEntry) {
        if (source == null) {
            return null;
        }
        DeletedIndex deletion = source.deletion();
        if (deletion != null) {
            return new Entry(
                    source.index(),
                    deletion.withHighestGenerationNumber(
                            getHighestGenerationNumber(source.index().id())));
        }
        ChangePositions changes =
                homeEntry == null ? ChangePositions.NONE : homeEntry.index().changes();
        return new Entry(
                source.index()
                        .withRestore(source.index().name(), editor.seqNo())
                        .withChanges(changes),
                null);
    }

    private IndexMetadata mergeAliases(IndexMetadata index, @Nullable Entry homeEntry) {
        Map<String, Optional<Boolean>> aliases = collectAliases(homeEntry);
        Map<String, Optional<Boolean>> lastAliases = collectAliases(findEntry(survivor, index.id()));
        for (String alias : listLostAliases(index.id())) {
            if (home.indexes().stream().allMatch(other -> other.changes().getAliasSeqNo(alias) <= sharedSeqNo)) {
                aliases.compute(alias, (_, _) -> lastAliases.get(alias));
            }
        }
        Map<String, Boolean> writeFlags = new TreeMap<>();
        aliases.forEach((alias, flag) -> flag.ifPresent(value -> writeFlags.put(alias, value)));
        return index.withAliases(List.copyOf(aliases.keySet()), writeFlags, editor.seqNo())
                .withChanges(index.changes());
    }

    /** Returns the id of an index that would gain a name of another one, or 0. */
    private long findNameCollision(Map<Long, Entry> entries) {
        for (Entry entry : entries.values()) {
            long id = entry.index().id();
            Set<String> addedNames = entry.collectNames();
            Optional.ofNullable(findEntry(home, id)).map(Entry::collectNames).ifPresent(addedNames::removeAll);
            if (!addedNames.isEmpty()
                    && entries.values().stream()
                            .anyMatch(other -> other.index().id() != id
                                    && !Collections.disjoint(addedNames, other.collectNames()))) {
                return id;
            }
        }
        return 0;
    }

    private Catalog putEntries(Catalog catalog, Map<Long, Entry> entries, Set<Long> copiedIds) {
        List<IndexMetadata> keptIndexes = new ArrayList<>();
        List<IndexMetadata> copiedIndexes = new ArrayList<>();
        List<DeletedIndex> deletedIndexes = new ArrayList<>(home.deletedIndexes());
        deletedIndexes.removeIf(deleted -> copiedIds.contains(deleted.index().id()));
        List<DeletedIndex> copiedDeletions = new ArrayList<>();
        entries.forEach((id, entry) -> {
            if (entry.deletion() == null) {
                (copiedIds.contains(id) ? copiedIndexes : keptIndexes).add(entry.index());
            } else if (copiedIds.contains(id)) {
                copiedDeletions.add(entry.deletion());
            }
        });
        copiedDeletions.sort(Comparator.comparingLong(DeletedIndex::deletedAtMillis));
        deletedIndexes.addAll(copiedDeletions);
        Catalog next = catalog.withIndexes(keptIndexes).withDeletedIndexes(deletedIndexes);
        for (IndexMetadata index : copiedIndexes) {
            next = new CatalogEditor(next, editor.seqNo(), editor.replicaCountsByRegion())
                    .addRestoredIndex(index, getHighestGenerationNumber(index.id()) + 1);
        }
        return next;
    }

    private int getHighestGenerationNumber(long id) {
        return Stream.of(findEntry(home, id), findEntry(survivor, id))
                .filter(Objects::nonNull)
                .mapToInt(entry -> entry.deletion() == null
                        ? entry.index().getHighestGenerationNumber()
                        : entry.deletion().highestGenerationNumber())
                .reduce(0, Math::max);
    }

    /** A replica count for a region that home lacks stays a difference, until that region is added again. */
    private Settings mergeSettings() {
        Map<String, String> values = new TreeMap<>(home.settings().values());
        boolean hasEveryRegion = home.topology()
                .listRegions()
                .containsAll(
                        survivor.settings().get(HomeSettings.REPLICAS_BY_REGION).keySet());
        for (String key : listLostSettings()) {
            if (streamEarlierSettings()
                            .anyMatch(earlier -> Objects.equals(
                                    values.get(key), earlier.values().get(key)))
                    && (hasEveryRegion || !key.equals(HomeSettings.REPLICAS_BY_REGION.key()))) {
                values.compute(key, (_, _) -> survivor.settings().values().get(key));
            }
        }
        return new Settings(values);
    }

    /** Returns the survivor's cluster settings at the shared position, and those that home has taken from a shorter export. */
    private Stream<Settings> streamEarlierSettings() {
        return Stream.concat(Stream.of(base.settings()), earlierChanges.findSettings(survivor).stream());
    }

    private List<String> listLostSettings() {
        return streamEarlierSettings()
                .flatMap(earlier ->
                        listChangedKeys(earlier.values(), survivor.settings().values()).stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Names each change of the lost history that home lacks. */
    public List<String> listDifferences() {
        List<String> differences = new ArrayList<>();
        for (long id : indexIds) {
            Entry last = findEntry(survivor, id);
            Entry homeEntry = findCounterpart(id, last);
            String name = Objects.requireNonNull(last != null ? last : findEntry(base, id))
                    .index()
                    .name();
            if (isDefinitionLost(id, homeEntry)) {
                differences.add("index [" + name + "] "
                        + describeDifference(describeDefinition(last), describeDefinition(homeEntry)));
                continue;
            }
            if (isRebuildStepLost(id, homeEntry)) {
                differences.add("index [" + name + "] had ended or advanced its rebuild");
            }
            Map<String, Optional<Boolean>> lastAliases = collectAliases(last);
            List<String> aliases = listLostAliases(id);
            aliases.retainAll(listChangedKeys(collectAliases(homeEntry), lastAliases));
            aliases.forEach(alias -> differences.add("index [" + name + "] "
                    + (lastAliases.containsKey(alias) ? "had" : "lacked") + " the alias [" + alias + "]"));
        }
        Map<String, String> lastValues = survivor.settings().values();
        List<String> keys = new ArrayList<>(listLostSettings());
        keys.retainAll(listChangedKeys(home.settings().values(), lastValues));
        keys.forEach(key -> differences.add("the cluster setting [" + key + "] was [" + lastValues.get(key) + "]"));
        return differences;
    }

    private static String describeDifference(@Nullable Definition last, @Nullable Definition current) {
        if (last == null) {
            return "was deleted for good";
        }
        if (last.deletedAtMillis() != null) {
            return "was deleted, and retained with writes that home lacks";
        }
        if (current == null
                || current.deletedAtMillis() != null
                || !current.name().equals(last.name())) {
            return "existed under that name";
        }
        return "had another layout or indexing version in the regions "
                + listChangedKeys(last.layoutsByRegion(), current.layoutsByRegion());
    }

    /** The rows of an index are loaded into home's own index of its name, if there is one. */
    private @Nullable Entry findCounterpart(long id, @Nullable Entry last) {
        Entry entry = findHomeEntry(id);
        if (entry != null || last == null || last.deletion() != null || id <= sharedSeqNo) {
            return entry;
        }
        return home.findIndex(last.index().name())
                .filter(index -> index.id() > sharedSeqNo)
                .map(index -> new Entry(index, null))
                .orElse(null);
    }

    /** After the shared position, one id can denote an index of home and another of the lost history. A live copy counts as restored. */
    private @Nullable Entry findHomeEntry(long id) {
        Entry entry = findEntry(home, id);
        return entry == null
                        || id <= sharedSeqNo
                        || entry.index().restoreSeqNo() > 0
                        || earlierCopyIds.contains(id)
                        || (entry.deletion() != null
                                && survivor.findDeletedIndex(id)
                                        .map(DeletedIndex::index)
                                        .equals(Optional.of(entry.index())))
                ? entry
                : null;
    }

    private static @Nullable Entry findEntry(Catalog catalog, long id) {
        return catalog.findIndex(id)
                .map(index -> new Entry(index, null))
                .or(() -> catalog.findDeletedIndex(id).map(deleted -> new Entry(deleted.index(), deleted)))
                .orElse(null);
    }

    /** Returns {@code index} as a re-seed leaves it. */
    private IndexMetadata settleIndex(IndexMetadata index) {
        return new CatalogEditor(home.withIndexes(List.of()), editor.seqNo(), editor.replicaCountsByRegion())
                .addRestoredIndex(index, 1)
                .indexes()
                .getFirst();
    }

    private @Nullable Definition describeDefinition(@Nullable Entry entry) {
        if (entry == null) {
            return null;
        }
        IndexMetadata index = settleIndex(entry.index());
        Map<Layout, RenderedLayout> renderedLayouts = new HashMap<>();
        index.generations()
                .forEach(generation ->
                        renderedLayouts.computeIfAbsent(generation.layout(), RenderedLayout::renderLayout));
        Map<String, RenderedLayout> layoutsByRegion = new TreeMap<>();
        for (String region : home.topology().listRegions()) {
            layoutsByRegion.put(
                    region,
                    renderedLayouts.get(index.getActiveGeneration(region).layout()));
        }
        return new Definition(
                index.name(),
                entry.deletion() == null ? null : entry.deletion().deletedAtMillis(),
                layoutsByRegion,
                Objects.requireNonNull(
                        renderedLayouts.get(index.getTargetGeneration().layout())));
    }

    private static Map<String, Optional<Boolean>> collectAliases(@Nullable Entry entry) {
        return entry == null ? new TreeMap<>() : entry.collectAliases();
    }

    private static <V> List<String> listChangedKeys(Map<String, V> first, Map<String, V> second) {
        Set<String> keys = new TreeSet<>(first.keySet());
        keys.addAll(second.keySet());
        keys.removeIf(key -> Objects.equals(first.get(key), second.get(key)));
        return new ArrayList<>(keys);
    }
}
