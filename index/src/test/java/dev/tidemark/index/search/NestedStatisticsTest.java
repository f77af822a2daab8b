package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.NestedMapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.query.dsl.QueryParser;
import dev.tidemark.query.dsl.SearchTime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NestedStatisticsTest {
    private static final Layout LAYOUT = new Layout(1, 0, false, "{}", """
            {"properties": {"v": {"type": "nested", "properties": {"color": {"type": "text"}}}}}""");

    @Test
    void countsTheObjectsOfLiveDocumentsThroughFlushesAndARestart(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        Map<String, Integer> objectCounts = new HashMap<>();
        long seqNo = 1;
        try (var replica = new ReplicaFixture(directory, LAYOUT, new AccessPathManager.Limits(1 << 30, 1 << 30))) {
            for (int round = 0; round < 8; round++) {
                List<DocumentRecord> records = new ArrayList<>();
                for (int i = 0; i < (round % 4 == 0 ? 900 : 30); i++) {
                    String id = Integer.toString(random.nextInt(1000));
                    objectCounts.put(id, random.nextInt(4));
                    String source = "{\"v\": "
                            + Collections.nCopies(objectCounts.get(id), "{\"color\": \"red red wool\"}") + "}";
                    records.add(new DocumentRecord.Put(++seqNo, 1, id, seqNo, source.getBytes(UTF_8)));
                }
                replica.applyRecords(records, round == 0 ? ShardWriter.Mode.BACKFILL : ShardWriter.Mode.LIVE);
                if (round == 6) {
                    replica.restartReplica(++seqNo);
                }
                long expectedCount =
                        objectCounts.values().stream().mapToLong(count -> count).sum();
                try (ShardView view = replica.openView()) {
                    LiveSearcher searcher = new LiveSearcher(
                            view.getSearcher(),
                            Segment.getCachedShard(view, replica.cache, (_, failure) -> replica.failures.add(failure)),
                            () -> {});
                    assertThat(searcher.countOccurrences(new Term("v.color", "red")))
                            .isEqualTo(expectedCount);
                    assertThat(searcher.countOccurrences(NestedMapping.createObjectCountTerm("v.color")))
                            .isEqualTo(expectedCount);
                    assertThat(searcher.countOccurrences(NestedMapping.createExtraTokenTerm("v.color")))
                            .isEqualTo(2 * expectedCount);
                }
            }
            assertThat(replica.failures).isEmpty();
        }
    }

    @Test
    void checksTheDeadlineWithinALargeObject(@TempDir Path directory) throws IOException {
        byte[] source = ("{\"v\": {\"color\": \"" + "red ".repeat(20_000) + "\"}}").getBytes(UTF_8);
        String phrase = "{\"match_phrase\": {\"v.color\": \"" + "red ".repeat(200) + "\"}}";
        Query query = new QueryParser(Schema.of(LAYOUT), 10, new SearchTime(0))
                .parseQuery(Json.MAPPER.readTree("{\"nested\": {\"path\": \"v\", \"query\": " + phrase + "}}"));
        AtomicInteger checkCount = new AtomicInteger();
        try (var replica = new ReplicaFixture(directory, LAYOUT, new AccessPathManager.Limits(1 << 30, 1 << 30))) {
            replica.applyRecords(List.of(new DocumentRecord.Put(2, 1, "1", 2, source)), ShardWriter.Mode.LIVE);
            try (ShardView view = replica.openView()) {
                LiveSearcher searcher = new LiveSearcher(
                        view.getSearcher(),
                        Segment.getCachedShard(view, replica.cache, (_, failure) -> replica.failures.add(failure)),
                        checkCount::incrementAndGet);
                Weight weight = query.createWeight(searcher, ScoreMode.COMPLETE_NO_SCORES, 1);
                assertThat(weight.explain(searcher.getLeafContexts().getFirst(), 0)
                                .isMatch())
                        .isTrue();
            }
        }
        // Each of the 200 terms reads the object's 120 KB.
        assertThat(checkCount).hasValueGreaterThan(15);
    }
}
