package dev.tidemark.tools.load;

import java.util.List;
import java.util.regex.Pattern;

/**
 * What the lines of a record with a multi-line cell look like. An unclosed quote in one row and an inch mark in a later one are
 * valid RFC 4180, so only the content tells them from a quoted cell.
 */
enum EnclosedLines {
    /** Most lines have the wrong number or kind of cells for a row. */
    CELL_TEXT,
    /** Most lines have the cell count of a row, and nothing else decides. */
    AMBIGUOUS,
    /** Most lines have the cell count of a row, and a number or date where the record has one. */
    ROWS;

    /** {@code hasPaddedCells} says whether the file has a space after its delimiters, as prose has after its commas. */
    static EnclosedLines classifyRecord(List<String> cells, String delimiter, boolean hasPaddedCells) {
        if (cells.stream().noneMatch(cell -> cell.contains("\n"))) {
            return CELL_TEXT;
        }
        List<EnclosedLines> lineClasses = String.join(delimiter, cells)
                .lines()
                .filter(line -> !line.isBlank())
                .map(line -> classifyLine(line.split(Pattern.quote(delimiter), -1), cells, hasPaddedCells))
                .toList();
        // The first or the last line can have all other cells of the record, so one line proves nothing.
        int minLineCount = Math.max(2, (lineClasses.size() + 1) / 2);
        if (lineClasses.stream().filter(ROWS::equals).count() >= minLineCount) {
            return ROWS;
        }
        return lineClasses.stream().filter(lineClass -> lineClass != CELL_TEXT).count() >= minLineCount
                ? AMBIGUOUS
                : CELL_TEXT;
    }

    private static EnclosedLines classifyLine(String[] lineCells, List<String> recordCells, boolean hasPaddedCells) {
        if (lineCells.length > recordCells.size()) {
            return CELL_TEXT;
        }
        boolean hasRecordNumber = false;
        boolean hasOtherNumber = false;
        boolean hasTextForNumber = false;
        for (int index = 0; index < lineCells.length; index++) {
            if (index > 0 && !hasPaddedCells && lineCells[index].startsWith(" ")) {
                return CELL_TEXT;
            }
            String cell = lineCells[index].strip();
            if (!DelimitedSample.isNumberOrDate(recordCells.get(index)) || ColumnConverter.isMissingValue(cell)) {
                continue;
            }
            if (cell.equals(recordCells.get(index))) {
                hasRecordNumber = true;
            } else if (DelimitedSample.isNumberOrDate(cell)) {
                hasOtherNumber = true;
            } else {
                hasTextForNumber = true;
            }
        }
        // A row may omit its last cells, but only a number of its own shows that.
        boolean isPartialText = lineCells.length < recordCells.size() && (lineCells.length == 1 || !hasOtherNumber);
        if (isPartialText || (hasTextForNumber && !hasOtherNumber)) {
            return CELL_TEXT;
        }
        return hasRecordNumber || hasOtherNumber ? ROWS : AMBIGUOUS;
    }
}
