package dev.tidemark.home.sequencer;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.write.Resolution;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Adds the unmapped paths of writes to the catalog. Each record has the whole catalog, so their rate is limited by its size, and one
 * record takes the paths of all waiting writes. A path whose write then fails costs at most a rebuild. Confined to the event loop.
 */
final class WrittenPathRecorder {
    private static final long BYTES_PER_SECOND = 1 << 20;
    private static final long BURST_NANOS = 1_000_000_000;

    private final Proposer proposer;
    private final EventLoop loop;
    private final Map<Long, Set<String>> pendingPathsByIndexId = new HashMap<>();
    private long nextRecordNanos;

    WrittenPathRecorder(Proposer proposer, EventLoop loop) {
        this.proposer = proposer;
        this.loop = loop;
        nextRecordNanos = loop.getNanoTime() - BURST_NANOS;
    }

    /** Returns whether the proposed catalog now covers the paths of {@code change}. If not, its write must wait for {@link #createRetryCondition}. */
    boolean tryRecordPaths(Resolution.Changed change, Supplier<Stream<Resolution.Changed>> laterChanges) {
        if (change.cost().newPaths().isEmpty()) {
            return true;
        }
        Stream.concat(Stream.of(change), laterChanges.get()).forEach(this::addPendingPaths);
        if (!admitsRecord()) {
            return false;
        }
        proposer.recordWrittenPaths(pendingPathsByIndexId);
        pendingPathsByIndexId.clear();
        long earliestNanos = loop.getNanoTime() - BURST_NANOS;
        nextRecordNanos = earliestNanos
                + Math.max(0, nextRecordNanos - earliestNanos)
                + countDefinitionBytes(proposer.getCatalog()) * 1_000_000_000 / BYTES_PER_SECOND;
        return true;
    }

    /** Returns a condition that holds once the pending paths are recorded, or can be. */
    BooleanSupplier createRetryCondition() {
        long expectedNanos = nextRecordNanos;
        return () -> loop.getNanoTime() - expectedNanos >= 0;
    }

    private boolean admitsRecord() {
        return loop.getNanoTime() - nextRecordNanos >= 0;
    }

    private void addPendingPaths(Resolution.Changed change) {
        proposer.getCatalog().findIndex(change.key().indexId()).ifPresent(index -> {
            for (String path : change.cost().newPaths()) {
                index.writtenPaths()
                        .collectNewPath(path, pendingPathsByIndexId.computeIfAbsent(index.id(), _ -> new HashSet<>()));
            }
        });
    }

    private static long countDefinitionBytes(Catalog catalog) {
        return Stream.concat(
                        catalog.indexes().stream(),
                        catalog.deletedIndexes().stream().map(DeletedIndex::index))
                .flatMap(index -> index.generations().stream())
                .mapToLong(generation -> generation.layout().mappingsJson().length()
                        + generation.layout().settingsJson().length())
                .sum();
    }
}
