package dev.tidemark.cli;

import dev.tidemark.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** Reads the JSON files that options name. */
final class JsonFiles {
    private JsonFiles() {}

    static ObjectNode readObject(Path file) throws IOException {
        try {
            if (Json.MAPPER.readTree(Files.readAllBytes(file)) instanceof ObjectNode object) {
                return object;
            }
            throw new IOException(file + " must contain a JSON object");
        } catch (JacksonException e) {
            String line =
                    e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
            throw new IOException(file + line + ": invalid JSON: " + e.getOriginalMessage(), e);
        }
    }
}
