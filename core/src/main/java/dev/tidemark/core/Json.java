package dev.tidemark.core;

import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;
import tools.jackson.dataformat.cbor.CBORWriteFeature;

/** The shared Jackson mappers. Their buffers are thread-local, because all threads would contend for a shared pool. Thread-safe. */
public final class Json {
    private static final StreamReadConstraints UNLIMITED_STRINGS =
            StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build();

    /** For JSON that clients send and receive. Rejects duplicate keys, as OpenSearch does. */
    public static final JsonMapper MAPPER = JsonMapper.builder(new NameBoundedJsonFactory(JsonFactory.builder()
                    .recyclerPool(JsonRecyclerPools.threadLocalPool())
                    // A response wraps stored values, which can be as deep as the parser allows.
                    .streamWriteConstraints(StreamWriteConstraints.builder()
                            .maxNestingDepth(2 * UNLIMITED_STRINGS.getMaxNestingDepth())
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)))
            .build();

    /**
     * For records on the wire and on disk. Serializes record components only, never derived getters. An unpaired
     * surrogate becomes U+FFFD instead of failing the message, because error reasons quote clients' text. A component that
     * an older file lacks is read as null, 0 or false.
     */
    public static final CBORMapper BINARY_MAPPER = CBORMapper.builder(CBORFactory.builder()
                    .recyclerPool(JsonRecyclerPools.threadLocalPool())
                    .enable(CBORWriteFeature.LENIENT_UTF_ENCODING)
                    .streamReadConstraints(UNLIMITED_STRINGS)
                    .build())
            .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .addModule(new RecordInstantiatorModule())
            .build();

    private Json() {}
}
