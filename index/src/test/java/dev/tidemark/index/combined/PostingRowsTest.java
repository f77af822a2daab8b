package dev.tidemark.index.combined;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.rows.PackedField;
import dev.tidemark.index.rows.RowTable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PostingRowsTest {
    private static final int ROW_COUNT = 64_000;
    private static final PackedField VALUE = new PackedField(0, 1, 40);

    private final Random random = new Random(1);
    private final Arena arena = Arena.ofAuto();
    private final RowTable table = createTable();

    /** The last postings are consecutive, so their buckets exceed a vector. */
    private final int[] docIds = IntStream.range(0, ROW_COUNT)
            .filter(docId -> docId > ROW_COUNT - 300 || random.nextInt(30) == 0)
            .toArray();

    private final PostingArray postings = new PostingArray(docIds, docIds.length, docIds.length, 1, ROW_COUNT, arena);
    private final PostingRows rows = new PostingRows(postings, arena);

    PostingRowsTest() throws IOException {}

    private RowTable createTable() throws IOException {
        return new RowTable(
                ROW_COUNT, List.of(Long.BYTES), (_, start, _, words) -> Arrays.setAll(words, i -> start + i), arena);
    }

    private ColumnVersion applyTick(int writeCount) {
        for (int i = 0; i < writeCount; i++) {
            table.setCode(random.nextInt(ROW_COUNT), VALUE, random.nextInt(1 << 30));
        }
        table.publishChanges();
        return table.getVersion().columns().getFirst();
    }

    /** Returns whether the copy holds {@code version}, in which case its words must be the table's. */
    private boolean checkWords(ColumnVersion version) {
        long[] actual = new long[docIds.length];
        long[] expected = new long[docIds.length];
        boolean read = rows.tryReadWords(version, 0, docIds.length, actual);
        version.readValues(docIds, docIds.length, expected);
        assertThat(!read || Arrays.equals(actual, expected)).isTrue();
        return read;
    }

    @Test
    void findsEachDocumentOfTheSegment() {
        int[] candidates = IntStream.range(0, ROW_COUNT).toArray();
        int[] indexes = new int[ROW_COUNT];
        int[] masks = new int[ROW_COUNT];
        postings.findIndexes(candidates, ROW_COUNT, indexes, masks);
        postings.testFilter(candidates, ROW_COUNT, masks);
        int[] positions = IntStream.of(candidates)
                .map(docId -> Arrays.binarySearch(docIds, docId))
                .toArray();
        assertThat(indexes)
                .isEqualTo(IntStream.of(positions)
                        .map(index -> index < 0 ? docIds.length : index)
                        .toArray());
        assertThat(IntStream.of(candidates).map(postings::countPostingsBefore).toArray())
                .isEqualTo(IntStream.of(positions)
                        .map(index -> index < 0 ? ~index : index)
                        .toArray());
        assertThat(IntStream.of(docIds).allMatch(docId -> masks[docId] == 0)).isTrue();
        assertThat(IntStream.of(masks).filter(mask -> mask == 0).count()).isLessThan(docIds.length + ROW_COUNT / 20);
    }

    @Test
    void followsTheLogOnlyForwardsAndCopiesAllRowsAfterAGap() throws IOException {
        ColumnVersion first = applyTick(100);
        assertThat(rows.tryRefresh(first, docIds.length / 2))
                .as("too few reads")
                .isFalse();
        assertThat(rows.tryRefresh(first, docIds.length) && checkWords(first)).isTrue();
        applyTick(400);
        ColumnVersion second = applyTick(400);
        assertThat(checkWords(second)).isFalse();
        assertThat(rows.tryRefresh(second, 300) && checkWords(second))
                .as("from the log")
                .isTrue();
        assertThat(rows.tryRefresh(first, docIds.length) || checkWords(first))
                .as("an earlier version")
                .isFalse();
        applyTick(10);
        applyTick(ROW_COUNT / 60);
        ColumnVersion third = applyTick(10);
        assertThat(rows.tryRefresh(third, docIds.length) && checkWords(third))
                .as("after a gap")
                .isTrue();
        ColumnVersion other = createTable().getVersion().columns().getFirst();
        assertThat(rows.tryRefresh(other, docIds.length) && checkWords(other))
                .as("another table")
                .isTrue();
    }

    @Test
    void neverMixesVersionsWhileOtherThreadsRefreshIt() throws Exception {
        List<ColumnVersion> versions = new CopyOnWriteArrayList<>(List.of(applyTick(0), applyTick(1)));
        AtomicBoolean finished = new AtomicBoolean();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Integer>> readers = Stream.generate(() -> threads.submit(() -> {
                        int readCount = 0;
                        while (!finished.get() || readCount == 0) {
                            ColumnVersion version = versions.get(versions.size()
                                    - 1
                                    - ThreadLocalRandom.current().nextInt(2));
                            rows.tryRefresh(version, docIds.length);
                            readCount += checkWords(version) ? 1 : 0;
                        }
                        return readCount;
                    }))
                    .limit(3)
                    .toList();
            for (int tick = 0; tick < 3000; tick++) {
                versions.add(applyTick(200));
            }
            finished.set(true);
            for (Future<Integer> reader : readers) {
                assertThat(reader.get()).isPositive();
            }
        }
    }
}
