package dev.tidemark.rig.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.GeneratedRows;
import dev.tidemark.home.store.RangeScan;
import dev.tidemark.home.store.StoreUpdate;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratedListingsTest {
    private static final int LISTING_COUNT = 1_000;
    private static final long INDEX_ID = 2_000;
    private static final long OTHER_INDEX_ID = INDEX_ID + 1;
    private static final ListingGenerator LISTINGS = new ListingGenerator(7, LISTING_COUNT, true);
    private static final Topology TOPOLOGY = new Topology("home", List.of());
    private static final Layout LAYOUT = new Layout(1, 0, false, "{}", "{}");
    private static final Catalog CATALOG = new CatalogEditor(
                    new CatalogEditor(Catalog.createEmpty(TOPOLOGY), INDEX_ID, Map.of()).createIndex("shop", LAYOUT),
                    OTHER_INDEX_ID,
                    Map.of())
            .createIndex("other", LAYOUT);

    private final SplittableRandom random = new SplittableRandom(1);
    private long seqNo = OTHER_INDEX_ID;

    @TempDir
    Path directory;

    @Test
    void equalsALoadedStoreThroughWritesReopeningAndACheckpoint() {
        GeneratedRows rows = loadRows(GeneratedListings.formatSpecification("shop", LISTINGS), INDEX_ID);
        try (DocumentStore loaded =
                        new DocumentStore(directory.resolve("loaded"), TOPOLOGY, 32 << 20, () -> {}, Assertions::fail);
                DocumentStore generated = new DocumentStore(
                        directory.resolve("generated"), TOPOLOGY, 32 << 20, () -> {}, Assertions::fail, rows)) {
            loaded.writeUpdates(createUpdates(IntStream.range(0, LISTING_COUNT)
                    .mapToObj(id -> new DocumentRecord.Put(
                            GeneratedRows.FIRST_SEQ_NO + id,
                            INDEX_ID,
                            Integer.toString(id),
                            1,
                            ExternalVersion.NONE,
                            createSource(id, 0)))
                    .toList()));
            for (int writeCount : new int[] {1, 100, 500, 1_500}) {
                long sinceSeqNo = seqNo;
                for (int count = 0; count < writeCount; count++) {
                    List<StoreUpdate> updates = createUpdates(List.of(createRecord(loaded)));
                    loaded.writeUpdates(updates);
                    generated.writeUpdates(updates);
                }
                assertSameContents(generated, loaded, sinceSeqNo);
                generated.reopenDatabase();
                generated.createCheckpoint(directory.resolve("checkpoint"));
                generated.replaceState(directory.resolve("checkpoint"));
                assertSameContents(generated, loaded, sinceSeqNo);
            }
            assertThat(generated.readDocument(new DocumentKey(OTHER_INDEX_ID, "1"), true))
                    .isEqualTo(DocumentState.ABSENT);
            assertThat(scanIndex(generated, OTHER_INDEX_ID, 0, false)).isEmpty();
        }
    }

    @Test
    void ordersIdsWithEqualHashesAsTheStoreDoes() {
        int idCount = 400_000;
        List<String> ids = new ArrayList<>();
        IdHashOrder order = new IdHashOrder(idCount);
        IntStream.range(0, 7)
                .forEach(shard -> order.iterateIds(HashRange.ofShard(shard, 7)).forEachRemaining(ids::add));

        assertThat(ids.stream().map(HashRange::hashId).distinct().count()).isLessThan(idCount);
        assertThat(ids)
                .isEqualTo(IntStream.range(0, idCount)
                        .mapToObj(id -> Map.entry(HashRange.hashId(Integer.toString(id)), Integer.toString(id)))
                        .sorted(Map.Entry.<Long, String>comparingByKey().thenComparing(Map.Entry.comparingByValue()))
                        .map(Map.Entry::getValue)
                        .toList());
    }

    @Test
    void refusesMalformedSettings() {
        assertThat(GeneratedRows.loadRows(Settings.DEFAULTS)).isNull();
        assertThatThrownBy(() -> loadRows("20000", INDEX_ID)).hasMessageContaining("expected listings:COUNT");
        assertThatThrownBy(() -> loadRows("listings:20000", INDEX_ID))
                .hasMessageContaining("[log.first_seq_no]: expected at least 20002");
    }

    private static GeneratedRows loadRows(String specification, long firstSeqNo) {
        return Objects.requireNonNull(GeneratedRows.loadRows(new Settings(
                Map.of("store.generated_rows", specification, "log.first_seq_no", Long.toString(firstSeqNo)))));
    }

    private static byte[] createSource(int id, int revision) {
        return Json.MAPPER.writeValueAsBytes(LISTINGS.createListing(id, revision));
    }

    private List<StoreUpdate> createUpdates(List<? extends DocumentRecord> records) {
        AppliedState state = new AppliedState(new LogPosition(1, seqNo), seqNo, Tick.ZERO, CATALOG);
        return List.of(new StoreUpdate(state, Batch.encodeRecords(records)));
    }

    private DocumentRecord createRecord(DocumentStore store) {
        int number = random.nextInt(LISTING_COUNT + 100);
        String id = Integer.toString(number);
        DocumentState state = store.readDocument(new DocumentKey(INDEX_ID, id), true);
        int percentile = random.nextInt(100);
        if (percentile < 25) {
            return new DocumentRecord.Delete(++seqNo, INDEX_ID, id, state.version() + 1);
        }
        if (percentile < 50 || state.source() == null) {
            return new DocumentRecord.Put(++seqNo, INDEX_ID, id, state.version() + 1, createSource(number, percentile));
        }
        byte[] changed = Json.MAPPER.writeValueAsBytes(
                Json.MAPPER.readValue(state.source(), Listing.class).withPrice(random.nextInt(1_000_000, 9_000_000)));
        return new DocumentRecord.Update(
                ++seqNo,
                INDEX_ID,
                id,
                state.version() + 1,
                ExternalVersion.NONE,
                Objects.requireNonNull(state.attributes()).contentSeqNo(),
                Objects.requireNonNull(AttributePatch.derivePatch(state.source(), changed)));
    }

    private static void assertSameContents(DocumentStore actual, DocumentStore expected, long lastSeqNo) {
        Stream.concat(
                        IntStream.range(0, LISTING_COUNT + 100).mapToObj(Integer::toString),
                        Stream.of("01", "+1", "-1", "١", "a", "99999999999"))
                .map(id -> new DocumentKey(INDEX_ID, id))
                .forEach(key -> Stream.of(false, true)
                        .forEach(withSource -> assertThat(
                                        Json.MAPPER.writeValueAsString(actual.readDocument(key, withSource)))
                                .isEqualTo(Json.MAPPER.writeValueAsString(expected.readDocument(key, withSource)))));
        for (long sinceSeqNo : new long[] {0, LISTING_COUNT / 2, LISTING_COUNT + 1, lastSeqNo}) {
            for (boolean omitsTombstones : new boolean[] {false, true}) {
                assertThat(scanIndex(actual, INDEX_ID, sinceSeqNo, omitsTombstones))
                        .isEqualTo(scanIndex(expected, INDEX_ID, sinceSeqNo, omitsTombstones));
            }
        }
    }

    /** Returns the records of all chunks. A chunk of recent changes may end at another hash, because it skips no generated rows. */
    private static List<String> scanIndex(DocumentStore store, long indexId, long sinceSeqNo, boolean omitsTombstones) {
        List<String> lines = new ArrayList<>();
        for (int shardNumber = 0; shardNumber < 3; shardNumber++) {
            for (HashRange range = HashRange.ofShard(shardNumber, 3); range.getWidth() > 0; ) {
                RangeScan scan = store.scanRange(
                                new BackfillRequest(indexId, range, sinceSeqNo, 0, 30_000, omitsTombstones), 0)
                        .orElseThrow();
                assertThat(scan.records()).allMatch(record -> scan.range().contains(HashRange.hashId(record.id())));
                scan.records().forEach(record -> lines.add(Json.MAPPER.writeValueAsString(record)));
                range = new HashRange(scan.range().end(), range.end());
            }
        }
        return lines;
    }
}
