package dev.tidemark.tools.load;

import dev.tidemark.core.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Reads delimited text into objects of strings. Blank cells, blank rows and repeated headers are left out. */
final class CsvRowReader implements RowReader {
    private static final Pattern TOTAL_LABEL = Pattern.compile(
            "(?iu)((grand |sub-?)?totals?|sum|summe|gesamt(summe|ergebnis)?|totaa?le?|total général|合计|合計|总计) ?:?");
    private static final Pattern WORD = Pattern.compile("\\p{L}{2}");

    private final RecordReader records;
    private final List<String> headerCells;
    private final List<String> columnNames = new ArrayList<>();
    private final String delimiter;
    private final boolean mayHaveStrayQuotes;
    private final boolean hasPaddedCells;
    private long lineNumber;

    /** {@code prefix} is the start of {@code input}. */
    CsvRowReader(BufferedReader input, String prefix, InputOptions options, Consumer<String> log) throws IOException {
        DelimitedSample sample = options.delimiter == null
                ? DelimitedSample.detectDelimiter(prefix, options)
                : DelimitedSample.splitRecords(
                        prefix, options.delimiter.equals("tab") ? "\t" : options.delimiter, options);
        delimiter = sample.delimiter();
        records = RecordReader.create(input, delimiter, options.quotes);
        headerCells = options.columnNames.isEmpty() ? readHeader(sample, log) : options.columnNames;
        records.setColumnCount(headerCells.size());
        String firstLine =
                prefix.lines().skip(Math.max(0, lineNumber - 1)).findFirst().orElse("");
        // A program that quotes even the column names has escaped every quote in a cell.
        mayHaveStrayQuotes = options.quotes == null && !(firstLine.startsWith("\"") && firstLine.endsWith("\""));
        hasPaddedCells = delimiter.equals("\t") || firstLine.contains(delimiter + " ");
        for (String cell : headerCells) {
            // A dot separates the names of an object and its field, so the dots of an abbreviation cannot stay.
            String name =
                    FieldSample.hasEmptySegment(cell) ? cell.replace(".", "").strip() : cell;
            name = name.isEmpty() ? "column_" + (columnNames.size() + 1) : name;
            if (!cell.isEmpty() && !name.equals(cell)) {
                log.accept("the column [" + cell + "] becomes the field [" + name + "]");
            }
            if (columnNames.contains(name)) {
                throw new IOException("line " + lineNumber + ": two columns are named [" + name + "]");
            }
            columnNames.add(name);
        }
    }

    private List<String> readHeader(DelimitedSample sample, Consumer<String> log) throws IOException {
        for (List<String> cells = readCells(); cells != null; cells = readCells()) {
            if (sample.isTitle(cells)) {
                log.accept("skipped line " + lineNumber + " above the header");
                continue;
            }
            for (String cell : cells) {
                if (DelimitedSample.isNumberOrDate(cell)) {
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
        while (isRepeatedHeader(cells)) {
            cells = readCells();
        }
        if (cells == null) {
            return null;
        }
        if (isOtherHeader(cells)) {
            throw new IOException(
                    "line " + lineNumber + ": the header is repeated in another order or with other names, " + cells
                            + "; the rows above may not be saved, so split the file at this line, and load both parts");
        }
        if (isTotalsRow(cells)) {
            return new Row.Rejected(lineNumber, "expected a document, got a row of totals: " + cells);
        }
        int sharedCount = Math.min(cells.size(), headerCells.size());
        if (Stream.of(cells, headerCells)
                .flatMap(list -> list.stream().skip(sharedCount))
                .anyMatch(cell -> !cell.isEmpty())) {
            long lastLineNumber = records.getReadLineCount();
            return new Row.Rejected(
                    lineNumber,
                    "expected " + headerCells.size() + " columns, got " + cells.size()
                            + (lastLineNumber > lineNumber
                                    ? "; its quotes enclose every line through " + lastLineNumber
                                    : ""));
        }
        if (mayHaveStrayQuotes
                && EnclosedLines.classifyRecord(cells, delimiter, hasPaddedCells) != EnclosedLines.CELL_TEXT) {
            throw new IOException(
                    "line " + lineNumber + ": its quotes enclose every line through " + records.getReadLineCount()
                            + ", but those lines look like rows; pass --quotes rfc4180 if they are one cell, or --quotes literal if quotes are text");
        }
        ObjectNode fields = Json.MAPPER.createObjectNode();
        for (int index = 0; index < sharedCount; index++) {
            if (!cells.get(index).isEmpty()) {
                fields.put(columnNames.get(index), cells.get(index));
            }
        }
        return new Row.Parsed(lineNumber, fields);
    }

    /** A single cell in another case may be data. */
    private boolean isRepeatedHeader(@Nullable List<String> cells) {
        return headerCells.equals(cells)
                || (cells != null
                        && cells.size() > 1
                        && cells.size() == headerCells.size()
                        && IntStream.range(0, cells.size())
                                .allMatch(index -> cells.get(index).equalsIgnoreCase(headerCells.get(index))));
    }

    /** Returns whether the row has exactly the header's names, or begins as the header, has mostly its names, and no new number or date. */
    private boolean isOtherHeader(List<String> cells) {
        List<String> names =
                headerCells.stream().filter(name -> !name.isEmpty()).toList();
        List<String> otherCells = cells.stream()
                .filter(cell -> !cell.isEmpty() && !containsIgnoringCase(names, cell))
                .toList();
        long nameCount =
                names.stream().filter(name -> containsIgnoringCase(cells, name)).count();
        if (nameCount < 2) {
            return false;
        }
        return (nameCount == names.size() && otherCells.isEmpty())
                || (cells.getFirst().equalsIgnoreCase(headerCells.getFirst())
                        && nameCount > otherCells.size()
                        && otherCells.stream().noneMatch(DelimitedSample::isNumberOrDate));
    }

    private static boolean containsIgnoringCase(List<String> cells, String text) {
        return cells.stream().anyMatch(text::equalsIgnoreCase);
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
