package dev.tidemark.cli;

import dev.tidemark.rig.local.LocalClusterSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shape and the writes of the archived cluster that {@link StoredClusterWriter} produces and {@link
 * StoredClusterIT} opens. They describe a committed file, so a change here needs a new archive. See docs/formats.md.
 */
final class StoredCluster {
    static final Path ARCHIVE_DIRECTORY = Path.of("src", "test", "resources");

    /** The archive of the formats that this build writes. */
    static final String CURRENT_ARCHIVE = "stored-cluster-0.6.0.zip";

    /** A cluster after a restore and {@code recover}, in the formats that this build writes. */
    static final String RECOVERED_ARCHIVE = "stored-cluster-0.6.0-recovered.zip";

    /** The name that the lost history of {@link #RECOVERED_ARCHIVE} has revoked. */
    static final String REVOKED_NODE = "retired-1";

    /** The archives with external versions and a retained index. */
    static final List<String> VERSION_4_ARCHIVES = List.of(
            "stored-cluster-4.zip",
            "stored-cluster-0.4.0.zip",
            "stored-cluster-0.5.0.zip",
            "stored-cluster-0.5.0-2.zip",
            CURRENT_ARCHIVE);

    /** The archives with {@link #PRODUCT_INDEX}. */
    static final List<String> PRODUCT_ARCHIVES = List.of(
            "stored-cluster-0.4.0.zip", "stored-cluster-0.5.0.zip", "stored-cluster-0.5.0-2.zip", CURRENT_ARCHIVE);

    /** The archives with {@link #LINKED_INDEX} and {@link #PAUSED_INDEX}. */
    static final List<String> VERSION_6_ARCHIVES = List.of(CURRENT_ARCHIVE);

    static final String BACKUP_DIRECTORY = "backup";

    /** A backup of another cluster, because a missed rollback and an interrupted cutover need two regions. */
    static final String TWO_REGION_BACKUP_DIRECTORY = "two-region-backup";

    static final String REMOTE_REGION = "us-west";
    static final String ROLLED_BACK_INDEX = "rolled-back";
    static final String INTERRUPTED_INDEX = "interrupted";

    /** Its rebuild is paused in {@link #REMOTE_REGION}. */
    static final String PAUSED_INDEX = "paused";

    /** Its third generation links the postings files of the second. Its document "inexact" has the origin {@code inexact_put}. */
    static final String LINKED_INDEX = "linked";

    static final int LINKED_COUNT = 20;

    /** Its document has the external version 10, and two later updates. */
    static final String VERSIONED_INDEX = "versioned";

    /** As {@link #VERSIONED_INDEX}, but deleted and retained. */
    static final String DELETED_INDEX = "deleted";

    /** Has variants, vectors, and a counter whose increments are in an update file. */
    static final String PRODUCT_INDEX = "products";

    static final int PRODUCT_COUNT = 20;

    static final String ALIAS = "shop";
    static final String INDEX = "listings";
    static final String DELETED_ID = "1";

    static final String FIRST_LAYOUT = """
            {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": false, "properties": {"title": {"type": "text"}}}}""";
    static final String SECOND_LAYOUT = """
            {"settings": {"number_of_shards": 2, "sort.field": "created", "sort.order": "desc"},
             "mappings": {"dynamic": false, "properties": {"title": {"type": "text", "analyzer": "english"},
               "brand": {"type": "keyword"}, "price": {"type": "integer"}, "rating": {"type": "double"},
               "sold": {"type": "boolean"}, "created": {"type": "date"}, "location": {"type": "geo_point"}}}}""";

    private static final int UNPADDED_COUNT = 40;

    /** Enough sources for the home store to train a dictionary. */
    private static final int PADDED_COUNT = 300;

    private static final String PADDING = "a field that is not indexed; ".repeat(500);

    /** The catalog has the ports. These are below the blocks that other local clusters select. */
    private static final int FIRST_PORT = 9_728;

