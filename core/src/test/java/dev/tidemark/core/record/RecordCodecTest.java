package dev.tidemark.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.ObjectMapper;

class RecordCodecTest {
    @Provide
    Arbitrary<List<LogRecord>> generateRecords() {
        Arbitrary<Long> numbers = Arbitraries.longs().greaterOrEqual(0);
        Arbitrary<String> ids = Arbitraries.strings().ofMaxLength(20);
        Arbitrary<byte[]> sources = Arbitraries.bytes().array(byte[].class);
        Arbitrary<ExternalVersion> externalVersions = Combinators.combine(
                        numbers, Arbitraries.of(ExternalVersion.Origin.class))
                .as(ExternalVersion::new);
        return Arbitraries.<LogRecord>oneOf(
                        Combinators.combine(numbers, numbers, ids, numbers, sources)
                                .as(DocumentRecord.Put::new),
                        Combinators.combine(numbers, numbers, ids, numbers).as(DocumentRecord.Delete::new),
                        Combinators.combine(ids, numbers, externalVersions, sources)
                                .as((id, version, external, source) -> new DocumentRecord.Put(
                                        1, 1, id, Math.max(version, external.value()), external, source)),
                        Combinators.combine(ids, numbers, sources)
                                .as((id, version, source) -> new DocumentRecord.Put(
                                        1, 1, id, version, ExternalVersion.NONE, 1, source, true)),
                        Combinators.combine(ids, numbers, externalVersions)
                                .as((id, version, external) -> new DocumentRecord.Delete(
                                        1, 1, id, Math.max(version, external.value()), external)),
                        Combinators.combine(numbers, numbers, numbers).as(Tick::new))
                .list()
                .ofMaxSize(20);
    }

    @Property(tries = 200)
    void decodesWhatItEncoded(@ForAll("generateRecords") List<LogRecord> records, @ForAll boolean compressed) {
        assertThat(RecordCodec.decodeRecords(RecordCodec.encodeRecords(records, compressed)))
                .usingRecursiveComparison()
                .isEqualTo(records);
    }

    @Test
    void addsBytesOnlyForAnIdWithVersionedAndUnversionedWrites() {
        assertThat(encodeDelete(ExternalVersion.ofLastWrite(12))).containsExactly(1, 2, 2, 3, 1, 'a', 12);
        assertThat(encodeDelete(ExternalVersion.NONE)).containsExactly(1, 2, 0x0a, 3, 1, 'a', 12);
        assertThat(encodeDelete(ExternalVersion.parseText("10:last_write")))
                .containsExactly(1, 2, 0x12, 3, 1, 'a', 12, 2);
        assertThat(encodeDelete(ExternalVersion.parseText("10:earlier_put")))
                .containsExactly(1, 2, 0x1a, 3, 1, 'a', 12, 2);
        assertThat(encodeDelete(ExternalVersion.parseText("10:earlier_delete")))
                .containsExactly(1, 2, 0x22, 3, 1, 'a', 12, 2);
    }

    private static byte[] encodeDelete(ExternalVersion externalVersion) {
        return RecordCodec.encodeRecords(List.of(new DocumentRecord.Delete(1, 3, "a", 12, externalVersion)), false);
    }

    @Test
    void takesTheVersionForAMissingExternalVersion() {
        Map<String, Object> components = Map.of("seqNo", 1, "indexId", 3, "id", "a", "version", 12);

        for (ObjectMapper mapper : List.of(Json.MAPPER, Json.BINARY_MAPPER)) {
            assertThat(mapper.readValue(mapper.writeValueAsBytes(components), DocumentRecord.Delete.class)
                            .externalVersion())
                    .isEqualTo(ExternalVersion.ofLastWrite(12));
        }
    }

    /** Text with a share of arbitrary bytes. */
    @Property(tries = 100)
    void decodesLargeBatchesOfText(
            @ForAll long seed,
            @ForAll @IntRange(max = 300) int noisePermille,
            @ForAll @IntRange(max = 60_000) int length) {
        Random random = new Random(seed);
        byte[] source = createText(random, 16_000 + length);
        for (int count = source.length * noisePermille / 1_000; count > 0; count--) {
            source[random.nextInt(source.length)] = (byte) random.nextInt();
        }
        byte[] encoded = RecordCodec.encodeRecords(List.of(new DocumentRecord.Put(1, 1, "id", 1, source)), true);

        assertThat(((DocumentRecord.Put) RecordCodec.decodeRecords(encoded).getFirst()).source())
                .isEqualTo(source);
        assertThat(RecordCodec.getDecodedSize(encoded)).isBetween((long) source.length, source.length + 16L);
    }

    @Test
    void decodesTheDigramFormatOfStoredData() throws IOException {
        byte[] source = createText(new Random(1), 17_000);
        for (int value = 0; value < 256; value++) {
            source[value] = (byte) value;
        }
        byte[] stored = Files.readAllBytes(Path.of("src/test/resources/digram-records"));

        assertThat(stored).startsWith(4);
        assertThat(RecordCodec.decodeRecords(stored))
                .usingRecursiveComparison()
                .isEqualTo(List.of(new DocumentRecord.Put(1, 1, "id", 1, source)));
    }

    private static byte[] createText(Random random, int length) {
        StringBuilder text = new StringBuilder();
        while (text.length() < length) {
            text.append("bdfgklmnprst".charAt(random.nextInt(12))).append("aeiou".charAt(random.nextInt(5)));
            text.append(random.nextInt(4) == 0 ? " " : "");
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    @Property
    void assignsEachIdToTheShardWhoseRangeContainsIt(
            @ForAll String id, @ForAll @IntRange(min = 1, max = 1024) int shardCount) {
        long hash = HashRange.hashId(id);
        HashRange range = HashRange.ofShard(HashRange.findShard(hash, shardCount), shardCount);
        assertThat(range.contains(hash)).isTrue();
        assertThat(HashRange.findShard(range.start(), shardCount))
                .isEqualTo(HashRange.findShard(range.end() - 1, shardCount));
    }

    @Test
    void carriesTheWholeCatalog() {
        NodeSpec node = new NodeSpec("eu-1", "eu", List.of(Role.INDEX), "localhost", 1, 0, 0, Map.of("us", 2));
        Generation generation = new Generation(
                1,
                5,
                new Layout(1, 0, true, "{}", "{}"),
                Generation.Source.HOME,
                Map.of("eu", List.of(List.of("eu-1"))));
        Catalog catalog = Catalog.create(
                5,
                new History(List.of(new History.Epoch(-9, 1))),
                new Topology("eu", List.of(node)),
                List.of(new IndexMetadata(5, "listings", List.of(generation), Map.of("eu", 1), null)),
                Settings.DEFAULTS);
        List<LogRecord> records = List.of(new CatalogRecord(catalog), new Tick(6, 2, 5));

        Batch batch = Batch.encodeRecords(records);

        assertThat(batch.hasCatalog()).isTrue();
        assertThat(batch.decodeRecords()).isEqualTo(records);
        assertThat(new String(Json.BINARY_MAPPER.writeValueAsBytes(catalog), StandardCharsets.ISO_8859_1))
                .doesNotContain("targetGeneration");
    }
}
