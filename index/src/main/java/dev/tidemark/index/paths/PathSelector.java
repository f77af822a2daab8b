package dev.tidemark.index.paths;

import dev.tidemark.index.rows.GroupedCopy;
import dev.tidemark.index.rows.PackedField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the paths of one segment with {@code rowCount} rows. */
record PathSelector(Credits credits, int rowCount, boolean allowsCopies) {
    private static final int MAX_COPY_COLUMN_COUNT = 3;

    /** A copy omits a column with less than this fraction of the credit of its most used one. */
    private static final double MIN_COLUMN_CREDIT_RATIO = 0.25;

    /** A new layout must lower the cost of reads to this fraction. */
    private static final double MAX_RELAYOUT_COST_RATIO = 0.8;

    /** Returns the builds that are due, in order of preference. The result is outdated once one of them has run. */
    List<PathBuild> listBuilds(PathSet.@Nullable Inventory existing, Set<String> unpackableFieldNames) {
        List<PathKey> copies = allowsCopies ? credits.listCopies() : List.of();
        List<String> keyFieldNames = copies.stream().map(PathKey::fieldName).toList();
        List<String> missingFieldNames = Stream.concat(credits.listFields().stream(), keyFieldNames.stream())
                .distinct()
                .filter(name -> !unpackableFieldNames.contains(name)
                        && (existing == null || existing.version().findColumn(name) == null))
                .toList();
        List<PathBuild> builds = new ArrayList<>();
        missingFieldNames.stream()
                .filter(name -> keyFieldNames.contains(name) || credits.paysForField(credits.getReadCredit(name)))
                .findFirst()
                .ifPresent(name -> builds.addAll(List.of(planFields(missingFieldNames), planFields(List.of(name)))));
        if (existing == null) {
            return builds;
        }
        if (existing.outgrown() || isWorthRepacking(existing)) {
            builds.add(planReplacement(existing));
        }
        for (PathKey path : copies) {
            RowCopy.Definition definition = defineCopy(path, existing);
            RowCopy copy = existing.copies().get(path);
            if (definition != null && (copy == null || isWorthReplacing(copy.definition(), definition, existing))) {
                long byteCount = definition.computeMaxBytes(rowCount);
                builds.add(new PathBuild(
                        new PathBuild.Copy(definition),
                        byteCount + RowCopy.Definition.computeTemporaryBytes(rowCount),
                        rankCopy(path, byteCount)));
            }
        }
        return builds;
    }

    /** Returns the credit per byte. */
    double rankCopy(PathKey path, long byteCount) {
        return credits.computeCreditPerByte(credits.getCredit(path), (double) byteCount / rowCount);
    }

    /** Returns the credit per byte, as if each field had its own word: the widths are unknown before a build. */
    double rankFields(List<String> fieldNames) {
        return credits.computeCreditPerByte(
                fieldNames.stream().mapToDouble(credits::getReadCredit).max().orElse(0), Long.BYTES);
    }

    private PathBuild planFields(List<String> fieldNames) {
        return new PathBuild(
                new PathBuild.Fields(fieldNames), computeMaxTableBytes(fieldNames), rankFields(fieldNames));
    }

    private long computeMaxTableBytes(List<String> fieldNames) {
        return (Integer.BYTES + (long) Long.BYTES * fieldNames.size()) * rowCount;
    }

    /** Its rank is 0, so it evicts no path of a searched segment. Each copy reserves its own memory. */
    private PathBuild planReplacement(PathSet.Inventory existing) {
        List<String> fieldNames = existing.layout().listFieldNames();
        return new PathBuild(
                new PathBuild.Replacement(fieldNames, existing.copies().keySet()), computeMaxTableBytes(fieldNames), 0);
    }

    private boolean isWorthRepacking(PathSet.Inventory existing) {
        RowLayout layout = existing.layout();
        double cost = layout.estimateReadCost(credits);
        double newCost =
                RowLayout.computeLayout(layout.fields().keySet(), credits, true).estimateReadCost(credits);
        return newCost < MAX_RELAYOUT_COST_RATIO * cost
                && credits.paysForRebuild(
                        cost - newCost,
                        layout.fields().size(),
                        existing.copies().size());
    }

    private boolean isWorthReplacing(
            RowCopy.Definition current, RowCopy.Definition proposed, PathSet.Inventory existing) {
        double gainedCredit = 0;
        double lostCredit = 0;
        for (Map.Entry<Integer, Double> column :
                sumColumnCredits(current.path(), existing.layout()).entrySet()) {
            boolean isCurrent = current.wordBytes().containsKey(column.getKey());
            boolean isProposed = proposed.wordBytes().containsKey(column.getKey());
            gainedCredit += isProposed && !isCurrent ? column.getValue() : 0;
            lostCredit += isCurrent && !isProposed ? column.getValue() : 0;
        }
        return credits.paysForRebuild(gainedCredit - 2 * lostCredit, 0, 1);
    }

    /** Returns null if the table lacks the key field, or if such a copy of it is impossible or useless. */
    RowCopy.@Nullable Definition defineCopy(PathKey path, PathSet.Inventory existing) {
        Column keyColumn = existing.version().findColumn(path.fieldName());
        if (keyColumn == null) {
            return null;
        }
        RowLayout layout = existing.layout();
        PackedField keyField = keyColumn.getCodec().getField();
        boolean ordered = path.kind() == PathKey.Kind.ORDERED;
        boolean byTerm = !ordered
                && layout.fields().keySet().stream()
                        .anyMatch(field ->
                                field.name().equals(path.fieldName()) && field.type() == FieldSummary.Type.ORDINAL);
        if ((ordered && keyColumn.isMonotonic()) || (byTerm && keyField.bitCount() > GroupedCopy.MAX_KEY_BITS)) {
            return null;
        }
        Map<Integer, Double> columnCredits = sumColumnCredits(path, layout);
        double minCredit =
                MIN_COLUMN_CREDIT_RATIO * columnCredits.values().stream().reduce(0.0, Math::max);
        Stream<Integer> readColumns = columnCredits.entrySet().stream()
                .filter(column -> column.getValue() >= minCredit)
                .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
                .map(Map.Entry::getKey);
        Map<Integer, Integer> wordBytes = Stream.concat(Stream.of(0, byTerm ? 0 : keyField.columnIndex()), readColumns)
                .distinct()
                .limit(MAX_COPY_COLUMN_COUNT)
                .collect(Collectors.toMap(Function.identity(), layout.wordBytes()::get));
        return new RowCopy.Definition(path, keyColumn.getCodec(), !ordered && !byTerm, wordBytes);
    }

    private Map<Integer, Double> sumColumnCredits(PathKey copy, RowLayout layout) {
        Map<Integer, Double> creditsByColumn = new HashMap<>();
        layout.fields().forEach((field, bits) -> {
            double credit = credits.getCredit(new PathKey(PathKey.Kind.COPY_COLUMN, field.name(), copy.fieldName()));
            if (credit > 0) {
                creditsByColumn.merge(bits.columnIndex(), credit, Double::sum);
            }
        });
        return creditsByColumn;
    }
}
