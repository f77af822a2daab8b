package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.mapping.DeletedIdPolicy;
import dev.tidemark.mapping.StrictWaiver;
import dev.tidemark.protocol.home.RebuildOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transitions from {@code catalog} to the catalog at {@code seqNo}, as pure functions. Each throws an {@link
 * ApiException} if it is not legal, and returns {@code catalog} itself if it changes nothing.
 *
 * @param replicaCountsByRegion the configured overrides of a layout's replica count
 */
public record CatalogEditor(Catalog catalog, long seqNo, Map<String, Integer> replicaCountsByRegion) {
    /** Exceeds the count of rebuilds that only an unreachable region may have seen. */
    private static final int SKIPPED_GENERATION_COUNT = 100;

    /** Returns the overrides of replica counts that were set at run time, or else the configured ones. */
    Map<String, Integer> resolveReplicaCounts() {
        return catalog.settings().getOrDefault(HomeSettings.REPLICAS_BY_REGION, replicaCountsByRegion);
    }

    public void checkNewIndexName(String name) {
        IndexNames.checkName(name);
        if (catalog.findIndex(name).isPresent()) {
            throw new ApiException(400, "resource_already_exists_exception", "index [" + name + "] already exists");
        }
    }

    public Catalog createIndex(String name, Layout layout) {
        checkNewIndexName(name);
        Map<String, Integer> activeGenerations = new LinkedHashMap<>();
        catalog.topology().listRegions().forEach(region -> activeGenerations.put(region, 1));
        Generation generation = createGeneration(1, layout, Generation.Source.HOME);
        return putIndex(new IndexMetadata(seqNo, name, List.of(generation), activeGenerations, null));
    }

    /** Drops the index with its documents. A client's request goes through {@link DeletedIndexEditor#deleteIndex}. */
    Catalog dropIndex(String name) {
        return replaceIndexes(streamOtherIndexes(catalog.getConcreteIndex(name).id()));
    }

    /** Adds {@code index} with generations from {@code firstNumber} on, by the rules of {@link #replaceGenerations}. */
    Catalog addRestoredIndex(IndexMetadata index, int firstNumber) {
        return putIndex(renumberGenerations(settleRebuild(index), firstNumber));
    }

    public Catalog updateSettings(Map<String, String> values, List<String> removedKeys) {
        List<String> regions = catalog.topology().listRegions();
        for (String region :
                new Settings(values).get(HomeSettings.REPLICAS_BY_REGION).keySet()) {
            if (!regions.contains(region)) {
                throw ApiException.illegalArgument("[" + HomeSettings.REPLICAS_BY_REGION.key()
                        + "] has the unknown region [" + region + "]; expected one of " + regions);
            }
        }
        Map<String, String> merged = new TreeMap<>(catalog.settings().values());
        merged.putAll(values);
        removedKeys.forEach(merged::remove);
        return merged.equals(catalog.settings().values())
                ? catalog
                : catalog.withSeqNo(seqNo).withSettings(new Settings(merged));
    }

