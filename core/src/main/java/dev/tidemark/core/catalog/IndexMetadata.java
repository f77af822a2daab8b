package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One index.
 *
 * @param id the {@code seqNo} of the catalog record that created it
 * @param generations those in use, by ascending public number: each that is active in a region, the target of a started
 *     rebuild, and the one that is retained for its rollback
 * @param activeGenerations by region: the generation that answers reads
 * @param aliases further names of the index, sorted
 * @param restoreSeqNo the catalog record that last restored it after a deletion, or 0
 * @param writtenPaths everything, unless the index was created under cluster version 0.4
 * @param writeFlagsByAlias the {@code is_write_index} of the aliases that were given one
 */
public record IndexMetadata(
        long id,
        String name,
        List<Generation> generations,
        Map<String, Integer> activeGenerations,
        @Nullable Rebuild rebuild,
        List<String> aliases,
        ChangePositions changes,
        long restoreSeqNo,
        WrittenPaths writtenPaths,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Boolean> writeFlagsByAlias) {
    public IndexMetadata {
        // A catalog of format version 2 lacks the component.
        aliases = Objects.requireNonNullElse(aliases, List.of());
        // A catalog of release 0.2.0 lacks the component.
        changes = Objects.requireNonNullElse(changes, ChangePositions.NONE);
        // A catalog of release 0.3.0 lacks these components.
        writtenPaths = Objects.requireNonNullElse(writtenPaths, WrittenPaths.ALL);
        writeFlagsByAlias =
                writeFlagsByAlias == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(writeFlagsByAlias));
    }

    /** Describes a new index. To change an existing one, use {@link #withGenerations}, which keeps its aliases. */
    public IndexMetadata(
            long id,
            String name,
            List<Generation> generations,
            Map<String, Integer> activeGenerations,
            @Nullable Rebuild rebuild) {
        this(
                id,
                name,
                generations,
                activeGenerations,
                rebuild,
                List.of(),
                ChangePositions.NONE,
                0,
                WrittenPaths.ALL,
                Map.of());
    }

    public IndexMetadata withGenerations(
            List<Generation> newGenerations, Map<String, Integer> newActiveGenerations, @Nullable Rebuild newRebuild) {
        return new IndexMetadata(
                id,
                name,
                newGenerations,
                newActiveGenerations,
                newRebuild,
                aliases,
                changes,
                restoreSeqNo,
                writtenPaths,
                writeFlagsByAlias);
    }

    /** Returns this index with the aliases of the catalog at {@code seqNo}. */
    public IndexMetadata withAliases(List<String> newAliases, Map<String, Boolean> newWriteFlags, long seqNo) {
        List<String> changedAliases = Stream.concat(aliases.stream(), newAliases.stream())
                .filter(alias -> aliases.contains(alias) != newAliases.contains(alias)
                        || !Objects.equals(writeFlagsByAlias.get(alias), newWriteFlags.get(alias)))
                .distinct()
                .toList();
        return new IndexMetadata(
                id,
                name,
                generations,
                activeGenerations,
                rebuild,
                newAliases,
                changes.recordAliases(changedAliases, seqNo),
                restoreSeqNo,
                writtenPaths,
                newWriteFlags);
    }

    public IndexMetadata withChanges(ChangePositions newChanges) {
        return new IndexMetadata(
                id,
                name,
                generations,
                activeGenerations,
                rebuild,
                aliases,
                newChanges,
                restoreSeqNo,
                writtenPaths,
                writeFlagsByAlias);
    }

    /** Returns this index as the catalog at {@code seqNo} restores it. The restore counts as a write. */
    public IndexMetadata withRestore(String newName, long seqNo) {
        return new IndexMetadata(
                id,
                newName,
                generations,
                activeGenerations,
                rebuild,
                aliases,
                changes.withWriteSeqNoBound(0),
                seqNo,
                writtenPaths,
                writeFlagsByAlias);
    }

    public IndexMetadata withWrittenPaths(WrittenPaths newPaths) {
        return new IndexMetadata(
                id,
                name,
                generations,
                activeGenerations,
                rebuild,
                aliases,
                changes,
                restoreSeqNo,
                newPaths,
                writeFlagsByAlias);
    }

    /** Returns the position since which the index has existed without interruption: that of its creation or its last restore. */
    public long getStartSeqNo() {
        return Math.max(id, restoreSeqNo);
    }

    /** Returns the identifier that clients see. A restore changes it, so that a delayed purge cannot apply to a later deletion. */
    public String getUuid() {
        return Long.toString(getStartSeqNo());
    }

    /** Returns the highest generation number that the index has used. */
    public int getHighestGenerationNumber() {
        return Math.max(getTargetGeneration().number(), rebuild == null ? 0 : rebuild.generation());
    }

    public Optional<Generation> findGeneration(int number) {
        return generations.stream()
                .filter(generation -> generation.number() == number)
                .findFirst();
    }

    /** Returns the newest generation in use, which every region serves or builds. */
    public Generation getTargetGeneration() {
        return generations.getLast();
    }

    /** Returns the position of the creation, rebuild or rollback that made the target generation the target. */
    public long getTargetSeqNo() {
        return Math.max(getTargetGeneration().beginSeqNo(), rebuild == null ? 0 : rebuild.rollbackSeqNo());
    }

    /** Returns a position that rises whenever the target generation begins, or its mappings change. */
    public long getTargetDefinitionSeqNo() {
        return Math.max(getTargetGeneration().beginSeqNo(), changes.definitionSeqNo());
    }

    /** Returns the generation that answers in {@code region}; for a region without an entry, the target. */
    public Generation getActiveGeneration(String region) {
        Integer number = activeGenerations.get(region);
        return number == null ? getTargetGeneration() : findGeneration(number).orElseThrow();
    }

    /** Returns the generation to which {@code region} switches next: one that it has missed, or else the target. */
    public Generation getNextGeneration(String region) {
        return Optional.ofNullable(rebuild)
                .map(latest -> latest.missedGenerations().get(region))
                .flatMap(this::findGeneration)
                .orElseGet(this::getTargetGeneration);
    }

    /** Returns whether an operator has paused the work of {@code region} on its next generation. */
    public boolean isRebuildPaused(String region) {
        Generation next = getNextGeneration(region);
        return next.pausedRegions().contains(region)
                && next.number() != getActiveGeneration(region).number();
    }

    /** Returns the newest generation that answers in any region. */
    public Generation getNewestActiveGeneration() {
        return generations.reversed().stream()
                .filter(generation -> activeGenerations.containsValue(generation.number()))
                .findFirst()
                .orElse(generations.getFirst());
    }

    /** Returns the newest generation that no abort can withdraw: the target of a rollback, or else the newest active one. */
    public Generation getCurrentGeneration() {
        Generation target = getTargetGeneration();
        return isRollbackGeneration(target.number()) ? target : getNewestActiveGeneration();
    }

    /** Returns the generation to which {@code region} has yet to switch, if its {@code _source} filter already applies there. */
    public Optional<Generation> findPendingGeneration(String region) {
        if (rebuild == null || generations.size() == 1) {
            return Optional.empty();
        }
        Optional<Generation> released = rebuild.allowsCutover(region)
                ? Optional.of(getCurrentGeneration())
                : Optional.ofNullable(rebuild.missedGenerations().get(region)).flatMap(this::findGeneration);
        Optional<Generation> announced = Optional.of(getTargetGeneration())
                .filter(_ -> rebuild.sourceFilterSeqNo() > 0 && rebuild.allowsCutover(region));
        Predicate<Generation> isNewer = generation ->
                generation.publicNumber() > getActiveGeneration(region).publicNumber();
        return announced.filter(isNewer).or(() -> released.filter(isNewer));
    }

    /** Returns the generation that regions keep current after their cutover, for a rollback. */
    public Optional<Generation> findRetainedGeneration() {
        return Optional.ofNullable(rebuild)
                .map(Rebuild::fallback)
                .filter(fallback -> fallback.retentionMillis() != null)
                .flatMap(fallback -> findGeneration(fallback.generationNumber()));
    }

    /** Returns whether generation {@code number} is retained for a rollback, or is the target of one. */
    public boolean isRollbackGeneration(int number) {
        return (rebuild != null && rebuild.rollbackSeqNo() > 0)
                ? getTargetGeneration().number() == number
                : findRetainedGeneration()
                        .filter(retained -> retained.number() == number)
                        .isPresent();
    }

    /** Returns the generation that {@code region} serves, followed by any that it builds or retains. */
    public List<Generation> listHeldGenerations(String region) {
        Generation active = getActiveGeneration(region);
        Generation other = active.number() == getTargetGeneration().number()
                ? findRetainedGeneration().orElse(null)
                : getNextGeneration(region);
        return other == null ? List.of(active) : List.of(active, other);
    }

    /** Returns generation {@code number} if {@code region} serves, builds or retains it. */
    public Optional<Generation> findHeldGeneration(String region, int number) {
        return listHeldGenerations(region).stream()
                .filter(generation -> generation.number() == number)
                .findFirst();
    }

    public List<ShardId> listShards(Generation generation) {
        return IntStream.range(0, generation.layout().shardCount())
                .mapToObj(shardNumber -> new ShardId(id, generation.number(), shardNumber))
                .toList();
    }

    /** Returns the regions that do not serve the target generation yet. */
    public List<String> listBuildingRegions() {
        return activeGenerations.entrySet().stream()
                .filter(entry -> entry.getValue() != getTargetGeneration().number())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the regions that wait for an operator before they switch to the target generation. */
    public List<String> listUnreleasedRegions() {
        return listBuildingRegions().stream()
                .filter(region -> !Objects.requireNonNull(rebuild).allowsCutover(region))
                .toList();
    }
}
