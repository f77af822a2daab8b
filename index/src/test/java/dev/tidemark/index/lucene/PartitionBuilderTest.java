package dev.tidemark.index.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.build.BuildEstimate;
import dev.tidemark.index.build.BuildListener;
import dev.tidemark.index.build.BuildRequest;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.mapping.Layouts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the results contain is the subject of {@code BuildEquivalenceTest}. */
class PartitionBuilderTest {
    private static final int DOCUMENT_COUNT = 3000;
    private static final String TITLE = "'title': {'type': 'text'}";
    private static final String BODY = "'body': {'type': 'text'}";
    private static final Layout LAYOUT = createLayout(TITLE, BODY);
    private static final Layout STEMMING_LAYOUT =
            createLayout(TITLE, "'body': {'type': 'text', 'analyzer': 'english'}");

    private final List<ShardStorage> storages = new ArrayList<>();
    private final List<LuceneSnapshot> snapshots = new ArrayList<>();

    @TempDir
    Path path;

    private LuceneNodeStorage node;
    private PartitionBuilder builder;
    private LuceneSnapshot source;
    private Path target;

    @BeforeEach
    void loadSource() throws IOException {
        node = new LuceneNodeStorage(path, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        node.listShards();
        builder = new PartitionBuilder(node, new ShardId(1, 2, 0), 256 << 10);
        target = Files.createDirectory(path.resolve("target"));
        Random random = new Random(1);
        try (ShardWriter writer = openStorage(LAYOUT).openWriter(null)) {
            for (int seqNo = 1; seqNo <= DOCUMENT_COUNT; seqNo++) {
                // One frequency exceeds every buffer of postings.
                String body =
                        random.ints(30, 0, 500).mapToObj(word -> " w" + word).collect(Collectors.joining())
                                + " red".repeat(seqNo == 1000 ? 5000 : seqNo % 3);
                String json = "{'title': 'red chairs', 'body': '%s', 'price': %d}".formatted(body, seqNo);
                writer.applyRecord(
                        new DocumentRecord.Put(
                                seqNo,
                                1,
                                "id" + seqNo,
                                1,
                                json.replace('\'', '"').getBytes(UTF_8)),
                        ShardWriter.Mode.BACKFILL);
            }
            source = (LuceneSnapshot) writer.openSnapshot();
            snapshots.add(source);
        }
    }

    @AfterEach
    void closeStorages() {
        snapshots.forEach(LuceneSnapshot::close);
        storages.forEach(ShardStorage::close);
    }

    @Test
    void longListsOfSeveralRunsEqualThoseOfTheSource() throws IOException {
        BuildRequest request = new BuildRequest(LAYOUT, LAYOUT, HashRange.ALL, true, true, 3);

        LuceneSnapshot result =
                importCommit(LAYOUT, commit -> builder.buildPartition(source, request, commit, _ -> {}));

        assertThat(listOccurrences(result, "body")).isEqualTo(listOccurrences(source, "body"));
    }

    @Test
    void copiesPostingsWithoutAnalysisIfOnlyTheRangeChanges() throws IOException {
        // An analysis would stem the titles.
        Layout layout = createLayout("'title': {'type': 'text', 'analyzer': 'english'}", BODY);
        BuildRequest request = new BuildRequest(layout, layout, HashRange.ofShard(0, 2), false, true, 1);

        LuceneSnapshot result =
                importCommit(layout, commit -> builder.buildPartition(source, request, commit, _ -> {}));

        assertThat(result.getSearcher().count(new PhraseQuery("title", "red", "chairs")))
                .isEqualTo(result.getDocumentCount())
                .isBetween(1400, 1600);
    }

    @Test
    void linksTheFilesOfTheOtherFieldsThroughSeveralChanges() throws IOException {
        Layout withoutBody = createLayout(TITLE);
        LuceneSnapshot first = linkShard(source, LAYOUT, withoutBody);
        Layout withRawTitle = createLayout("'title': {'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}", BODY);
        LuceneSnapshot second = linkShard(first, withoutBody, withRawTitle);

        assertThat(first.getSearcher().getIndexReader().getDocCount("body")).isZero();
        assertThat(second.getSearcher().getIndexReader().docFreq(new Term("title.raw", "red chairs")))
                .isEqualTo(DOCUMENT_COUNT);
        for (String fieldName : List.of("title", "body")) {
            assertThat(listOccurrences(second, fieldName)).isEqualTo(listOccurrences(source, fieldName));
        }
        Path commit = node.getShardPath(new ShardId(1, 3, 0)).resolve("commit-1");
        for (String ending : List.of("_TidemarkSource2_0.src", "_TidemarkMapped1_0.mpl", "_Lucene90_0.dvd", ".kdd")) {
            assertThat(Files.getAttribute(commit.resolve("_0" + ending), "unix:nlink"))
                    .as(ending)
                    .isEqualTo(3);
        }
    }

    @Test
    void reportsProgressAndNeedsAboutTheEstimatedSpace() throws IOException {
        BuildRequest request = new BuildRequest(LAYOUT, STEMMING_LAYOUT, HashRange.ofShard(1, 2), false, true, 1);
        BuildEstimate estimate = builder.estimateBuild(source, request);
        List<Double> fractions = new CopyOnWriteArrayList<>();

        long documentCount =
                builder.buildPartition(source, request, target, fractions::add).documentCount();

        assertThat(fractions).isSorted().hasSizeGreaterThan(50);
        assertThat(fractions.getLast()).isBetween(0.5, 1.0);
        assertThat(documentCount).isBetween(estimate.documentCount() - 100, estimate.documentCount() + 100);
        assertThat(Stream.of(target.toFile().listFiles())
                        .mapToLong(File::length)
                        .sum())
                .isBetween(estimate.resultBytes() / 2, estimate.resultBytes());
    }

    @Test
    void anExceptionOfTheListenerCancelsEveryThreadInAnyPhase() throws IOException {
        BuildRequest request = new BuildRequest(LAYOUT, STEMMING_LAYOUT, HashRange.ALL, false, true, 3);
        AtomicInteger totalCount = new AtomicInteger();
        builder.buildPartition(source, request, target, _ -> totalCount.incrementAndGet());
        for (int lastCount = 1; lastCount < totalCount.get(); lastCount += totalCount.get() / 7) {
            IOUtils.rm(target);
            Files.createDirectory(target);
            AtomicInteger remainingCount = new AtomicInteger(lastCount);
            BuildListener listener = _ -> {
                if (remainingCount.decrementAndGet() == 0) {
                    throw new IOException("cancelled");
                }
            };

            assertThatThrownBy(() -> builder.buildPartition(source, request, target, listener))
                    .hasMessage("cancelled");

            assertThat(target).isDirectoryNotContaining("regex:.*/(runs-|segments_).*");
        }
    }

    @Test
    void reportsTheFirstUnindexedDocumentBeforeItWritesTheSegment() {
        Layout layout = createLayout("'title': {'type': 'long'}", BODY);
        BuildListener listener = new BuildListener() {
            @Override
            public void reportProgress(double doneFraction) {}

            @Override
            public void reportUnindexedDocument(String error) throws IOException {
                throw new IOException(error);
            }
        };

        assertThatThrownBy(() -> builder.buildPartition(
                        source, new BuildRequest(LAYOUT, layout, HashRange.ALL, false, true, 1), target, listener))
                .hasMessageStartingWith("document [id1] cannot be indexed: failed to parse field [title]");
        assertThat(target).isEmptyDirectory();
    }

    private LuceneSnapshot linkShard(LuceneSnapshot snapshot, Layout oldLayout, Layout newLayout) throws IOException {
        BuildRequest request = new BuildRequest(oldLayout, newLayout, HashRange.ALL, false, true, 2);
        return importCommit(newLayout, commit -> builder.linkShard(snapshot, request, commit, _ -> {}));
    }

    /** Returns the documents of a further generation, whose commit {@code build} writes. */
    private LuceneSnapshot importCommit(Layout layout, IOConsumer<Path> build) throws IOException {
        ShardStorage storage = openStorage(layout);
        long commitId = storage.beginImport();
        build.accept(node.getShardPath(new ShardId(1, storages.size(), 0)).resolve("commit-" + commitId));
        ShardState state = new ShardState(new Tick(DOCUMENT_COUNT, 1, 1), History.EMPTY, 0, null, null);
        snapshots.add((LuceneSnapshot) storage.openSnapshot(storage.finishImport(commitId, state)));
        return snapshots.getLast();
    }

    private ShardStorage openStorage(Layout layout) throws IOException {
        storages.add(node.openShard(new ShardId(1, storages.size() + 1, 0), layout, _ -> {}));
        storages.getLast().loadCommits();
        return storages.getLast();
    }

    /** Both the source and the results have one segment, in the order of the writes. */
    private static List<String> listOccurrences(LuceneSnapshot snapshot, String fieldName) throws IOException {
        assertThat(snapshot.getLeaves()).hasSize(1);
        LeafReader segment = snapshot.getLeaves().getFirst();
        List<String> occurrences = new ArrayList<>();
        for (TermsEnum terms = segment.terms(fieldName).iterator(); terms.next() != null; ) {
            PostingsEnum postings = terms.postings(null, PostingsEnum.POSITIONS);
            while (postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
                for (int index = 0; index < postings.freq(); index++) {
                    occurrences.add(
                            terms.term().utf8ToString() + " " + postings.docID() + " " + postings.nextPosition());
                }
            }
        }
        return occurrences;
    }

    private static Layout createLayout(String... fields) {
        String definition =
                "{'settings': {'number_of_shards': 1}, 'mappings': {'properties': {%s, 'price': {'type': 'long'}}}}"
                        .formatted(String.join(", ", fields));
        return Layouts.parseLayout(Json.MAPPER.readTree(definition.replace('\'', '"')), null, Settings.DEFAULTS);
    }
}
