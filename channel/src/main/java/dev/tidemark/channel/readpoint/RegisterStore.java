package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.UnreadableFileException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the register, and the catalogs from the read point's onward, with one write in progress at a time. The
 * catalogs are kept apart from the channel because the point can be older than the relay's log. Confined to the loop.
 */
final class RegisterStore {
    private static final Logger LOG = LoggerFactory.getLogger(RegisterStore.class);
    private static final String CATALOG_PREFIX = "catalog-";
    private static final int MAX_CATALOG_COUNT = 256;
    private static final long MAX_DEFINITION_CHARS = 32 << 20;

    /** The newer half of any more catalogs has one that is neither the register's, nor the published point's, nor the newest. */
    private static final int MIN_CATALOG_COUNT = 6;

    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final Disk disk;
    private final Executor diskExecutor;
    private final EventLoop loop;
    private final Runnable durabilityListener;
    private final StateFile<RegisterState> registerFile;
    private final NavigableMap<Long, Catalog> catalogs = new TreeMap<>();
    private RegisterState durableState;
    private RegisterState pendingState;
    private boolean catalogsChanged;
    private boolean dirty;
    private boolean writing;

    RegisterStore(Disk disk, Executor diskExecutor, EventLoop loop, Runnable durabilityListener) {
        this.disk = disk;
        this.diskExecutor = diskExecutor;
        this.loop = loop;
        this.durabilityListener = durabilityListener;
        registerFile = new StateFile<>(disk, "register", Catalog.FORMAT_VERSION, RegisterState.class);
        durableState = readUnlessCorrupt(registerFile).orElse(RegisterState.EMPTY);
        pendingState = durableState;
        for (String name : listCatalogFiles()) {
            readUnlessCorrupt(getCatalogFile(name)).ifPresent(catalog -> catalogs.put(catalog.seqNo(), catalog));
            evictCatalogs();
        }
    }

    RegisterState getDurableState() {
        return durableState;
    }

    RegisterState getPendingState() {
        return pendingState;
    }

    /** Raises the register; the durability listener runs once the new state is synced. */
    void raiseState(EpochTick tick, Map<String, Long> incarnations) {
        loop.checkInEventLoop();
        updateState(pendingState.raiseValues(tick, incarnations));
    }

    void raiseVotingSet(VotingSet votingSet) {
        updateState(pendingState.raiseVotingSet(votingSet));
    }

    void setVoted(boolean voted) {
        updateState(pendingState.withVoted(voted));
    }

    private void updateState(RegisterState raised) {
        if (!raised.equals(pendingState)) {
            pendingState = raised;
            requestWrite();
        }
    }

    /** Raises the published tick and sets the replay floor. Both wait for the next write. */
    void raiseHints(Tick publishedTick, long replayFloorSeqNo) {

        pendingState = pendingState.raiseHints(publishedTick, replayFloorSeqNo);
    }

    Optional<Catalog> findCatalog(long seqNo) {
        return Optional.ofNullable(catalogs.get(seqNo));
    }

    /** Returns a view of the stored catalogs, by position. It lacks those of a gap in the log. */
    NavigableMap<Long, Catalog> getCatalogs() {
        return Collections.unmodifiableNavigableMap(catalogs);
    }

    void addCatalog(Catalog catalog) {
        loop.checkInEventLoop();
        if (catalog.seqNo() == 0 || catalogs.putIfAbsent(catalog.seqNo(), catalog) != null) {
            return;
        }
        catalogs.headMap(durableState.publishedTick().catalogSeqNo()).clear();
        evictCatalogs();
        catalogsChanged = true;
        requestWrite();
    }

    /** A stalled point needs its own catalog and a recent one, and can pass over those between. */
    private void evictCatalogs() {
        long charCount = catalogs.values().stream()
                .mapToLong(RegisterStore::countDefinitionChars)
                .sum();
        while (catalogs.size() > MAX_CATALOG_COUNT
                || (charCount > MAX_DEFINITION_CHARS && catalogs.size() > MIN_CATALOG_COUNT)) {
            Catalog evicted = catalogs.values().stream()
                    .skip(catalogs.size() / 2)
                    .filter(catalog -> catalog.seqNo() != pendingState.tick().catalogSeqNo()
                            && catalog.seqNo() != pendingState.publishedTick().catalogSeqNo())
                    .findFirst()
                    .orElseThrow();
            catalogs.remove(evicted.seqNo());
            charCount -= countDefinitionChars(evicted);
        }
    }

    private static long countDefinitionChars(Catalog catalog) {
        return Stream.concat(
                        catalog.indexes().stream(),
                        catalog.deletedIndexes().stream().map(DeletedIndex::index))
                .flatMap(index -> index.generations().stream())
                .map(Generation::layout)
                .mapToLong(layout -> (long) layout.settingsJson().length()
                        + layout.mappingsJson().length())
                .sum();
    }

    private void requestWrite() {
        dirty = true;
        if (writing) {
            return;
        }
        writing = true;
        dirty = false;
        RegisterState state = pendingState;
        List<Catalog> retainedCatalogs = catalogsChanged ? List.copyOf(catalogs.values()) : List.of();
        catalogsChanged = false;
        diskExecutor.execute(() -> {
            try {
                writeCatalogs(retainedCatalogs);
                registerFile.writeValue(state);
                loop.execute(() -> finishWrite(state));
            } catch (UncheckedIOException e) {
                LOG.error("cannot store the read point; retrying: {}", e.getMessage());
                loop.schedule(RETRY_DELAY, () -> {
                    writing = false;
                    catalogsChanged = true;
                    requestWrite();
                });
            }
        });
    }

    private void finishWrite(RegisterState state) {
        durableState = state;
        writing = false;
        if (dirty) {
            requestWrite();
        }
        durabilityListener.run();
    }

    private void writeCatalogs(List<Catalog> retainedCatalogs) {
        if (retainedCatalogs.isEmpty()) {
            return;
        }
        Map<String, Catalog> missing = new TreeMap<>();
        retainedCatalogs.forEach(catalog ->
                missing.put(String.format(Locale.ROOT, "%s%019d", CATALOG_PREFIX, catalog.seqNo()), catalog));
        for (String name : listCatalogFiles()) {
            if (missing.remove(name) == null) {
                disk.deleteFile(name);
            }
        }
        missing.forEach((name, catalog) -> getCatalogFile(name).writeValue(catalog));
    }

    private List<String> listCatalogFiles() {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith(CATALOG_PREFIX))
                .toList();
    }

    private StateFile<Catalog> getCatalogFile(String name) {
        return new StateFile<>(disk, name, Catalog.FORMAT_VERSION, Catalog.class);
    }

    /** A corrupt or unreadable file is the same as a lost one, which every start-up recovers from. */
    static <T> Optional<T> readUnlessCorrupt(StateFile<T> file) {
        try {
            return file.readValue();
        } catch (StateFile.CorruptFileException | UnreadableFileException e) {
            LOG.error("{}; recovering it from the relays", e.getMessage());
            file.disk().deleteFile(file.name());
            return Optional.empty();
        }
    }
}
