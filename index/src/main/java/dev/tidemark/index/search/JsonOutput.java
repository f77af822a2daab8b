package dev.tidemark.index.search;

import dev.tidemark.core.Json;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;
import tools.jackson.core.JsonGenerator;

/** A JSON generator that embeds UTF-8 JSON without parsing it, and copies that only once. Not thread-safe. */
public final class JsonOutput implements AutoCloseable {
    private final Text text = new Text();
    private final JsonGenerator generator = Json.MAPPER.createGenerator(text);
    private final List<RawValue> rawValues = new ArrayList<>();
    private int rawByteCount;

    /** JSON to insert at {@code textOffset} of the generated text. */
    private record RawValue(int textOffset, BytesRef json) {}

    private static final class Text extends ByteArrayOutputStream {
        Text() {
            super(512);
        }

        byte[] getBuffer() {
            return buf;
        }
    }

    /**
     * Returns the JSON object whose properties {@code writer} writes. {@code memoryReserver} receives its length before
     * it is allocated, and may throw.
     */
    public static byte[] writeObject(Consumer<JsonOutput> writer, LongConsumer memoryReserver) {
        try (JsonOutput output = new JsonOutput()) {
            return output.writeNextObject(writer, memoryReserver);
        }
    }

    /** As {@link #writeObject}, for many objects with one generator. */
    byte[] writeNextObject(Consumer<JsonOutput> writer) {
        return writeNextObject(writer, _ -> {});
    }

    private byte[] writeNextObject(Consumer<JsonOutput> writer, LongConsumer memoryReserver) {
        generator.writeStartObject().flush();
        // The generator precedes each later root value with a separator.
        int textOffset = text.size() - 1;
        writer.accept(this);
        generator.writeEndObject().flush();
        int byteCount = Math.addExact(text.size() - textOffset, rawByteCount);
        memoryReserver.accept(byteCount);
        byte[] result = new byte[byteCount];
        int length = 0;
        for (RawValue value : rawValues) {
            System.arraycopy(text.getBuffer(), textOffset, result, length, value.textOffset() - textOffset);
            length += value.textOffset() - textOffset;
            textOffset = value.textOffset();
            System.arraycopy(value.json().bytes, value.json().offset, result, length, value.json().length);
            length += value.json().length;
        }
        System.arraycopy(text.getBuffer(), textOffset, result, length, text.size() - textOffset);
        text.reset();
        rawValues.clear();
        rawByteCount = 0;
        return result;
    }

    public JsonGenerator getGenerator() {
        return generator;
    }

    public void writeRawValue(byte[] json) {
        writeRawValue(new BytesRef(json));
    }

    /** {@code json} must not change until the object is complete. */
    void writeRawValue(BytesRef json) {
        // The empty value makes the generator write the separator and advance its state.
        generator.writeRawValue("");
        rawValues.add(new RawValue(text.size() + generator.streamWriteOutputBuffered(), json));
        rawByteCount = Math.addExact(rawByteCount, json.length);
    }

    @Override
    public void close() {
        generator.close();
    }
}