    /** Begins the next generation. A region that is not {@code reachable} keeps its active one and blocks nothing. */
    public Catalog beginRebuild(String name, Layout layout, RebuildOptions options, Predicate<String> reachable) {
        IndexMetadata index = catalog.getIndex(name);
        int targetNumber = index.getTargetGeneration().publicNumber();
        List<String> heldRegions = index.listUnreleasedRegions();
        // Without a rollback, only another rebuild withdraws a layout for which a region was never released.
        Predicate<String> awaited = reachable.and(region ->
                !heldRegions.contains(region) || findRollbackTarget(index).isPresent());
        // Until a region has switched, it is unknown whether the documents fit the target, so it cannot be the
        // fallback.
        List<String> buildingRegions = index.listBuildingRegions().stream()
                .filter(awaited.or(_ -> isRebuildRevocable(index)))
                .toList();
        if (!buildingRegions.isEmpty()) {
            throw createConflict(index, "is still building generation " + targetNumber + " in " + buildingRegions);
        }
        // The number of an aborted or failed rebuild is not used again, because its chunks may still be in flight.
        int number = (index.rebuild() == null ? targetNumber : index.rebuild().generation()) + 1;
        List<Generation> generations = new ArrayList<>(index.generations());
        generations.add(planGeneration(index, number, layout, options.source())
                .withPausedRegions(listOtherRegions(options.regions())));
        boolean retains = options.manualCutover() || options.keepPrevious().isPositive();
        int previousNumber = heldRegions.isEmpty()
                ? 0
                : findRollbackTarget(index).map(Generation::number).orElse(0);
        Rebuild.Fallback fallback = new Rebuild.Fallback(
                index.getTargetGeneration().number(),
                retains ? options.keepPrevious().toMillis() : null,
                previousNumber,
                StrictWaiver.keepsStrict(index, previousNumber) ? previousNumber : 0);
        Map<String, Integer> missedGenerations = new TreeMap<>();
        for (String region : index.listBuildingRegions()) {
            findReleasedGeneration(index, region).ifPresent(missed -> missedGenerations.put(region, missed.number()));
        }
        // The new layout derives from one for which the held regions were never released.
        List<String> cutoverRegions = options.manualCutover() || heldRegions.isEmpty()
                ? List.of()
                : catalog.topology().listRegions().stream()
                        .filter(region -> !heldRegions.contains(region))
                        .toList();
        Rebuild rebuild = new Rebuild(
                number,
                Rebuild.State.STARTED,
                options.manualCutover() || !heldRegions.isEmpty(),
                cutoverRegions,
                null,
                heldRegions,
                fallback,
                0,
                missedGenerations);
        return putRebuild(index, generations, index.activeGenerations(), rebuild);
    }

    /** Places a further generation of {@code index}. The one that it replaces must not count as load, or the cutover would be followed by moves. */
    public Generation planGeneration(IndexMetadata index, int number, Layout layout, Generation.Source source) {
        return new CatalogEditor(dropIndex(index.name()), seqNo, replicaCountsByRegion)
                .createGeneration(number, layout, source);
    }

    /** Lets {@code region}, or every region if it is null, switch once it is ready. */
    public Catalog allowCutover(String name, @Nullable String region) {
        IndexMetadata index = catalog.getIndex(name);
        Rebuild rebuild = getRebuild(index).heldRegions().isEmpty() ? getStartedRebuild(index) : getRebuild(index);
        if (region != null) {
            checkRegion(region);
        }
        Rebuild allowed = rebuild.allowCutover(
                catalog.topology().listRegions(), candidate -> region == null || region.equals(candidate));
        if (allowed.equals(rebuild)) {
            return catalog;
        }
        // A region applies an announced filter from its release, so the next cutover awaits this record.
        return putRebuild(
                index,
                index.generations(),
                index.activeGenerations(),
                allowed.sourceFilterSeqNo() == 0 ? allowed : allowed.withSourceFilterSeqNo(seqNo));
    }

    /** Switches {@code region} to its next generation, unless that waits for an operator. */
    public Catalog cutOverRegion(IndexMetadata index, String region) {
        Rebuild rebuild = index.rebuild();
        Generation next = findReleasedGeneration(index, region).orElse(null);
        // After an abort, a region that was cut off may still have to build the generation that the others serve.
        if (rebuild == null || next == null || index.isRebuildPaused(region)) {
            return catalog;
        }
        Map<String, Integer> activeGenerations = new LinkedHashMap<>(index.activeGenerations());
        activeGenerations.put(region, next.number());
        Rebuild.Fallback fallback = rebuild.fallback();
        if (fallback != null && next.number() == index.getTargetGeneration().number()) {
            int number = fallback.generationNumber();
            fallback = new Rebuild.Fallback(
                    number, fallback.retentionMillis(), 0, fallback.strictGenerationNumber() == number ? number : 0);
        }
        return putRebuild(index, index.generations(), activeGenerations, rebuild.withFallback(fallback));
    }

