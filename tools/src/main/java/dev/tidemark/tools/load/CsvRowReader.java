package dev.tidemark.tools.load;

import dev.tidemark.core.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Reads delimited text into objects of strings. Blank cells, blank rows and repeated headers are left out. */
final class CsvRowReader implements RowReader {
    private static final int SAMPLED_RECORD_COUNT = 200;
    private static final Pattern TOTAL_LABEL = Pattern.compile(
            "(?iu)((grand |sub-?)?totals?|sum|summe|gesamt(summe|ergebnis)?|totaa?le?|total général|合计|合計|总计) ?:?");
    private static final Pattern WORD = Pattern.compile("\\p{L}{2}");

    /** The most frequent number of columns in the first records, and how many records have it. */
    private record Shape(String delimiter, int columnCount, int recordCount) {}

    private final RecordReader records;
    private final List<String> headerCells;
    private final List<String> columnNames = new ArrayList<>();
    private long lineNumber;

    /** {@code prefix} is the start of {@code input}. */
    CsvRowReader(BufferedReader input, String prefix, InputOptions options, Consumer<String> log) throws IOException {
        Shape shape = options.delimiter != null
                ? measureShape(prefix, options.delimiter.equals("tab") ? "\t" : options.delimiter)
                : Stream.of(",", ";", "\t", "|")
                        .map(delimiter -> measureShape(prefix, delimiter))
                        .max(Comparator.comparing((Shape candidate) -> candidate.columnCount() > 1)
                                .thenComparingInt(Shape::recordCount)
                                .thenComparingInt(Shape::columnCount))
                        .orElseThrow();
        records = RecordReader.create(input, shape.delimiter());
        headerCells = options.columnNames.isEmpty() ? readHeader(shape.columnCount(), log) : options.columnNames;
        for (String cell : headerCells) {
            String name = cell.isEmpty() ? "column_" + (columnNames.size() + 1) : cell;
            if (columnNames.contains(name)) {
                throw new IOException("line " + lineNumber + ": two columns are named [" + name + "]");
            }
            columnNames.add(name);
        }
    }

    private static Shape measureShape(String prefix, String delimiter) {
        Map<Integer, Integer> recordCounts = new HashMap<>();
        try {
            // The reader of TSV tolerates stray quotes, so it would also split the quoted cells of another delimiter.
            BufferedReader input = new BufferedReader(new StringReader(prefix));
            RecordReader sample = prefix.lines().limit(1).anyMatch(line -> line.contains(delimiter))
                    ? RecordReader.create(input, delimiter)
                    : new RecordReader.Rfc4180(input, delimiter);
            for (int index = 0; index < SAMPLED_RECORD_COUNT; index++) {
                List<String> cells = sample.readRecord();
                if (cells != null && cells.stream().anyMatch(cell -> !cell.isBlank())) {
                    recordCounts.merge(cells.size(), 1, Integer::sum);
                }
            }
        } catch (IOException e) {
            // The delimiter is wrong, or the prefix ends inside quotes. The records before that still count.
        }
        return recordCounts.entrySet().stream()
                .map(entry -> new Shape(delimiter, entry.getKey(), entry.getValue()))
                .max(Comparator.comparingInt(Shape::recordCount).thenComparingInt(Shape::columnCount))
                .orElse(new Shape(delimiter, 1, 0));
    }

    /** Skips comments and titles: rows above the header that fill at most one cell, or under half of the columns. */
    private List<String> readHeader(int columnCount, Consumer<String> log) throws IOException {
        for (List<String> cells = readCells(); cells != null; cells = readCells()) {
            long filledCount = cells.stream().filter(cell -> !cell.isEmpty()).count();
            boolean comment = cells.getFirst().startsWith("#") && cells.size() != columnCount;
            if (comment || (filledCount < 2 && columnCount > 1) || filledCount * 2 < Math.min(columnCount, 8)) {
                log.accept("skipped line " + lineNumber + " above the header");
                continue;
            }
            for (String cell : cells) {
                if (cell.matches("[-+]?\\d[\\d.,/:\\s-]*")) {
                    throw new IOException("line " + lineNumber + ": expected a header, but the cell [" + cell
                            + "] is a number or a date; name the columns with --columns");
                }
            }
            return cells;
        }
        throw new IOException("found no header row");
    }

    @Override
    public @Nullable Row readRow() throws IOException {
        List<String> cells = readCells();
        while (headerCells.equals(cells)) {
            cells = readCells();
        }
        if (cells == null) {
            return null;
        }
        if (isTotalsRow(cells)) {
            return new Row.Rejected(lineNumber, "expected a document, got a row of totals: " + cells);
        }
        int sharedCount = Math.min(cells.size(), headerCells.size());
        if (Stream.of(cells, headerCells)
                .flatMap(list -> list.stream().skip(sharedCount))
                .anyMatch(cell -> !cell.isEmpty())) {
            return new Row.Rejected(lineNumber, "expected " + headerCells.size() + " columns, got " + cells.size());
        }
        ObjectNode fields = Json.MAPPER.createObjectNode();
        for (int index = 0; index < sharedCount; index++) {
            if (!cells.get(index).isEmpty()) {
                fields.put(columnNames.get(index), cells.get(index));
            }
        }
        return new Row.Parsed(lineNumber, fields);
    }

    /** Returns whether the first filled cell is a label such as "Total", and no other cell has a word. */
    private static boolean isTotalsRow(List<String> cells) {
        List<String> filledCells =
                cells.stream().filter(cell -> !cell.isEmpty()).toList();
        return TOTAL_LABEL.matcher(filledCells.getFirst()).matches()
                && filledCells.stream().skip(1).noneMatch(WORD.asPredicate());
    }

    /** Returns the next record that is not blank. */
    private @Nullable List<String> readCells() throws IOException {
        try {
            while (true) {
                lineNumber = records.getReadLineCount() + 1;
                List<String> record = records.readRecord();
                if (record == null) {
                    return null;
                }
                List<String> cells =
                        record.stream().map(CsvRowReader::normalizeCell).toList();
                if (cells.stream().anyMatch(cell -> !cell.isEmpty())) {
                    return cells;
                }
            }
        } catch (CSVException e) {
            throw new IOException("line " + lineNumber + ": a quoted cell is malformed: " + e.getMessage(), e);
        }
    }

    private static String normalizeCell(String cell) {
        return cell.replace('\u00A0', ' ')
                .replace("\uFEFF", "")
                .replace("\r\n", "\n")
                .replace('\r', '\n')
                .strip();
    }
}
