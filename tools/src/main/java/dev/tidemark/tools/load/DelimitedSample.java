package dev.tidemark.tools.load;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The first records of a file, as one delimiter splits them.
 *
 * @param columnCount the most frequent number of cells, from the first record that has several
 */
record DelimitedSample(String delimiter, SortedMap<Long, List<String>> recordsByLine, int columnCount) {
    private static final int SAMPLED_RECORD_COUNT = 200;
    private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");

    /** Chooses the delimiter by the header, which defective rows cannot outvote. Fails if two are plausible. */
    static DelimitedSample detectDelimiter(String prefix, InputOptions options) throws IOException {
        List<DelimitedSample> tables = DELIMITERS.stream()
                .map(delimiter -> splitRecords(prefix, delimiter, options))
                .filter(sample -> sample.columnCount > 1 && sample.findHeaderLine() > 0)
                .toList();
        if (tables.isEmpty()) {
            return splitRecords(prefix, findUnusedDelimiter(prefix), options);
        }
        List<DelimitedSample> candidates = tables.stream()
                .filter(sample -> !sample.hasMostlyTitles() && !sample.mayBeColumnOfLists(prefix, options))
                .toList();
        return candidates.stream()
                .filter(sample -> candidates.stream()
                        .allMatch(other -> other.delimiter.equals(sample.delimiter) || sample.outranks(other)))
                .findFirst()
                .orElseThrow(() -> new IOException("the delimiter may be "
                        + tables.stream()
                                .map(sample -> "[" + sample.delimiter.replace("\t", "tab") + "]")
                                .collect(Collectors.joining(" or "))
                        + "; pass --delimiter, for a single column with a character that the file lacks"));
    }

    /** The titles may then be the rows of a single column. */
    private boolean hasMostlyTitles() {
        return recordsByLine.headMap(findHeaderLine()).values().stream()
                                .filter(cells -> cells.size() == 1)
                                .count()
                        * 2
                > recordsByLine.size();
    }

    /** Returns whether the first title may be the header of a single column, whose cells contain the delimiter. */
    private boolean mayBeColumnOfLists(String prefix, InputOptions options) {
        long headerLine = findHeaderLine();
        boolean followsPlainTitles = countCells(headerLine - 1) == 1
                && recordsByLine.headMap(headerLine).values().stream()
                        .allMatch(
                                cells -> cells.size() == 1 && !cells.getFirst().matches("(#|sep=).*"));
        boolean namesIdField = recordsByLine.getOrDefault(headerLine, List.of()).stream()
                .map(String::strip)
                .anyMatch(cell -> cell.matches("(?i)_?id") || cell.equals(options.idField));
        if (!followsPlainTitles || namesIdField || prefix.contains("\"" + delimiter + "\"")) {
            return false;
        }
        // A comma file of one column quotes its commas, but neither its semicolons nor its vertical bars.
        if (";|".contains(delimiter) && splitRecords(prefix, ",", options).columnCount == 1) {
            return true;
        }
        return recordsByLine.keySet().stream()
                .noneMatch(line -> hasNumber(line) && (hasText(line) || !delimiter.equals(",")));
    }

    private boolean hasText(long lineNumber) {
        return recordsByLine.getOrDefault(lineNumber, List.of()).stream()
                .anyMatch(cell -> !cell.isBlank() && !isNumberOrDate(cell.strip()));
    }

    private boolean hasNumber(long lineNumber) {
        return recordsByLine.getOrDefault(lineNumber, List.of()).stream()
                .map(String::strip)
                .anyMatch(DelimitedSample::isNumberOrDate);
    }

    static boolean isNumberOrDate(String cell) {
        return cell.matches("[-+]?\\d[\\d.,/:\\s-]*");
    }

    /** The cells of a single column may hold any other delimiter. */
    private static String findUnusedDelimiter(String prefix) {
        return DELIMITERS.stream()
                .filter(delimiter -> !prefix.contains(delimiter))
                .findFirst()
                .orElse(",");
    }

    static DelimitedSample splitRecords(String prefix, String delimiter, InputOptions options) {
        SortedMap<Long, List<String>> recordsByLine = new TreeMap<>();
        try {
            // The reader of TSV tolerates stray quotes, so it would also split the quoted cells of another delimiter.
            BufferedReader input = new BufferedReader(new StringReader(prefix));
            RecordReader reader =
                    options.quotes != null || prefix.lines().limit(1).anyMatch(line -> line.contains(delimiter))
                            ? RecordReader.create(input, delimiter, options.quotes)
                            : new RecordReader.Rfc4180(input, delimiter);
            for (int index = 0; index < SAMPLED_RECORD_COUNT; index++) {
                long lineNumber = reader.getReadLineCount() + 1;
                List<String> cells = reader.readRecord();
                if (cells != null && countFilledCells(cells) > 0) {
                    recordsByLine.put(lineNumber, cells);
                }
            }
        } catch (IOException e) {
            // The delimiter is wrong, or the prefix ends inside quotes. The records before that still count.
        }
        int columnCount = recordsByLine.values().stream()
                .dropWhile(cells -> cells.size() == 1)
                .collect(Collectors.groupingBy(List::size, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .map(Map.Entry::getKey)
                .orElse(1);
        return new DelimitedSample(delimiter, recordsByLine, columnCount);
    }

    /** Returns whether a row above the header is a comment, or fills at most one cell or under half of the columns. */
    boolean isTitle(List<String> cells) {
        long filledCount = countFilledCells(cells);
        boolean comment = cells.getFirst().startsWith("#") && cells.size() != columnCount;
        return comment || (filledCount < 2 && columnCount > 1) || filledCount * 2 < Math.min(columnCount, 8);
    }

    private static long countFilledCells(List<String> cells) {
        return cells.stream().filter(cell -> !cell.isBlank()).count();
    }

    /** Returns 0 if every record is a title. */
    private long findHeaderLine() {
        return recordsByLine.entrySet().stream()
                .filter(entry -> !isTitle(entry.getValue()))
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }

    /** Returns 0 if no record starts on that line, as inside a quoted cell. */
    private int countCells(long lineNumber) {
        return recordsByLine.getOrDefault(lineNumber, List.of()).size();
    }

    private int countNamedColumns() {
        return Math.min(columnCount, countCells(findHeaderLine()));
    }

    private boolean outranks(DelimitedSample other) {
        long headerLine = findHeaderLine();
        long otherHeaderLine = other.findHeaderLine();
        int extraColumnCount = countNamedColumns() - other.countNamedColumns();
        if (headerLine < otherHeaderLine) {
            // The other header is a row of this table, or lies inside one.
            return countCells(otherHeaderLine) == 0
                    || (countCells(otherHeaderLine) > 1 && (extraColumnCount >= 0 || hasNumber(otherHeaderLine)));
        }
        // An earlier header is a title with punctuation only if this one lacks that character.
        return extraColumnCount > 0 && (headerLine == otherHeaderLine || other.countCells(headerLine) == 1);
    }
}
