package dev.tidemark.index.paths;

import dev.tidemark.index.combined.CombinedTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The bands of {@link CombinedTerms} of one segment. They depend on no table, and serve every tick. Thread-safe. */
final class CombinedPaths {
    record Band(CombinedTerms terms, MemoryBudget.Allocation allocation) {}

    private final MemoryBudget budget;
    private final Map<PathKey, Band> bands = new ConcurrentHashMap<>();

    /** Guarded by this. */
    private boolean closed;

    CombinedPaths(MemoryBudget budget) {
        this.budget = budget;
    }

    /** The result is valid until the caller's lease is closed. */
    @Nullable
    CombinedTerms findTerms(PathKey path) {
        Band band = bands.get(path);
        return band == null ? null : band.terms;
    }

    Map<PathKey, Band> copyBands() {
        return Map.copyOf(bands);
    }

    /** Returns false if the segment was closed during the build. */
    synchronized boolean adoptBand(PathKey path, Band band) {
        return !closed && bands.putIfAbsent(path, band) == null;
    }

    void removeBand(PathKey path) {
        Band band = bands.remove(path);
        if (band != null) {
            budget.retireAllocations(List.of(band.allocation));
            budget.freeAllocations(List.of(band.allocation));
        }
    }

    void close() {
        synchronized (this) {
            closed = true;
        }
        new ArrayList<>(bands.keySet()).forEach(this::removeBand);
    }
}
