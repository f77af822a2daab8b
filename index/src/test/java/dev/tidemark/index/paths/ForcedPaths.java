package dev.tidemark.index.paths;

import dev.tidemark.index.combined.CombinedTerms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes a manager build paths that no search has paid for. */
public final class ForcedPaths {
    /** Pays for any path of a test's index, also after hours of decay. */
    private static final double SAVED_NANOS = 1e18;

    private ForcedPaths() {}

    /** Returns a manager that builds on the calling thread, also copies of the smallest segments. */
    public static AccessPathManager createManager(long maxBytes, LongSupplier nanoClock) {
        return new AccessPathManager(
                new AccessPathManager.Limits(maxBytes, Long.MAX_VALUE, 0), Runnable::run, nanoClock, (_, failure) -> {
                    throw new AssertionError(failure);
                });
    }

    public static AccessPathManager createDisabledManager() {
        return createManager(0, () -> 0);
    }

    /** Credits each band of combined postings that passes {@code filter}, for {@code fieldNames} together and for each alone. */
    public static void forceCombinedPaths(
            AccessPathManager manager, long indexId, List<String> fieldNames, Predicate<PathKey> filter) {
        manager.addCredits(Stream.concat(
                        Stream.of(fieldNames), fieldNames.stream().map(List::of))
                .flatMap(names -> IntStream.range(0, CombinedTerms.BAND_COUNT)
                        .mapToObj(band -> PathKey.createCombined(names, band)))
                .filter(filter)
                .map(path -> new AccessPathManager.PathCredit(indexId, path, SAVED_NANOS))
                .toList());
    }

    /** Credits each possible path of {@code fieldNames} that passes {@code filter}, and starts the builds. */
    public static void forcePaths(
            AccessPathManager manager, long indexId, Collection<String> fieldNames, Predicate<PathKey> filter) {
        List<PathKey> paths = new ArrayList<>();
        for (String fieldName : fieldNames) {
            Stream.of(PathKey.Kind.FIELD, PathKey.Kind.GROUPED, PathKey.Kind.ORDERED)
                    .forEach(kind -> paths.add(new PathKey(kind, fieldName)));
            fieldNames.forEach(keyName -> paths.add(new PathKey(PathKey.Kind.COPY_COLUMN, fieldName, keyName)));
        }
        manager.addCredits(paths.stream()
                .filter(filter)
                .map(path -> new AccessPathManager.PathCredit(indexId, path, SAVED_NANOS))
                .toList());
    }
}
