package dev.tidemark.index.search;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.Schema;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.ByteBuffersDirectory;
import tools.jackson.databind.node.ObjectNode;

/** A random mapping with the fields of {@link RandomSearches}, random writes to it, and the documents that they leave. */
final class RandomListings {
    static final List<String> PACKED_FIELD_NAMES =
            List.of("brand", "tags", "seller", "price", "sizes", "created", "location", "views", "sold", "_seq_no");

    final Layout layout;
    private final Random random;
    private final RandomSearches values;
    private final Map<String, Listing> listingsById = new LinkedHashMap<>();

    /** The share of the documents that lack each optional field. */
    private final double missingRatio;

    private long seqNo;
    private Supplier<String> descriptionSuffixes = () -> "";
    private boolean hasVariedArrays;

    /** {@code patch} has the changes since the content position of {@code put}. */
    private record Listing(Put put, AttributePatch patch) {}

    /** Consecutive values of {@code variant} have different index sorts. */
    RandomListings(Random random, int variant) {
        this.random = random;
        values = new RandomSearches(random);
        missingRatio = variant % 3 == 1 ? 0 : 0.05;
        String indexSort = List.of(
                        "'sort.field': 'created', 'sort.order': 'desc'",
                        "",
                        "'sort.field': 'price'",
                        "'sort.field': ['brand', 'created']")
                .get(variant % 4);
        String definition = """
                {'settings': {%s%s'analysis': {
                    'filter': {'synonyms': {'type': 'synonym', 'synonyms': ['ww1, wwww3, w7', 'www2, absent']}},
                    'analyzer': {'synonyms': {'tokenizer': 'standard', 'filter': ['synonyms']}}}},
                 'mappings': {'properties': {'title': {'type': 'text'}, 'description': {'type': 'text'},
                    'brand': {'type': 'keyword'}, 'tags': {'type': 'keyword'}, 'seller': {'type': 'keyword'},
                    'price': {'type': '%s', 'index': %s}, 'sizes': {'type': 'long'}, 'created': {'type': 'date'},
                    'location': {'type': 'geo_point', 'index': %s}, 'views': {'type': 'long'}, 'sold': {'type': 'boolean'}}}}""".formatted(
                        indexSort,
                        indexSort.isEmpty() ? "" : ", ",
                        values.pickElement(List.of("double", "float", "integer")),
                        random.nextInt(4) > 0,
                        random.nextInt(4) > 0);
        layout = Layouts.parseLayout(
                Json.MAPPER.readTree(definition
                        .replace("'settings': {", "'settings': {'number_of_shards': 1, ")
                        .replace('\'', '"')),
                null,
                Settings.DEFAULTS);
    }

    /** Gives later documents 0 to 4 sizes, 0 to 5 of 150 tags, and mostly unique sellers. A single size is a scalar, which updates change. */
    void enableVariedArrays() {
        hasVariedArrays = true;
    }

    /** Appends a result of {@code supplier} to the description of each later document. */
    void extendDescriptions(Supplier<String> supplier) {
        descriptionSuffixes = supplier;
    }

    long getSeqNo() {
        return seqNo;
    }

    /** Returns records for ids below {@code idCount}. Their documents have arrays only {@code withArrays}. */
    List<DocumentRecord> createWrites(int writeCount, int idCount, boolean withArrays) {
        return Stream.generate(() -> createWrite(
                        "id" + (random.nextInt(8) == 0 ? values.pickSkewed(idCount) : random.nextInt(idCount)),
                        withArrays))
                .limit(writeCount)
                .toList();
    }

    /** Returns one write for each of the first {@code writeCount} live documents. */
    List<DocumentRecord> createChanges(int writeCount) {
        return listingsById.keySet().stream().limit(writeCount).toList().stream()
                .map(id -> createWrite(id, true))
                .toList();
    }

    private DocumentRecord createWrite(String id, boolean withArrays) {
        Listing current = listingsById.get(id);
        int percent = random.nextInt(100);
        seqNo++;
        if (current != null && percent < 20) {
            listingsById.remove(id);
            return new DocumentRecord.Delete(seqNo, 1, id, current.put().version() + 1);
        }
        if (current != null && percent < 80) {
            return createUpdate(current);
        }
        Put put = new Put(
                seqNo,
                1,
                id,
                current == null ? 1 : current.put().version() + 1,
                Json.MAPPER.writeValueAsBytes(createSource(withArrays)));
        listingsById.put(id, new Listing(put, AttributePatch.EMPTY));
        return put;
    }