    /** Returns the next generation of {@code region}, unless the switch to it waits for an operator. */
    private static Optional<Generation> findReleasedGeneration(IndexMetadata index, String region) {
        return Optional.ofNullable(index.rebuild())
                .filter(rebuild -> rebuild.allowsCutover(region)
                        || rebuild.missedGenerations().containsKey(region))
                .map(_ -> index.getNextGeneration(region));
    }

    public Catalog abortRebuild(String name) {
        IndexMetadata index = catalog.getIndex(name);
        Rebuild rebuild = getStartedRebuild(index);
        if (!isRebuildRevocable(index)) {
            throw createConflict(
                    index,
                    "already serves generation " + rebuild.generation() + " in a region; see POST /" + index.name()
                            + "/_rebuild/_rollback");
        }
        return endRebuild(index, Rebuild.State.ABORTED, null);
    }

    /**
     * Makes the generation before the latest rebuild the target again, under the next public number. Each region that has
     * switched returns to it by an ordinary cutover: at once if it has retained it, and otherwise after building it again.
     * If the latest rebuild has failed or was aborted, this applies to the manual cutover that it has interrupted.
     */
    public Catalog rollBackRebuild(String name) {
        IndexMetadata index = catalog.getIndex(name);
        Rebuild rebuild = getRebuild(index).fallback() == null ? getStartedRebuild(index) : getRebuild(index);
        int targetNumber = index.getTargetGeneration().publicNumber();
        Generation previous = findFallback(index)
                .orElseThrow(() -> createConflict(
                        index,
                        "has no generation before " + targetNumber
                                + " to return to; rebuild it to the earlier layout"));
        if (StrictWaiver.isStrictWaived(index, previous)) {
            throw createConflict(
                    index,
                    "may have documents with fields that [dynamic: strict] forbids in the generation before "
                            + targetNumber + "; rebuild it to the earlier layout");
        }
        int publicNumber = rebuild.generation() + 1;
        List<Generation> generations = new ArrayList<>(index.generations());
        generations.remove(previous);
        generations.add(previous.withPublicNumber(publicNumber));
        // A region that has never been allowed to switch to the previous generation, nor left its own, still waits.
        List<String> cutoverRegions = catalog.topology().listRegions().stream()
                .filter(region -> !rebuild.heldRegions().contains(region)
                        || index.getNextGeneration(region).number() == previous.number()
                        || !index.listBuildingRegions().contains(region))
                .toList();
        boolean manual =
                cutoverRegions.size() < catalog.topology().listRegions().size();
        Rebuild rollback = new Rebuild(
                publicNumber,
                Rebuild.State.STARTED,
                manual,
                manual ? cutoverRegions : List.of(),
                null,
                List.of(),
                null,
                seqNo,
                rebuild.missedGenerations());
        return putRebuild(index, generations, index.activeGenerations(), rollback);
    }

    /** Returns the generation to which {@link #rollBackRebuild} would return, or empty if it would be refused. */
    private static Optional<Generation> findRollbackTarget(IndexMetadata index) {
        return findFallback(index).filter(fallback -> !StrictWaiver.isStrictWaived(index, fallback));
    }

    private static Optional<Generation> findFallback(IndexMetadata index) {
        Rebuild rebuild = getRebuild(index);
        return Optional.ofNullable(rebuild.fallback())
                .flatMap(fallback -> index.findGeneration(fallback.generationNumber()))
                .or(() -> findUnrecordedFallback(index, rebuild));
    }

    /** A catalog of format version 2 has no fallback. It is then the newest other generation that a region serves. */
    private static Optional<Generation> findUnrecordedFallback(IndexMetadata index, Rebuild rebuild) {
        return rebuild.state() == Rebuild.State.STARTED && rebuild.fallback() == null && rebuild.rollbackSeqNo() == 0
                ? index.generations().reversed().stream().skip(1).findFirst()
                : Optional.empty();
    }

