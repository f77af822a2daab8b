package dev.tidemark.tools.load;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A file of records: NDJSON, a JSON array or CSV, gzipped or not, as its content shows. Only an export is read twice, and only the
 * first rows are held in memory. Not thread-safe.
 */
public final class InputFile implements Closeable {
    private static final int PREFIX_LENGTH = 1 << 16;
    private static final int MAX_SAMPLED_ROWS = 10_000;
    private static final long MAX_SAMPLED_BYTES = 16 << 20;
    private static final Pattern COMMENTED_JSON = Pattern.compile("(?:\\s*+(?://|/\\*|#|```).*+){1,20}\\s*+[\\[{]");
    private static final Pattern JSON_VALUES = Pattern.compile("\\s*(\\[\\s*[\\[\\]{\"]|\\{\\s*[\r\n])");

    private final Path path;
    private final InputOptions options;
    private final BoundedInputStream rawInput;
    private final long sizeBytes;
    private final RowReader reader;
    private final Queue<Row> sampledRows = new ArrayDeque<>();
    private @Nullable JsonNode exportHeader;
    private long lastLineNumber;

    public InputFile(Path path, InputOptions options, Consumer<String> log) throws IOException {
        this.path = path;
        this.options = options;
        sizeBytes = Files.size(path);
        rawInput = BoundedInputStream.builder()
                .setInputStream(Files.newInputStream(path))
                .get();
        try {
            reader = openReader(log);
            sampleRows();
            if (exportHeader != null && ExportChecksum.requiresChecksum(exportHeader)) {
                verifyExport();
            }
        } catch (IOException e) {
            rawInput.close();
            throw describeFailure(e);
        }
    }

    private void verifyExport() throws IOException {
        if (!Files.isRegularFile(path)) {
            throw new IOException("an export is verified before its first row is sent, so it must be a regular file");
        }
        lastLineNumber = 0;
        try (InputStream input = Files.newInputStream(path);
                BufferedReader text = openText(input)) {
            ExportChecksum.verifyLines(text);
        }
    }

    private BufferedReader openText(InputStream input) throws IOException {
        InputStream bytes = new BufferedInputStream(input, PREFIX_LENGTH);
        bytes.mark(2);
        boolean gzipped = (bytes.read() | bytes.read() << 8) == GZIPInputStream.GZIP_MAGIC;
        bytes.reset();
        // GZIPInputStream would take a truncated or corrupt header of a later member for the end of the file.
        return new BufferedReader(new InputStreamReader(
                gzipped
                        ? GzipCompressorInputStream.builder()
                                .setInputStream(bytes)
                                .setDecompressConcatenated(true)
                                .get()
                        : bytes,
                options.encoding.newDecoder()));
    }

    private RowReader openReader(Consumer<String> log) throws IOException {
        BufferedReader text = openText(rawInput);
        text.mark(PREFIX_LENGTH + 1);
        CharBuffer buffer = CharBuffer.allocate(PREFIX_LENGTH);
        while (buffer.hasRemaining() && text.read(buffer) >= 0) {
            // Each call reads some more characters.
        }
        text.reset();
        String prefix = buffer.flip().toString();
        if (prefix.startsWith("\uFEFF")) {
            prefix = prefix.substring((int) text.skip(1));
        }
        if (prefix.indexOf('\0') >= 0) {
            throw new CharacterCodingException();
        }
        if (prefix.isBlank()) {
            throw new IOException("the file is empty");
        }
        if (COMMENTED_JSON.matcher(prefix).lookingAt()) {
            throw new IOException("the JSON is preceded by a comment or a code fence; remove it");
        }
        if (JSON_VALUES.matcher(prefix).lookingAt()) {
            return new JsonRowReader.Values(text);
        }
        return prefix.stripLeading().startsWith("{")
                ? new JsonRowReader.Lines(text)
                : new CsvRowReader(text, prefix, options, log);
    }

    private void sampleRows() throws IOException {
        while (sampledRows.size() < MAX_SAMPLED_ROWS && rawInput.getCount() < MAX_SAMPLED_BYTES) {
            Row row = readFromFile();
            if (row == null) {
                break;
            }
            sampledRows.add(row);
        }
        if (sampledRows.isEmpty()) {
            throw new IOException("found no records");
        }
        if (sampledRows.peek() instanceof Row.Parsed first) {
            if (first.fields().size() == 1 && first.fields().has(ExportChecksum.HEADER_PROPERTY_NAME)) {
                exportHeader = first.fields().get(ExportChecksum.HEADER_PROPERTY_NAME);
                sampledRows.remove();
                return;
            }
            if (first.fields().size() == 1
                    && (first.fields().path("index").isObject()
                            || first.fields().path("create").isObject())) {
                throw new IOException(
                        "line " + first.lineNumber() + " is a _bulk action, not a document; send this file to /_bulk");
            }
            for (var field : first.fields().properties()) {
                JsonNode value = field.getValue();
                if (sampledRows.size() == 1 && value.size() > 1 && value.path(0).isObject()) {
                    throw new IOException("found one object with an array of objects in [" + field.getKey()
                            + "]; expected that array itself, or one object on each line");
                }
            }
        }
    }

    private @Nullable Row readFromFile() throws IOException {
        Row row = reader.readRow();
        lastLineNumber = row == null ? lastLineNumber : row.lineNumber();
        return row instanceof Row.Parsed parsed
                        && parsed.fields().size() == 1
                        && parsed.fields().has(ExportChecksum.PROPERTY_NAME)
                ? readFromFile()
                : row;
    }

    /** Returns null at the end of the file. */
    @Nullable
    Row readRow() throws IOException {
        try {
            return sampledRows.isEmpty() ? readFromFile() : sampledRows.remove();
        } catch (IOException e) {
            throw describeFailure(e);
        }
    }

    private IOException describeFailure(IOException failure) {
        String position = lastLineNumber == 0 ? "" : " after line " + lastLineNumber;
        String reason = switch (failure) {
            case CharacterCodingException _ ->
                "not " + options.encoding + " text" + position
                        + "; pass --encoding (such as windows-1252 or UTF-16), or save a workbook as CSV";
            case EOFException _ -> "the gzip stream is truncated" + position;
            default -> failure.getMessage();
        };
        return new IOException(path + ": " + reason, failure);
    }

    /** Returns the first well-formed rows. Call it before {@link #readRow}. */
    List<Row.Parsed> getSample() {
        return sampledRows.stream()
                .filter(Row.Parsed.class::isInstance)
                .map(Row.Parsed.class::cast)
                .toList();
    }

    /** Returns the first line of a file that {@code tidemark export} has written. It is not among the rows. */
    public Optional<JsonNode> findExportHeader() {
        return Optional.ofNullable(exportHeader);
    }

    boolean isCsv() {
        return reader instanceof CsvRowReader;
    }

    Path getPath() {
        return path;
    }

    InputOptions getOptions() {
        return options;
    }

    /** Returns the share of the file that has been read, or 0 if its size is unknown. */
    public double getProgress() {
        return sizeBytes == 0 ? 0 : (double) rawInput.getCount() / sizeBytes;
    }

    @Override
    public void close() throws IOException {
        rawInput.close();
    }
}