    private DocumentRecord createUpdate(Listing current) {
        ObjectNode source = (ObjectNode) Json.MAPPER.readTree(current.put().source());
        boolean outgrows = random.nextInt(40) == 0;
        if (source.path("sizes").isNumber()) {
            source.put("sizes", outgrows ? random.nextInt(-5, 6) * 1000 : random.nextInt(-12, 12));
        } else if (source.has("price") && random.nextBoolean()) {
            source.put("price", outgrows ? random.nextInt(-5, 6) * 1e8 : createPrice());
        } else if (source.has("views")) {
            source.put(
                    "views",
                    outgrows ? values.pickElement(RandomFilteredSearches.EXTREME_VIEWS) : values.pickSkewed(3000));
        }
        Put previous = current.put();
        byte[] bytes = Json.MAPPER.writeValueAsBytes(source);
        AttributePatch patch = current.patch()
                .mergePatch(Objects.requireNonNull(AttributePatch.derivePatch(previous.source(), bytes)));
        long version = previous.version() + 1;
        ExternalVersion externalVersion = ExternalVersion.ofLastWrite(version);
        listingsById.put(
                previous.id(),
                new Listing(
                        new Put(seqNo, 1, previous.id(), version, externalVersion, previous.contentSeqNo(), bytes),
                        patch));
        return new DocumentRecord.Update(
                seqNo, 1, previous.id(), version, externalVersion, previous.contentSeqNo(), patch);
    }

    private double createPrice() {
        return random.nextInt(10) == 0 ? 5 : random.nextInt(-4, 400) / 4.0;
    }

    private ObjectNode createSource(boolean withArrays) {
        int created = 10_000 + random.nextInt(2000);
        double price = createPrice();
        ObjectNode source = Json.MAPPER
                .createObjectNode()
                .put("title", values.createWords(1 + random.nextInt(8)))
                .put("description", values.createWords(1 + random.nextInt(12)) + descriptionSuffixes.get())
                // One brand correlates with the price.
                .put("brand", "b" + (price > 90 ? 40 : values.pickSkewed(40)))
                .put("seller", "s" + (created / 40 + values.pickSkewed(300)) % 300)
                .put("price", price)
                .put("created", created)
                .put("location", random.nextInt(200) == 0 ? "0,0" : values.createPoint())
                .put("views", values.pickSkewed(1000))
                .put("sold", random.nextInt(10) == 0);
        for (int value = 0; value < (withArrays ? 2 : 1); value++) {
            source.withArrayProperty("tags").add("t" + values.pickSkewed(9));
            source.withArrayProperty("sizes").add(random.nextInt(20) - 10);
        }
        if (hasVariedArrays) {
            source.put("seller", "s" + random.nextInt(100_000)).remove(List.of("tags", "sizes"));
            if (random.nextInt(20) == 0) {
                source.remove("seller");
            }
            random.ints(random.nextInt(6), 0, 150)
                    .forEach(tag -> source.withArrayProperty("tags").add("t" + tag));
            random.ints(random.nextInt(5), -10, 10)
                    .forEach(size -> source.withArrayProperty("sizes").add(size));
            if (source.path("sizes").size() == 1) {
                source.set("sizes", source.at("/sizes/0"));
            }
        }
        Stream.of("description", "brand", "price", "location", "views", "sold")
                .filter(_ -> random.nextDouble() < missingRatio)
                .forEach(source::remove);
        return source;
    }

    /** Indexes the current documents anew, in one unsorted segment with Lucene's codec. */
    ShardView openReferenceView() throws IOException {
        Schema schema = Schema.of(layout);
        try (IndexWriter writer = new IndexWriter(
                new ByteBuffersDirectory(), new IndexWriterConfig(schema.getAnalyzer()).setRAMBufferSizeMB(256))) {
            for (Listing listing : listingsById.values()) {
                Put put = listing.put();
                writer.addDocument(
                        schema.createDocument(new Put(put.contentSeqNo(), 1, put.id(), put.version(), put.source())));
            }
            return new RandomShards.View(ReplicaFixture.SHARD, layout, new IndexSearcher(DirectoryReader.open(writer)));
        }
    }
}
