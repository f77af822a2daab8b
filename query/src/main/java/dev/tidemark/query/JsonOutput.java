package dev.tidemark.query;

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
    /** The most bytes by which an object grows before that is reported. */
    private static final int RESERVATION_BYTES = 64 << 10;

    private LongConsumer memoryReserver;
    private long unreservedByteCount;
    private final Text text = new Text();
    private final JsonGenerator generator = Json.MAPPER.createGenerator(text);
    private final List<RawValue> rawValues = new ArrayList<>();
    private int rawByteCount;

    /** JSON to insert at {@code textOffset} of the generated text. */
    private record RawValue(int textOffset, BytesRef json) {}

    private final class Text extends ByteArrayOutputStream {
        Text() {
            super(512);
        }

        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            countBytes(length);
            super.write(bytes, offset, length);
        }

        byte[] getBuffer() {
            return buf;
        }
    }

    /** {@code memoryReserver} receives the length of each object, in parts as it grows, and may throw. */
    public JsonOutput(LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
    }

    /** Returns the JSON object whose properties {@code writer} writes. {@code memoryReserver} is as in the constructor. */
    public static byte[] writeObject(Consumer<JsonOutput> writer, LongConsumer memoryReserver) {
        try (JsonOutput output = new JsonOutput(memoryReserver)) {
            return output.writeNextObject(writer);
        }
    }

    private void countBytes(int byteCount) {
        unreservedByteCount += byteCount;
        if (unreservedByteCount >= RESERVATION_BYTES) {
            reserveCountedBytes();
        }
    }

    private void reserveCountedBytes() {
        memoryReserver.accept(unreservedByteCount);
        unreservedByteCount = 0;
    }

    /** As {@link #writeObject}, for many objects with one generator. */
    public byte[] writeNextObject(Consumer<JsonOutput> writer) {
        generator.writeStartObject().flush();
        // The generator precedes each later root value with a separator.
        int textOffset = text.size() - 1;
        unreservedByteCount = 1;
        writer.accept(this);
        generator.writeEndObject().flush();
        int byteCount = Math.addExact(text.size() - textOffset, rawByteCount);
        reserveCountedBytes();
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
    public void writeRawValue(BytesRef json) {
        countBytes(json.length);
        // The empty value makes the generator write the separator and advance its state.
        generator.writeRawValue("");
        rawValues.add(new RawValue(text.size() + generator.streamWriteOutputBuffered(), json));
        rawByteCount = Math.addExact(rawByteCount, json.length);
    }

    @Override
    public void close() {
        // After a failure, the generator still flushes its buffer.
        memoryReserver = _ -> {};
        generator.close();
    }
}
