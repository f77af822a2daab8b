package dev.tidemark.index.paths;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The recent traffic of one index on this node, and the paths that it pays for. See journal/access-paths.md. Immutable. */
final class Credits {
    static final Credits NONE = new Credits(Map.of(), Map.of(), 0, 0);

    // The credit that a path needs is about an eighth of its CPU time, which delays no response.
    private static final double FIELD_NANOS_PER_ROW = 2;
    private static final double COPY_NANOS_PER_ROW = 8;
    private static final double COPY_NANOS_PER_CHANGE = 60;

    /** The fields with this fraction of the required credit join a build, so that they can share its words. */
    private static final double JOINING_RATIO = 1.0 / 16;

    /** A field is write-heavy only if its credit is below this fraction of the highest. */
    private static final double MAX_WRITE_HEAVY_CREDIT_RATIO = 0.5;

    private final Map<PathKey, Double> savedNanos;
    private final Map<String, Double> updateCounts;
    private final double changeCount;
    private final long rowCount;
    private final Map<String, Double> readCredits = new HashMap<>();
    private final List<PathKey> copies;
    private final List<PathKey> combinations;

    /** {@code changeCount} counts deletions and updates, and {@code rowCount} the rows of all segments. */
    Credits(Map<PathKey, Double> savedNanos, Map<String, Double> updateCounts, double changeCount, long rowCount) {
        this.savedNanos = savedNanos;
        this.updateCounts = updateCounts;
        this.changeCount = changeCount;
        this.rowCount = rowCount;
        List<PathKey> paidCopies = new ArrayList<>();
        List<PathKey> paidCombinations = new ArrayList<>();
        savedNanos.forEach((path, credit) -> {
            if (path.kind() == PathKey.Kind.FIELD || path.kind() == PathKey.Kind.COPY_COLUMN) {
                readCredits.merge(path.fieldName(), credit, Double::sum);
            } else if (path.kind() == PathKey.Kind.COMBINED) {
                if (credit > COPY_NANOS_PER_ROW * rowCount) {
                    paidCombinations.add(path);
                }
            } else if (credit > COPY_NANOS_PER_ROW * rowCount + COPY_NANOS_PER_CHANGE * changeCount) {
                paidCopies.add(path);
            }
        });
        paidCopies.sort(Comparator.comparingDouble(this::getCredit).reversed());
        copies = List.copyOf(paidCopies);
        paidCombinations.sort(Comparator.comparingDouble(this::getCredit).reversed());
        combinations = List.copyOf(paidCombinations);
    }

    Map<PathKey, Double> getSavedNanos() {
        return savedNanos;
    }

    Map<String, Double> getUpdateCounts() {
        return updateCounts;
    }

    double getChangeCount() {
        return changeCount;
    }

    double getCredit(PathKey path) {
        return savedNanos.getOrDefault(path, 0.0);
    }

    /** Returns the credit of the field in the table and in all copies. */
    double getReadCredit(String fieldName) {
        return readCredits.getOrDefault(fieldName, 0.0);
    }

    double computeCreditPerByte(double credit, double bytesPerRow) {
        return credit / Math.max(1, rowCount) / bytesPerRow;
    }

    /** Returns the copies that pay for their build and their updates, by descending credit. */
    List<PathKey> listCopies() {
        return copies;
    }

    /** Returns the combined postings that pay for their build, by descending credit. Writes do not update them. */
    List<PathKey> listCombinations() {
        return combinations;
    }

    /** The margin to {@link #listCopies} prevents repeated builds. */
    boolean isWorthKeeping(PathKey copy) {
        return 2 * getCredit(copy) >= COPY_NANOS_PER_CHANGE * changeCount;
    }

    boolean paysForField(double credit) {
        return credit > FIELD_NANOS_PER_ROW * rowCount;
    }

    boolean paysForRebuild(double credit, int fieldCount, int copyCount) {
        return credit > (FIELD_NANOS_PER_ROW * fieldCount + COPY_NANOS_PER_ROW * copyCount) * rowCount;
    }

    /** Returns the fields that a build of a table should include, by descending credit. */
    List<String> listFields() {
        return readCredits.keySet().stream()
                .filter(fieldName -> paysForField(getReadCredit(fieldName) / JOINING_RATIO))
                .sorted(Comparator.comparingDouble(this::getReadCredit).reversed())
                .toList();
    }

    /** Returns whether the field has two thirds of all changes, while most searches read other fields. */
    boolean isWriteHeavy(String fieldName) {
        return 3 * updateCounts.getOrDefault(fieldName, 0.0) > 2 * changeCount
                && readCredits.values().stream()
                        .anyMatch(credit -> getReadCredit(fieldName) < MAX_WRITE_HEAVY_CREDIT_RATIO * credit);
    }
}
