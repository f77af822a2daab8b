package dev.tidemark.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord.Put;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class SchemaTest {
    private static final int MAX_DEPTH = 5;
    private static final Schema SCHEMA = Schema.of(LayoutsTest.parseLayout("""
            {'settings': {'sort.field': ['date', 'keyword'], 'sort.order': ['desc', 'asc']},
             'mappings': {'properties': {
               'text': {'type': 'text', 'fields': {'whole': {'type': 'text', 'analyzer': 'keyword', 'norms': false}}},
               'keyword': {'type': 'keyword', 'normalizer': 'lowercase', 'copy_to': 'text'},
               'long': {'type': 'long', 'doc_values': false}, 'float': {'type': 'float', 'ignore_malformed': true},
               'date': {'type': 'date'}, 'boolean': {'type': 'boolean'}, 'point': {'type': 'geo_point'},
               'object': {'dynamic': 'strict', 'properties': {'long': {'type': 'integer', 'index': false}}}}}}""", null));

    private static IndexWriter openWriter() throws IOException {
        return new IndexWriter(
                new ByteBuffersDirectory(),
                new IndexWriterConfig(SCHEMA.getAnalyzer()).setIndexSort(SCHEMA.getIndexSort()));
    }

    @Provide
    Arbitrary<String> createSources() {
        Arbitrary<String> scalars = Arbitraries.of(
                "null",
                "true",
                "1",
                "-2.5",
                "1e400",
                "1e-999999999",
                "\"1e999999999\"",
                "\"\"",
                "\"1,2\"",
                "\"2024-02-29\"",
                "\"\\ud800\"",
                "\"" + "é".repeat(16_383) + "\"",
                "\"" + "é".repeat(16_384) + "\"",
                "99999999999999999999");
        Arbitrary<String> values = Arbitraries.recursive(
                () -> scalars,
                inner ->
                        Arbitraries.oneOf(scalars, inner.list().ofMaxSize(3).map(List::toString), createObjects(inner)),
                3);
        return createObjects(values);
    }

    private static Arbitrary<String> createObjects(Arbitrary<String> values) {
        Arbitrary<String> keys = Arbitraries.of(
                "text",
                "keyword",
                "long",
                "float",
                "date",
                "boolean",
                "point",
                "object",
                "object.long",
                "other",
                "lat",
                "lon");
        return Arbitraries.maps(keys, values)
                .ofMaxSize(2)
                .map(map -> map.entrySet().stream()
                        .map(entry -> "\"" + entry.getKey() + "\":" + entry.getValue())
                        .collect(Collectors.joining(",", "{", "}")));
    }

    @Property(tries = 1500, seed = "1")
    void validatesExactlyWhatLuceneIndexes(@ForAll("createSources") String json) throws IOException {
        Put put = new Put(1, 1, "id", 1, json.getBytes(UTF_8));
        try {
            SCHEMA.validateSource(put.id(), put.source(), Integer.MAX_VALUE);
        } catch (ApiException e) {
            assertThat(e.getStatus()).isEqualTo(400);
            assertThatThrownBy(() -> SCHEMA.createDocument(put)).hasMessage(e.getMessage());
            return;
        }
        try (IndexWriter writer = openWriter()) {
            writer.addDocument(SCHEMA.createDocument(put));
            writer.rollback();
        }
    }

    @Property(seed = "1")
    void acceptsACorruptedSourceOnlyIfItIsStillJson(@ForAll @IntRange(max = 200) int offset, @ForAll byte replacement) {
        byte[] source =
                "{\"text\":\"é😀\",\"other\":[{\"a\":\"é\"},1.5],\"point\":{\"lat\":1,\"lon\":2}}".getBytes(UTF_8);
        source[offset % source.length] = replacement;
        try {
            SCHEMA.validateSource("id", source, MAX_DEPTH);
        } catch (ApiException e) {
            assertThat(e.getStatus()).isEqualTo(400);
            return;
        }
        assertThat(new String(source, UTF_8).getBytes(UTF_8)).isEqualTo(source);
        assertThat(Json.MAPPER.readTree(source).isObject()).isTrue();
    }

    /** The reason quotes the first 200 characters of the problem, so one of the offsets splits a surrogate pair. */
    @Test
    void rejectsADocumentWithAnErrorThatCanBeSentToAnotherNode() {
        for (String prefix : List.of("", "x", "\\ud800")) {
            byte[] source = ("{\"long\": \"" + prefix
                            + Character.toString(0x1F600).repeat(150) + "\"}")
                    .getBytes(StandardCharsets.UTF_8);
            ApiError error = catchThrowableOfType(
                            ApiException.class, () -> SCHEMA.validateSource("1", source, MAX_DEPTH))
                    .toError();

            byte[] encoded = Json.BINARY_MAPPER.writeValueAsBytes(error);

            assertThat(Json.BINARY_MAPPER.readValue(encoded, ApiError.class).reason())
                    .contains("field [long]");
        }
    }

    @Test
    void rejectsSourcesThatAResponseCouldNotEmbed() {
        IdentityHashMap<byte[], String> reasons = new IdentityHashMap<>();
        reasons.put("\uFEFF{}".getBytes(UTF_8), "failed to parse");
        reasons.put("{}".getBytes(StandardCharsets.UTF_16LE), "failed to parse");
        reasons.put("{\"other\":\"é\"}".getBytes(StandardCharsets.ISO_8859_1), "UTF-8");
        reasons.put("{} {}".getBytes(UTF_8), "content after");
        reasons.put("{\"other\":{\"a\":1,\"a\":2}}".getBytes(UTF_8), "Duplicate");
        reasons.put("{\"other\":[[[[[1]]]]]}".getBytes(UTF_8), "limits.max_nesting_depth");
        reasons.put(new byte[0], "not a JSON object");

        reasons.forEach((source, reason) -> assertThatThrownBy(() -> SCHEMA.validateSource("id", source, MAX_DEPTH))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(reason));
    }

    @Test
    void readsDocumentsBackByIdAndByHashRange() throws IOException {
        List<Put> puts = IntStream.range(0, 200)
                .mapToObj(
                        i -> new Put((1L << 33) + i, 7, "é" + i, i + 1, ("{\"date\": " + i % 9 + "}").getBytes(UTF_8)))
                .toList();
        try (IndexWriter writer = openWriter()) {
            for (Put put : puts) {
                writer.addDocument(
                        put.version() % 2 == 0
                                ? SCHEMA.createDocument(put)
                                : StoredDocuments.createUnindexedDocument(put));
            }
            writer.deleteDocuments(StoredDocuments.createIdTerm("é0"));
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                assertThat(StoredDocuments.findDocument(reader, 7, "é0")).isNull();
                List<Put> livePuts = puts.subList(1, puts.size());
                for (Put put : livePuts) {
                    assertThat(StoredDocuments.findDocument(reader, 7, put.id()))
                            .usingRecursiveComparison()
                            .isEqualTo(put);
                }
            }
        }
    }

    @Test
    void detectsACorruptedSource() throws IOException {
        List<IndexableField> document =
                StoredDocuments.createUnindexedDocument(new Put(1, 1, "id", 1, "{\"price\":100}".getBytes(UTF_8)));
        byte[] stored = document.getLast().binaryValue().bytes;
        stored[stored.length - 6] ^= 1;
        try (IndexWriter writer = openWriter()) {
            writer.addDocument(document);
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                assertThatThrownBy(() -> StoredDocuments.findDocument(reader, 1, "id"))
                        .isInstanceOf(CorruptIndexException.class);
            }
        }
    }

    @Property(seed = "1")
    void parsesDatesAsJavaPrintsThem(
            @ForAll @LongRange(min = -5_000_000_000_000L, max = 200_000_000_000_000L) long millis,
            @ForAll @IntRange(min = -12, max = 14) int offsetHours) {
        String text = Instant.ofEpochMilli(millis)
                .atOffset(ZoneOffset.ofHours(offsetHours))
                .toString();

        assertThat(DateFormat.DEFAULT.parseMillis(text, false, ZoneOffset.UTC)).isEqualTo(millis);
        assertThat(DateFormat.DEFAULT.parseMillis(DateFormat.DEFAULT.formatMillis(millis), true, ZoneOffset.MAX))
                .isEqualTo(millis);
    }
}