    /**
     * Switches {@code region} back to the retained generation, until it is allowed to cut over again. Both generations get
     * the next public numbers, so that neither this switch nor a later cutover lowers the number of any region.
     * {@code models/rollback.pml} checks this.
     */
    public Catalog rollBackRegion(String name, String region) {
        IndexMetadata index = catalog.getIndex(name);
        checkRegion(region);
        Rebuild rebuild = getStartedRebuild(index);
        Generation target = index.getTargetGeneration();
        if (index.listBuildingRegions().contains(region)) {
            throw createConflict(
                    index, "does not serve generation " + rebuild.generation() + " in region [" + region + "]");
        }
        Generation previous = index.findRetainedGeneration()
                .orElseThrow(() -> createConflict(
                        index, "retains no generation before " + rebuild.generation() + "; see [keep_previous]"));
        List<Generation> generations = new ArrayList<>(index.generations());
        generations.removeAll(List.of(previous, target));
        generations.add(previous.withPublicNumber(rebuild.generation() + 1));
        generations.add(target.withPublicNumber(rebuild.generation() + 2));
        Map<String, Integer> activeGenerations = new LinkedHashMap<>(index.activeGenerations());
        activeGenerations.put(region, previous.number());
        List<String> otherRegions = catalog.topology().listRegions().stream()
                .filter(other -> !other.equals(region))
                .toList();
        Rebuild manualRebuild = new Rebuild(
                generations.getLast().publicNumber(),
                Rebuild.State.STARTED,
                true,
                otherRegions.stream().filter(rebuild::allowsCutover).toList(),
                null,
                otherRegions.stream().filter(rebuild.heldRegions()::contains).toList(),
                rebuild.fallback(),
                0,
                rebuild.missedGenerations());
        return putRebuild(index, generations, activeGenerations, manualRebuild);
    }

    /** Lets the regions that have switched delete the generation before the latest rebuild. */
    public Catalog releaseRetainedGeneration(String name) {
        IndexMetadata index = catalog.getIndex(name);
        return Optional.ofNullable(index.rebuild())
                .map(Rebuild::fallback)
                .filter(fallback -> StrictWaiver.keepsStrict(index, fallback.generationNumber()))
                .map(fallback ->
                        new Rebuild.Fallback(fallback.generationNumber(), null, fallback.previousGenerationNumber()))
                .map(released -> putRebuild(
                        index,
                        index.generations(),
                        index.activeGenerations(),
                        getRebuild(index).withFallback(released)))
                .orElse(catalog);
    }

    /** Fails the rebuild, unless it has ended or a region has switched. */
    public Catalog failRebuild(IndexMetadata index, String error) {
        return isRebuildRevocable(index) ? endRebuild(index, Rebuild.State.FAILED, error) : catalog;
    }

    /**
     * Replaces each generation with one of the same layout, which every region must backfill. The numbers are above
     * {@code highestNumber} and the catalog's. A rebuild to which no region has switched is dropped; in any other, the
     * regions that may cut over do so, and the others keep their layouts.
     */
    public Catalog replaceGenerations(int highestNumber) {
        int number = SKIPPED_GENERATION_COUNT
                + catalog.indexes().stream()
                        .mapToInt(IndexMetadata::getHighestGenerationNumber)
                        .reduce(highestNumber, Math::max);
        // The lost history may have restored a deleted index.
        List<DeletedIndex> deletedIndexes = catalog.deletedIndexes().stream()
                .map(deleted -> deleted.withHighestGenerationNumber(
                        Math.max(number, deleted.highestGenerationNumber() + SKIPPED_GENERATION_COUNT)))
                .toList();
        return replaceIndexes(
                        catalog.indexes().stream().map(index -> renumberGenerations(settleRebuild(index), number)))
                .withDeletedIndexes(deletedIndexes);
    }