    /** A bulk action: {@code index}, {@code update} or {@code delete}. */
    record Write(String action, int id, int price) {
        String toBulkLines() {
            String header = "{\"%s\": {\"_id\": \"%d\"}}\n".formatted(action, id);
            return switch (action) {
                case "index" -> header + createSource(id, price) + "\n";
                case "update" -> header + "{\"doc\":{\"price\":" + price + "}}\n";
                default -> header;
            };
        }
    }

    /** The state of a live document. */
    record Document(long version, String source) {}

    private StoredCluster() {}

    /** Starts the cluster in {@code directory}, once no other build on this machine uses its ports. */
    static TestCluster startCluster(Path directory) {
        TestCluster.waitFor("port " + FIRST_PORT + " to be free").until(() -> {
            new ServerSocket(FIRST_PORT, 1, InetAddress.getLoopbackAddress()).close();
            return true;
        });
        return TestCluster.start(
                directory, LocalClusterSpec.builder().regionCount(1).firstPort(FIRST_PORT));
    }

    static List<Write> listLoadWrites() {
        return IntStream.range(0, UNPADDED_COUNT + PADDED_COUNT)
                .mapToObj(id -> new Write("index", id, id))
                .toList();
    }

    /** The rebuild puts their result into Lucene segments. */
    static List<Write> listWritesBeforeRebuild() {
        List<Write> writes = new ArrayList<>();

        IntStream.range(UNPADDED_COUNT + 1, UNPADDED_COUNT + PADDED_COUNT)
                .forEach(id -> writes.add(new Write("delete", id, 0)));
        writes.add(new Write("delete", Integer.parseInt(DELETED_ID), 0));
        writes.add(new Write("update", 2, 1_002));
        return writes;
    }

    /** The commits hold them as deletions and buffered records, and the store compresses them with its dictionary. */
    static List<Write> listWritesBeforeBackup() {
        return List.of(
                new Write("delete", 3, 0),
                new Write("update", 4, 1_004),
                new Write("index", 5, 1_005),
                new Write("update", 5, 2_005));
    }

    /** They are only in the Raft log and the channel's segments, from which a restart replays them. */
    static List<Write> listWritesAfterBackup() {
        return List.of(new Write("delete", 6, 0), new Write("update", 7, 1_007), new Write("index", 8, 1_008));
    }

    /** Returns the live documents by id, of the cluster or of its backup. */
    static Map<String, Document> computeDocuments(boolean ofBackup) {
        Map<String, Document> documents = new TreeMap<>();
        Stream.of(listLoadWrites(), listWritesBeforeRebuild(), listWritesBeforeBackup(), listWritesAfterBackup())
                .limit(ofBackup ? 3 : 4)
                .flatMap(List::stream)
                .forEach(write -> documents.compute(
                        Integer.toString(write.id()),
                        (_, previous) -> write.action().equals("delete")
                                ? null
                                : new Document(
                                        previous == null ? 1 : previous.version() + 1,
                                        createSource(write.id(), write.price()))));
        return documents;
    }

    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    /** Copies {@code files}, which are in {@code source}. Either directory may be in an archive. */
    static void copyFiles(List<Path> files, Path source, Path target) throws IOException {
        for (Path file : files) {
            Path copy = target.resolve(source.relativize(file).toString());
            Files.createDirectories(copy.resolve("..").normalize());
            Files.copy(file, copy);
        }
    }

    private static String createSource(int id, int price) {
        return """
                {"title":"oak tables %1$d","brand":"brand-%2$d","price":%3$d,"rating":%1$d.5,"sold":%4$b,\
                "created":1700000000%1$03d,"location":{"lat":%2$d,"lon":10},"padding":"%5$s"}""".formatted(id, id % 4, price, id % 2 == 0, id < UNPADDED_COUNT ? "" : PADDING);
    }

    /** Only the product 3 has a variant of size M that costs under 30. */
    static String createProductSource(int id, int viewCount) {
        return """
                {"views":%d,"embedding":[%d.5,1.0],"variants":[{"size":"M","price":%d},{"size":"L","price":10}]}""".formatted(viewCount, id, id == 3 ? 20 : 40);
    }
}
