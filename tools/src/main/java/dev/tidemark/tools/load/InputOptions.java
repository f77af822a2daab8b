package dev.tidemark.tools.load;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to read a file, as a picocli mixin. */
public final class InputOptions {
    enum DecimalSeparator {
        POINT,
        COMMA
    }

    enum Quotes {
        RFC4180,
        LITERAL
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

    @Option(
            names = "--version-field",
            paramLabel = "NAME",
            description = "The field that holds the document's external version (default: _version, else version 1).")
    @Nullable
    String versionField;

    @Option(
            names = "--type",
            paramLabel = "FIELD=TYPE",
            description = "Sets one field's type in the proposed mappings, such as size=keyword. Repeatable.")
    Map<String, String> typesByPath = new LinkedHashMap<>();

    @Option(names = "--encoding", paramLabel = "NAME", description = "Such as windows-1252 or UTF-16 (default: UTF-8).")
    Charset encoding = StandardCharsets.UTF_8;

    @Option(
            names = "--delimiter",
            paramLabel = "CHAR",
            description = "Of CSV columns; 'tab' for a tab (default: detected).")
    @Nullable
    String delimiter;

    @Option(
            names = "--quotes",
            paramLabel = "rfc4180|literal",
            description =
                    "Whether quotes enclose CSV cells, or are text (default: they enclose cells, unless that may join rows).")
    @Nullable
    Quotes quotes;

    @Option(
            names = "--columns",
            split = ",",
            paramLabel = "NAME",
            description = "Column names for a CSV file without a header.")
    List<String> columnNames = new ArrayList<>();

    @Option(
            names = "--decimal-separator",
            paramLabel = "point|comma",
            description = "Of numbers in text (default: detected per column).")
    @Nullable
    DecimalSeparator decimalSeparator;

    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy",
            description = "Of dates such as 01/02/2024 (default: detected per column).")
    @Nullable
    DateOrder dateOrder;

    @Option(
            names = "--date-format",
            paramLabel = "PATTERN",
            description = "A further format of dates, as a java.time pattern such as dd.MM.yy.")
    @Nullable
    String dateFormat;

    /** Returns whether an option says how the file writes the values of the field type {@code type}. */
    boolean hasFormatFor(String type) {
        return type.equals("date")
                ? dateOrder != null || dateFormat != null
                : decimalSeparator != null && !type.equals("boolean");
    }

    public boolean hasFieldTypes() {
        return !typesByPath.isEmpty();
    }
}