    /** Ends the waits of a rebuild that a backfill of every generation makes needless. A new region joins the oldest layout. */
    private IndexMetadata settleRebuild(IndexMetadata original) {
        IndexMetadata index = isRebuildRevocable(original)
                ? endRebuild(original, Rebuild.State.ABORTED, null).getIndex(original.name())
                : original;
        Rebuild rebuild = index.rebuild();
        int oldestNumber = index.generations().stream()
                .map(Generation::number)
                .filter(index.activeGenerations()::containsValue)
                .findFirst()
                .orElseThrow();
        List<String> regions = catalog.topology().listRegions();
        Map<String, Integer> activeGenerations = new LinkedHashMap<>();
        for (String region : regions) {
            activeGenerations.put(
                    region,
                    rebuild == null || rebuild.allowsCutover(region)
                            ? index.getTargetGeneration().number()
                            : rebuild.missedGenerations()
                                    .getOrDefault(
                                            region, index.activeGenerations().getOrDefault(region, oldestNumber)));
        }
        return rebuild == null
                ? index.withGenerations(index.generations(), activeGenerations, null)
                : putRebuild(index, index.generations(), activeGenerations, rebuild.allowCutover(regions, _ -> false))
                        .getIndex(index.name());
    }

    private IndexMetadata renumberGenerations(IndexMetadata index, int firstNumber) {
        List<Integer> oldNumbers =
                index.generations().stream().map(Generation::number).toList();
        IntUnaryOperator renumber =
                number -> oldNumbers.contains(number) ? firstNumber + oldNumbers.indexOf(number) : number;
        List<Generation> generations = index.generations().stream()
                .map(old -> createGeneration(renumber.applyAsInt(old.number()), old.layout(), Generation.Source.HOME))
                .toList();
        Map<String, Integer> activeGenerations = new LinkedHashMap<>(index.activeGenerations());
        activeGenerations.replaceAll((_, number) -> renumber.applyAsInt(number));
        if (generations.size() == 1) {
            return index.withGenerations(generations, activeGenerations, null);
        }
        Rebuild rebuild = getRebuild(index);
        // A fallback whose generation is gone stays, because only a rebuild of release 0.1.0 has none.
        Rebuild.Fallback fallback = Optional.ofNullable(rebuild.fallback())
                .map(old -> new Rebuild.Fallback(
                        renumber.applyAsInt(old.generationNumber()),
                        old.retentionMillis(),
                        renumber.applyAsInt(old.previousGenerationNumber()),
                        renumber.applyAsInt(old.strictGenerationNumber())))
                .orElse(null);
        return index.withGenerations(
                generations,
                activeGenerations,
                new Rebuild(
                        generations.getLast().number() + (rebuild.state() == Rebuild.State.STARTED ? 0 : 1),
                        rebuild.state(),
                        rebuild.manualCutover(),
                        rebuild.cutoverRegions(),
                        rebuild.error(),
                        rebuild.heldRegions(),
                        fallback,
                        rebuild.rollbackSeqNo(),
                        Map.of()));
    }

    /** Returns the latest rebuild, or throws status 404. */
    public static Rebuild getRebuild(IndexMetadata index) {
        if (index.rebuild() == null) {
            throw new ApiException(404, "resource_not_found_exception", "index [" + index.name() + "] has no rebuild");
        }
        return index.rebuild();
    }

    /** Returns the regions that a start request with {@code selectedRegions} pauses. */
    private List<String> listOtherRegions(List<String> selectedRegions) {
        if (selectedRegions.isEmpty()) {
            return List.of();
        }
        RebuildOptions.checkPauseSupported(catalog);
        selectedRegions.forEach(this::checkRegion);
        return catalog.topology().listRegions().stream()
                .filter(region -> !selectedRegions.contains(region))
                .toList();
    }

    void checkRegion(String region) {
        List<String> regions = catalog.topology().listRegions();
        if (!regions.contains(region)) {
            throw ApiException.illegalArgument("unknown region [" + region + "]; expected one of " + regions);
        }
    }

    private static boolean isRebuildRevocable(IndexMetadata index) {
        Rebuild rebuild = index.rebuild();
        return rebuild != null
                && rebuild.state() == Rebuild.State.STARTED
                && rebuild.rollbackSeqNo() == 0
                && !index.activeGenerations()
                        .containsValue(index.getTargetGeneration().number());
    }

    private static Rebuild getStartedRebuild(IndexMetadata index) {
        Rebuild rebuild = getRebuild(index);
        if (rebuild.state() != Rebuild.State.STARTED) {
            throw createConflict(index, "has no running rebuild: generation " + rebuild.generation() + " has ended");
        }
        return rebuild;
    }

