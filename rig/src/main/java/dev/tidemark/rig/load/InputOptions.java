package dev.tidemark.rig.load;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to read a file, as a picocli mixin. */
public final class InputOptions {
    enum DecimalSeparator {
        POINT,
        COMMA
    }

    enum DateOrder {
        DMY,
        MDY
    }

    @Option(
            names = "--id-field",
            paramLabel = "NAME",
            description = "The field that holds the document id (default: _id or id, else generated).")
    @Nullable
    String idField;

    @Option(names = "--encoding", paramLabel = "NAME", description = "Such as windows-1252 or UTF-16 (default: UTF-8).")
    Charset encoding = StandardCharsets.UTF_8;

    @Option(
            names = "--delimiter",
            paramLabel = "CHAR",
            description = "Of CSV columns; 'tab' for a tab (default: detected).")
    @Nullable
    String delimiter;

    @Option(
            names = "--columns",
            split = ",",
            paramLabel = "NAME",
            description = "Column names for a CSV file without a header.")
    List<String> columnNames = new ArrayList<>();

    @Option(
            names = "--decimal-separator",
            paramLabel = "point|comma",
            description = "Of CSV numbers (default: detected per column).")
    @Nullable
    DecimalSeparator decimalSeparator;

    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy",
            description = "Of CSV dates such as 01/02/2024 (default: detected per column).")
    @Nullable
    DateOrder dateOrder;

    @Option(
            names = "--date-format",
            paramLabel = "PATTERN",
            description = "A further spelling of CSV dates, as a java.time pattern such as dd.MM.yy.")
    @Nullable
    String dateFormat;
}
