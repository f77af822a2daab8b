package dev.tidemark.tools.load;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Splits delimited text into records of cells. */
sealed interface RecordReader {
    static RecordReader create(BufferedReader input, String delimiter, InputOptions.@Nullable Quotes quotes)
            throws IOException {
        if (quotes == InputOptions.Quotes.LITERAL) {
            return new Rfc4180(input, delimiter, null);
        }
        return quotes == null && delimiter.equals("\t") ? new TabSeparated(input) : new Rfc4180(input, delimiter);
    }

    /** Returns null at the end of the input. */
    @Nullable
    List<String> readRecord() throws IOException;

    long getReadLineCount();

    /** Tells the reader how many cells the header has. */
    default void setColumnCount(int headerCellCount) {}

    final class Rfc4180 implements RecordReader {
        private final CSVParser parser;
        private final Iterator<CSVRecord> records;

        Rfc4180(Reader input, String delimiter) throws IOException {
            this(input, delimiter, '"');
        }

        /** Without a {@code quote}, each line is a record. */
        Rfc4180(Reader input, String delimiter, @Nullable Character quote) throws IOException {
            parser = CSVFormat.RFC4180
                    .builder()
                    .setDelimiter(delimiter)
                    .setQuote(quote)
                    .setIgnoreSurroundingSpaces(true)
                    .get()
                    .parse(input);
            records = parser.iterator();
        }

        @Override
        public @Nullable List<String> readRecord() throws IOException {
            try {
                return records.hasNext() ? records.next().toList() : null;
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }

        @Override
        public long getReadLineCount() {
            return parser.getCurrentLineNumber();
        }
    }

    /**
     * Spreadsheets quote the cells of a TSV file as in RFC 4180, and databases do not quote them. A record that is not
     * valid RFC 4180 is therefore one line, and its quotes are text.
     */
    final class TabSeparated implements RecordReader {
        private static final int MAX_RECORD_LINES = 1_000;

        private final BufferedReader input;
        private final Deque<String> unreadLines = new ArrayDeque<>();
        private long readLineCount;
        private int columnCount = Integer.MAX_VALUE;

        private TabSeparated(BufferedReader input) {
            this.input = input;
        }

        @Override
        public @Nullable List<String> readRecord() throws IOException {
            String line = readLine();
            if (line == null) {
                return null;
            }
            List<String> cells = List.of(line.split("\t", -1));
            if (cells.stream().anyMatch(cell -> cell.stripLeading().startsWith("\""))) {
                List<String> lines = readUntilQuotesClose(line);
                List<String> unquotedCells = parseQuotedRecord(lines);
                if (unquotedCells != null) {
                    readLineCount += lines.size();
                    return unquotedCells;
                }
                lines.subList(1, lines.size()).reversed().forEach(unreadLines::addFirst);
            }
            readLineCount++;
            return cells;
        }

        @Override
        public void setColumnCount(int headerCellCount) {
            columnCount = headerCellCount;
        }

        private @Nullable String readLine() throws IOException {
            return unreadLines.isEmpty() ? input.readLine() : unreadLines.removeFirst();
        }

        private List<String> readUntilQuotesClose(String firstLine) throws IOException {
            List<String> lines = new ArrayList<>();
            long quoteCount = 0;
            for (String line = firstLine; line != null; line = readLine()) {
                lines.add(line);
                quoteCount += countCharacter(line, '"');
                if (quoteCount % 2 == 0 || lines.size() == MAX_RECORD_LINES) {
                    break;
                }
            }
            return lines;
        }

        /** Returns null unless {@code lines} are one RFC 4180 record. */
        private @Nullable List<String> parseQuotedRecord(List<String> lines) {
            String text = String.join("\n", lines);
            try {
                RecordReader reader = new Rfc4180(new StringReader(text), "\t");
                List<String> cells = reader.readRecord();
                if (cells == null || reader.readRecord() != null) {
                    return null;
                }
                boolean hasAdjacentQuotedCells = text.contains("\"\t\"");
                boolean mayBeOneRow = cells.size() == columnCount
                        && EnclosedLines.classifyRecord(cells, "\t", true) != EnclosedLines.ROWS;
                return !hasAdjacentQuotedCells
                                && !mayBeOneRow
                                && areSeparateRows(lines, Math.min(cells.size(), columnCount))
                        ? null
                        : cells;
            } catch (IOException e) {
                return null;
            }
        }

        /** An unclosed quote in one row and an inch mark in a later one enclose rows, of which a few may be short. */
        private static boolean areSeparateRows(List<String> lines, int cellCount) {
            long shortLineCount = lines.stream()
                    .filter(line -> !line.isEmpty() && countCharacter(line, '\t') < cellCount - 1)
                    .count();
            long filledLineCount =
                    lines.stream().filter(line -> !line.isEmpty()).count();
            // With two columns, a line of a cell needs only one tab to look like a row.
            return lines.size() > 1 && cellCount > 1 && shortLineCount <= (cellCount > 2 ? filledLineCount / 3 : 0);
        }

        private static long countCharacter(String line, char expected) {
            return line.chars().filter(character -> character == expected).count();
        }

        @Override
        public long getReadLineCount() {
            return readLineCount;
        }
    }
}
