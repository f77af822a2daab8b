package dev.tidemark.index.search.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.query.aggregation.DateRounding;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class BucketKeysTest {
    private final Random random = new Random(1);

    @Test
    void cachesRoundedDatesAcrossClockChanges() {
        for (String zone :
                List.of("Z", "Europe/Berlin", "America/St_Johns", "Australia/Lord_Howe", "America/Sao_Paulo")) {
            for (String interval : List.of("minute", "hour", "7h", "day", "week", "month", "year")) {
                JsonNode parameters = Json.MAPPER
                        .createObjectNode()
                        .put("interval", interval)
                        .put("offset", random.nextInt(2) * 5 + "h");
                DateRounding rounding =
                        DateRounding.parseRounding(new JsonObjectReader(parameters, "", ""), ZoneId.of(zone));
                RoundingCache cache = new RoundingCache(rounding);
                for (int i = 0; i < 20_000; i++) {
                    Instant base = Instant.parse("2005-01-01T00:00:00Z").plus(Duration.ofDays(i / 5000 * 180L));
                    ZoneOffsetTransition transition = rounding.rules().nextTransition(base);
                    long distance = 1L << random.nextInt(16, 33);
                    long millis = (transition == null ? base : transition.getInstant()).toEpochMilli()
                            + rounding.offsetMillis()
                            + random.nextLong(-distance, distance);

                    assertThat(cache.roundDown(millis))
                            .as("%s, %s, %d", zone, interval, millis)
                            .isEqualTo(rounding.roundDown(millis))
                            .isEqualTo(rounding.roundDown(rounding.findRunEnd(millis) - 1));
                    assertThat(rounding.findRunEnd(millis)).isGreaterThan(millis);
                }
            }
        }
    }

    @Test
    void assignsOneOrdinalToEachParentAndKey() {
        for (long firstKey : new long[] {-50, Long.MIN_VALUE, Long.MAX_VALUE - 150}) {
            BucketTable table = new BucketTable();
            Map<List<Long>, Integer> expectedOrdinals = new HashMap<>();
            for (int block = 1; block <= 200; block++) {
                int[] parents = random.ints(100, 0, 1 + block / 40).toArray();
                long[] keys = random.longs(100, 0, block)
                        .map(offset -> firstKey + offset)
                        .toArray();
                int[] ordinals = new int[keys.length];
                table.assignOrdinals(parents, keys, keys.length, ordinals);
                for (int i = 0; i < keys.length; i++) {
                    assertThat(ordinals[i])
                            .isEqualTo(expectedOrdinals.computeIfAbsent(
                                    List.of((long) parents[i], keys[i]), _ -> expectedOrdinals.size()));
                }
            }
            expectedOrdinals.forEach((bucket, ordinal) -> assertThat(
                            table.findOrdinal(bucket.getFirst().intValue(), bucket.getLast()))
                    .isEqualTo(ordinal));
        }
    }

    @Test
    void givesATermOneKeyInAllSegmentsAfterTheNumberingIsFull() throws IOException {
        try (Directory directory = new ByteBuffersDirectory();
                IndexWriter writer = new IndexWriter(
                        directory,
                        new IndexWriterConfig().setMaxBufferedDocs(400).setMergePolicy(NoMergePolicy.INSTANCE))) {
            List<String> terms = random.ints(2000, 0, 600)
                    .mapToObj(number -> "term" + number)
                    .toList();
            for (String term : terms) {
                writer.addDocument(List.of(new SortedSetDocValuesField("field", new BytesRef(term))));
            }
            TermKeys termKeys = new TermKeys(new TermNumbering(2000), "field", null, _ -> {});
            List<Long> keys = new ArrayList<>();
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                SegmentCache cache = new SegmentCache(ForcedPaths.createDisabledManager());
                for (CachedSegment segment :
                        new CachedShard(cache, 1, new IndexSearcher(reader), _ -> false, _ -> {}).getSegments()) {
                    RowBlock block = new RowBlock(() -> {});
                    termKeys.openSegment(segment)
                            .readKeys(IntStream.range(0, 400).toArray(), 400, block);
                    Arrays.stream(block.values, 0, block.count).forEach(keys::add);
                }
            }

            assertThat(keys).anyMatch(key -> key < 0).anyMatch(key -> key > 0);
            assertThat(keys.stream()
                            .map(key -> termKeys.createTermLookup().apply(key).utf8ToString()))
                    .isEqualTo(terms);
            assertThat(Set.copyOf(keys)).hasSameSizeAs(Set.copyOf(terms));
        }
    }
}
