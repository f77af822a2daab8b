package dev.tidemark.index.search;

import dev.tidemark.core.Json;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** A JSON generator that can embed UTF-8 JSON without parsing it. Not thread-safe. */
public final class JsonOutput {
    private final ByteArrayOutputStream bytes;
    private final JsonGenerator generator;

    private JsonOutput(int expectedSize) {
        bytes = new ByteArrayOutputStream(expectedSize);
        generator = Json.MAPPER.createGenerator(bytes);
    }

    /** Returns the JSON object whose properties {@code writer} writes. */
    public static byte[] writeObject(int expectedSize, Consumer<JsonOutput> writer) {
        JsonOutput output = new JsonOutput(expectedSize);
        try (JsonGenerator generator = output.generator) {
            generator.writeStartObject();
            writer.accept(output);
            generator.writeEndObject();
        }
        return output.bytes.toByteArray();
    }

    public JsonGenerator getGenerator() {
        return generator;
    }

    public void writeRawValue(byte[] json) {
        // The empty value makes the generator write the separator and advance its state.
        generator.writeRawValue("");
        generator.flush();
        bytes.writeBytes(json);
    }
}
