package dev.tidemark.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.tools.load.DocumentReader;
import dev.tidemark.tools.load.InputFile;
import dev.tidemark.tools.load.InputOptions;
import dev.tidemark.tools.load.Row;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportChecksumTest {
    @TempDir
    Path directory;

    private String content = "";
    private String summary = "";

    @BeforeEach
    void writeExport() throws IOException {
        var definition = Json.MAPPER.createObjectNode();
        var index = new ServedIndex(1, "items", List.of(), definition, definition, 0L, Map.of());
        var header = new ExportHeader(
                ExportHeader.FORMAT_VERSION,
                5,
                10,
                List.of(),
                index,
                0,
                null,
                List.of(),
                Map.of(),
                List.of("items"),
                true,
                3L,
                "us",
                null,
                null,
                List.of(),
                0,
                0,
                null,
                false);
        StringWriter output = new StringWriter();
        ExportWriter writer = new ExportWriter(
                output,
                header,
                Catalog.createEmpty(new Topology(
                        "us",
                        List.of(new NodeSpec("us-1", "us", List.of(Role.values()), "localhost", 0, 0, 0, Map.of())))));
        writer.writeRecord(new DocumentRecord.Put(6, 1, "edited", 2, "{\"price\":\n2000}".getBytes(UTF_8)));
        writer.writeRecord(new DocumentRecord.Delete(7, 1, "sold", 2));
        summary = writer.writeTrailer();
        content = output.toString();
    }

    @Test
    void readsAWholeExportWithAnyLineTerminatorOrCompression() throws IOException {
        assertThat(readIds(content)).containsExactly("edited", "sold");
        assertThat(readIds(content.replace("\n", "\r\n") + "\n")).containsExactly("edited", "sold");
        Path file = directory.resolve("export.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(content.getBytes(UTF_8));
        }
        assertThat(readIds(file)).containsExactly("edited", "sold");
    }

    @Test
    void refusesAnExportThatEndsAtAnEarlierLine() {
        for (int lineCount = 1; lineCount < content.lines().count(); lineCount++) {
            String prefix = String.join("\n", content.lines().limit(lineCount).toList());
            assertThatThrownBy(() -> readIds(prefix)).hasMessageContaining("the export is incomplete");
        }
    }

    @Test
    void refusesAnAlteredHeaderOrRow() {
        for (String altered : List.of(
                content.replace("2000", "3000"),
                content.replace("\"watermark\":10", "\"watermark\":11"),
                content.replaceFirst(".*sold.*\n", ""))) {
            assertThatThrownBy(() -> readIds(altered)).hasMessageContaining("the export was altered");
        }
    }

    @Test
    void readsAnExportOfFormatVersion1() throws IOException {
        String earlier =
                content.replace("\"formatVersion\":2", "\"formatVersion\":1").replaceFirst(".*_export_end.*\n", "");

        assertThat(readIds(earlier)).containsExactly("edited", "sold");
    }

    @Test
    void namesTheTermOfALogNode() {
        assertThat(summary).isEqualTo("1 documents and 1 deletes, from after seq_no 5 through 10 in term 3");
    }

    private List<String> readIds(String text) throws IOException {
        return readIds(Files.writeString(directory.resolve("export"), text));
    }

    private static List<String> readIds(Path path) throws IOException {
        List<String> ids = new ArrayList<>();
        try (InputFile file = new InputFile(path, new InputOptions(), _ -> {})) {
            DocumentReader reader = new DocumentReader(file, List.of(), _ -> {});
            Consumer<Row.Rejected> rejectionConsumer = row -> ids.add(row.reason());
            for (var document = reader.readDocument(rejectionConsumer);
                    document != null;
                    document = reader.readDocument(rejectionConsumer)) {
                ids.add(document.id());
            }
        }
        return ids;
    }
}
