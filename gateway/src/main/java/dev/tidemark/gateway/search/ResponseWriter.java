package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.query.JsonOutput;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The result of a read, rendered once the read point's freshness is known. */
public interface ResponseWriter {
    /** {@code memoryReserver} receives the bytes of heap that the body is about to take, and may throw. */
    ReadResponse writeResponse(ReadPoint point, LongConsumer memoryReserver);

    /** Returns a writer of a JSON object with the properties of {@code content}, followed by {@code _replication}. */
    static ResponseWriter createObjectWriter(int status, @Nullable String indexName, Consumer<JsonOutput> content) {
        return new ObjectWriter(status, indexName, content);
    }

    record ObjectWriter(int status, @Nullable String indexName, Consumer<JsonOutput> content)
            implements ResponseWriter {
        @Override
        public ReadResponse writeResponse(ReadPoint point, LongConsumer memoryReserver) {
            int generation = findGeneration(point, indexName);
            byte[] body = JsonOutput.writeObject(
                    output -> {
                        content.accept(output);
                        writeReplication(point, generation, output.getGenerator());
                    },
                    memoryReserver);
            return new ReadResponse(status, body, point, generation, indexName, null);
        }
    }

    static ResponseWriter createErrorWriter(@Nullable String indexName, ApiException error) {
        return createObjectWriter(error.getStatus(), indexName, output -> {
            writeError(error, output.getGenerator());
            output.getGenerator().writeNumberProperty("status", error.getStatus());
        });
    }

    static void writeError(ApiException error, JsonGenerator generator) {
        generator
                .writeName("error")
                .writeTree(RestResponse.createErrorEnvelope(error).get("error"));
    }

    static int findGeneration(ReadPoint point, @Nullable String indexName) {
        return indexName == null
                ? 0
                : point.catalog()
                        .findIndex(indexName)
                        .map(index -> index.getActiveGeneration(point.region()).publicNumber())
                        .orElse(0);
    }

    private static void writeReplication(ReadPoint point, int generation, JsonGenerator generator) {
        generator
                .writeObjectPropertyStart("_replication")
                .writeStringProperty("region", point.region())
                .writeNumberProperty("watermark", point.tick().seqNo())
                .writeNumberProperty("generation", generation)
                .writeName("lag_ms");
        Long lagMs = point.lagMs();
        if (lagMs == null) {
            generator.writeNull();
        } else {
            generator.writeNumber(lagMs);
        }
        if (point.preview()) {
            generator.writeBooleanProperty("preview", true);
        }
        generator.writeBooleanProperty("stale", point.stale()).writeEndObject();
    }
}
