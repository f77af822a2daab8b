import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.AccessPathManager.PathCredit;
import dev.tidemark.index.paths.PathHandle;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.paths.PathKey.Kind;
import dev.tidemark.index.segment.DerivedIndex;
import dev.tidemark.index.segment.DocumentUpdate;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.segment.TickChanges;
import dev.tidemark.index.updates.UpdateEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;

/** Times the builds and the updates of one segment's paths. Its argument is a directory for the segment. */
public final class PathCosts {
    private static final int ROW_COUNT = 4_000_000;
    private static final int TICK_COUNT = 200;
    private static final List<String> FIELD_NAMES =
            List.of("category", "brand", "condition", "seller", "price", "views", "created", "location", "_seq_no");
    private static final List<PathKey> COPIES = List.of(
            new PathKey(Kind.GROUPED, "category"),
            new PathKey(Kind.GROUPED, "brand"),
            new PathKey(Kind.GROUPED, "location"),
            new PathKey(Kind.ORDERED, "price"));
    private static final Random RANDOM = new Random(1);

    public static void main(String[] arguments) throws IOException {
        Directory directory = FSDirectory.open(Path.of(arguments[0]));
        if (!DirectoryReader.indexExists(directory)) {
            writeSegment(directory);
        }
        SegmentState state = SegmentState.resolveState(
                DirectoryReader.open(directory).leaves().getFirst().reader());
        for (int run = 0; run < 4; run++) {
            measureCosts(state);
        }
    }

    private static void writeSegment(Directory directory) throws IOException {
        try (IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig().setRAMBufferSizeMB(1024))) {
            for (int docId = 0; docId < ROW_COUNT; docId++) {
                writer.addDocument(List.of(
                        createKeyword("category", 1500),
                        createKeyword("brand", 5000),
                        createKeyword("condition", 5),
                        createKeyword("seller", 400_000),
                        new SortedNumericDocValuesField("price", RANDOM.nextInt(200_000)),
                        new SortedNumericDocValuesField("views", RANDOM.nextInt(10_000)),
                        new SortedNumericDocValuesField("created", 1_800_000_000_000L - 8000L * docId),
                        new LatLonDocValuesField("location", RANDOM.nextDouble(35, 60), RANDOM.nextDouble(-10, 30)),
                        new NumericDocValuesField("_seq_no", RANDOM.nextInt(20_000_000))));
            }
        }
    }

    private static SortedSetDocValuesField createKeyword(String fieldName, int termCount) {
        return new SortedSetDocValuesField(fieldName, new BytesRef("t" + RANDOM.nextInt(termCount)));
    }

    private static void measureCosts(SegmentState state) throws IOException {
        AccessPathManager manager = new AccessPathManager(
                new AccessPathManager.Limits(1L << 40, 1L << 40), Runnable::run, () -> 0, (_, e) -> e.printStackTrace());
        try (DerivedIndex<PathHandle> paths = manager.buildIndex(new ShardId(1, 1, 0), state)) {
            measureBuild("table", manager, FIELD_NAMES.stream().map(name -> new PathKey(Kind.FIELD, name)).toList());
            measureBuild("copies", manager, COPIES);
            measureUpdates(paths, state, 750, 0);
            measureUpdates(paths, state, 750, 5000);
        }
        System.out.println();
    }

    private static void measureBuild(String label, AccessPathManager manager, List<PathKey> paths) {
        long startNanos = System.nanoTime();
        manager.addCredits(paths.stream()
                .map(path -> new PathCredit(1, path, path.fieldName().equals("views") ? 1e10 : 1e12))
                .toList());
        System.out.printf(
                "%s: %d ns per row, %d bytes in all; ",
                label, (System.nanoTime() - startNanos) / ROW_COUNT, manager.getUsedBytes() / ROW_COUNT);
    }

    /** Each tick also has 525 deletions. */
    private static void measureUpdates(DerivedIndex<PathHandle> paths, SegmentState state, int priceCount, int viewCount)
            throws IOException {
        UpdateEntry entry = new UpdateEntry(1, 1, ExternalVersion.NONE, AttributePatch.EMPTY);
        long elapsedNanos = 0;
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            List<DocumentUpdate> updates = new ArrayList<>();
            for (int i = 0; i < priceCount + viewCount; i++) {
                DocumentUpdate.ValueChange change = i < priceCount
                        ? new DocumentUpdate.ValueChange("price", -1, RANDOM.nextInt(200_000))
                        : new DocumentUpdate.ValueChange("views", -1, RANDOM.nextInt(10_000));
                updates.add(new DocumentUpdate(RANDOM.nextInt(ROW_COUNT), entry, List.of(change)));
            }
            TickChanges changes = new TickChanges(RANDOM.ints(525, 0, ROW_COUNT).toArray(), updates);
            elapsedNanos -= System.nanoTime();
            paths.applyChanges(state, changes);
            elapsedNanos += System.nanoTime();
        }
        int updateCount = priceCount + viewCount;
        System.out.printf("%d updates per tick: %d ns each; ", updateCount, elapsedNanos / TICK_COUNT / updateCount);
    }
}