    static ApiException createConflict(IndexMetadata index, String reason) {
        return new ApiException(409, "rebuild_conflict_exception", "index [" + index.name() + "] " + reason);
    }

    private Catalog endRebuild(IndexMetadata index, Rebuild.State state, @Nullable String error) {
        Rebuild rebuild = getRebuild(index);
        Rebuild.Fallback fallback = Optional.ofNullable(rebuild.fallback())
                .flatMap(latest -> index.findGeneration(latest.previousGenerationNumber()))
                .map(previous -> new Rebuild.Fallback(
                        previous.number(),
                        null,
                        0,
                        StrictWaiver.keepsStrict(index, previous.number()) ? previous.number() : 0))
                .orElse(null);
        Rebuild ended = new Rebuild(
                rebuild.generation(),
                state,
                rebuild.manualCutover(),
                List.of(),
                error,
                rebuild.heldRegions(),
                fallback,
                0,
                rebuild.missedGenerations());
        return putRebuild(index, index.generations(), index.activeGenerations(), ended);
    }

    private Generation createGeneration(int number, Layout layout, Generation.Source source) {
        return new Generation(
                number, seqNo, layout, source, ShardPlacement.placeShards(catalog, layout, resolveReplicaCounts()));
    }

    /** Replaces the state of {@code index}, and keeps only the generations that are in use. */
    Catalog putRebuild(
            IndexMetadata index,
            List<Generation> generations,
            Map<String, Integer> activeGenerations,
            Rebuild rebuild) {
        int retainedNumber = index.withGenerations(generations, activeGenerations, rebuild)
                .findRetainedGeneration()
                .map(Generation::number)
                .orElse(0);
        Map<String, Integer> missedGenerations = new TreeMap<>(rebuild.missedGenerations());
        // A released region skips a missed cutover, but not a missed rollback, whose generation has a lower number.
        activeGenerations.forEach((region, activeNumber) -> missedGenerations.computeIfPresent(
                region,
                (_, number) -> number < activeNumber || (number > activeNumber && !rebuild.allowsCutover(region))
                        ? number
                        : null));
        List<Generation> generationsInUse = generations.stream()
                .filter(generation -> activeGenerations.containsValue(generation.number())
                        || generation.number() == retainedNumber
                        || missedGenerations.containsValue(generation.number())
                        || (generation.publicNumber() == rebuild.generation()
                                && rebuild.state() == Rebuild.State.STARTED))
                .toList();
        missedGenerations
                .values()
                .removeIf(number -> number == generationsInUse.getLast().number());
        return putIndex(index.withGenerations(
                generationsInUse, activeGenerations, rebuild.withMissedGenerations(missedGenerations)));
    }

    private Catalog putIndex(IndexMetadata index) {
        return replaceIndexes(Stream.concat(streamOtherIndexes(index.id()), Stream.of(index)));
    }

    private Stream<IndexMetadata> streamOtherIndexes(long indexId) {
        return catalog.indexes().stream().filter(index -> index.id() != indexId);
    }

    private Catalog replaceIndexes(Stream<IndexMetadata> indexes) {
        List<IndexMetadata> sorted = indexes.map(this::recordRecreationChange)
                .sorted(Comparator.comparingLong(IndexMetadata::id))
                .toList();
        return catalog.withSeqNo(seqNo).withIndexes(sorted);
    }

    /** A cutover or a rollback can change {@code allow_recreate} too, and the load of an export must know that an id may have been relisted. */
    private IndexMetadata recordRecreationChange(IndexMetadata index) {
        Layout layout = index.getNewestActiveGeneration().layout();
        return catalog.findIndex(index.id())
                .map(previous -> previous.getNewestActiveGeneration().layout())
                .filter(previous -> !previous.settingsJson().equals(layout.settingsJson())
                        && DeletedIdPolicy.of(previous).explicitRecreate()
                                != DeletedIdPolicy.of(layout).explicitRecreate())
                .map(_ -> index.withChanges(index.changes().recordSettings(List.of("allow_recreate"), seqNo)))
                .orElse(index);
    }
}
