package dev.tidemark.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Map;
import java.util.zip.CRC32C;
import tools.jackson.databind.JsonNode;

/** The row count and the CRC-32C of an export, which its last line holds. Line terminators do not count. Not thread-safe. */
public final class ExportChecksum {
    /** The only property of the last line. */
    public static final String PROPERTY_NAME = "_export_end";

    /** The only property of the first line. */
    public static final String HEADER_PROPERTY_NAME = "_export";

    /** That of the whole file. Version 2 ends with the checksum. */
    public static final int FORMAT_VERSION = 2;

    private static final String ADVICE = "; nothing is loaded. Copy the file again, or export again";

    private record Trailer(long rowCount, long crc32c) {}

    private final CRC32C checksum = new CRC32C();
    private long lineCount;

    /** Returns whether the file with this first line must end with a checksum. Fails if this build cannot read it. */
    static boolean requiresChecksum(JsonNode headerJson) throws IOException {
        int version = headerJson.path("formatVersion").asInt(0);
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IOException("the export has the format version [" + headerJson.path("formatVersion")
                    + "]; this build reads 1 to " + FORMAT_VERSION);
        }
        return version > 1;
    }

    public void addLine(String line) {
        checksum.update((line + '\n').getBytes(UTF_8));
        lineCount++;
    }

    public String formatTrailer() {
        return Json.MAPPER.writeValueAsString(Map.of(PROPERTY_NAME, new Trailer(lineCount - 1, checksum.getValue())));
    }

    /** Reads a whole export, and fails unless its last line matches the others. */
    public static void verifyLines(BufferedReader input) throws IOException {
        ExportChecksum actual = new ExportChecksum();
        String lastLine = "";
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            if (!line.isBlank()) {
                if (!lastLine.isEmpty()) {
                    actual.addLine(lastLine);
                }
                lastLine = line;
            }
        }
        if (!lastLine.startsWith("{\"" + PROPERTY_NAME + "\"")) {
            throw new IOException("the export is incomplete: its last line is not [" + PROPERTY_NAME + "]" + ADVICE);
        }
        if (!lastLine.equals(actual.formatTrailer())) {
            throw new IOException("the export was altered: it ends with " + lastLine + ", but its lines give "
                    + actual.formatTrailer() + ADVICE);
        }
    }
}
