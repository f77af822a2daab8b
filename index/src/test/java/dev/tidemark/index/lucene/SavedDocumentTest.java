package dev.tidemark.index.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.mapping.StepLimitException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A saved document is indexed alike on every replica, whichever release indexed it first. */
class SavedDocumentTest {
    private static final ShardId SHARD = new ShardId(1, 1, 0);
    private static final String MAPPINGS = "{'properties': {'status': {'type': 'keyword'}, 'title': {'type': 'text'}}}";
    private static final Term BANNED = new Term("status", "banned");
    private static final Term COAT = new Term("title", "coat");

    /** Its character filters make each {@code z} 100 times as long. */
    private static final Layout EXPANDING_LAYOUT = createLayout(
            "{'analysis': {'char_filter': {'m': {'type': 'mapping', 'mappings': ['z => " + "z".repeat(10) + "']}},"
                    + "'analyzer': {'default': {'tokenizer': 'standard', 'char_filter': ['m', 'm']}}}}",
            MAPPINGS,
            1);

    private static final Layout BACKTRACKING_LAYOUT = createLayout(
            "{'analysis': {'filter': {'p': {'type': 'pattern_replace', 'pattern': '" + "(|)".repeat(21) + "\\\\z\\\\A"
                    + "x".repeat(900) + "'}}," + "'analyzer': {'default': {'tokenizer': 'standard', 'filter': 'p'}}}}",
            MAPPINGS,
            2);

    @TempDir
    private Path path;

    @Test
    void indexesADocumentAboveTheStepLimit() throws IOException {
        writeEarlierCommit(BACKTRACKING_LAYOUT, "coat");

        assertThat(listMatchingTerms(BACKTRACKING_LAYOUT)).containsExactly(BANNED, COAT);
    }

    @Test
    void stepLimitFailsTheWriterOfARevocableRebuild() throws IOException {
        try (ShardStorage storage = openStorage("a", BACKTRACKING_LAYOUT)) {
            storage.loadCommits();
            ShardWriter writer = storage.openWriter(null);
            writer.setLimitsSteps(true);

            assertThatThrownBy(() -> writer.applyRecord(createPut("coat"), ShardWriter.Mode.BACKFILL))
                    .isInstanceOf(StepLimitException.class)
                    .hasMessageContaining("document [id]");
        }
    }

    @Test
    void reindexesADocumentThatAnEarlierReleaseStoredUnindexed() throws IOException {
        writeUnindexedDocument();

        assertThat(listMatchingTerms(EXPANDING_LAYOUT)).containsExactly(BANNED, COAT);
    }

    @Test
    void reindexesTheCommitOfAPeerWithAnEarlierRelease() throws IOException {
        Commit original = writeUnindexedDocument();
        try (ShardStorage peer = openStorage("a", EXPANDING_LAYOUT);
                ShardStorage storage = openStorage("b", EXPANDING_LAYOUT)) {
            storage.loadCommits();
            long importId = storage.beginImport();
            for (ShardStorage.CommitFile file : peer.listFiles(original.id())) {
                storage.importFile(
                        importId, file.name(), 0, peer.readFile(original.id(), file.name(), 0, (int) file.length()));
            }

            assertThat(countMatches(storage, storage.finishImport(importId, original.state()), BANNED))
                    .isOne();
        }
    }

    @Test
    void omitsOnlyTheOversizedFieldAlsoWhereAnEarlierReleaseIndexedIt() throws IOException {
        writeEarlierCommit(createLayout("{}", MAPPINGS, 1), "coat " + "z".repeat(170_000));

        assertThat(listMatchingTerms(EXPANDING_LAYOUT)).containsExactly(BANNED);
    }

    private Commit writeUnindexedDocument() throws IOException {
        Commit commit = writeEarlierCommit(createLayout(EXPANDING_LAYOUT.settingsJson(), MAPPINGS, 2), "coat zzzzz");
        assertThat(commit.state().unindexedDocumentError()).contains("16 times as long");
        return commit;
    }

    /** Flushes one document into a commit without user data, as the earlier releases wrote it. */
    private Commit writeEarlierCommit(Layout layout, String title) throws IOException {
        try (ShardStorage storage = openStorage("a", layout)) {
            storage.loadCommits();
            ShardWriter writer = storage.openWriter(null);
            writer.applyRecord(createPut(title), ShardWriter.Mode.BACKFILL);
            ShardState state = new ShardState(Tick.ZERO, History.EMPTY, 0, null, writer.getUnindexedDocumentError());
            try (Snapshot snapshot = writer.openSnapshot()) {
                Commit commit = storage.writeCommit(snapshot, state, null);
                try (Directory directory =
                        FSDirectory.open(path.resolve("a", SHARD.toString(), "commit-" + commit.id()))) {
                    SegmentInfos segments = SegmentInfos.readLatestCommit(directory);
                    segments.setUserData(Map.of(), false);
                    segments.commit(directory);
                }
                return commit;
            }
        }
    }

    private List<Term> listMatchingTerms(Layout layout) throws IOException {
        try (ShardStorage storage = openStorage("a", layout)) {
            List<Commit> commits = storage.loadCommits();
            assertThat(commits).hasSize(1);
            List<Term> terms = new ArrayList<>();
            for (Term term : List.of(BANNED, COAT)) {
                terms.addAll(Collections.nCopies(countMatches(storage, commits.getFirst(), term), term));
            }
            return terms;
        }
    }

    private static int countMatches(ShardStorage storage, Commit commit, Term term) throws IOException {
        int matchCount = 0;
        try (Snapshot snapshot = storage.openSnapshot(commit)) {
            for (LeafReader leaf : ((LuceneSnapshot) snapshot).getLeaves()) {
                matchCount += new IndexSearcher(leaf).count(new TermQuery(term));
            }
        }
        return matchCount;
    }

    private ShardStorage openStorage(String node, Layout layout) {
        return new LuceneNodeStorage(path.resolve(node), IndexMetrics.registerMeters(new SimpleMeterRegistry()))
                .openShard(SHARD, layout, _ -> {});
    }

    private static DocumentRecord.Put createPut(String title) {
        return new DocumentRecord.Put(
                1, 1, "id", 1, ("{\"status\": \"banned\", \"title\": \"" + title + "\"}").getBytes(UTF_8));
    }

    private static Layout createLayout(String settings, String mappings, int indexingVersion) {
        return new Layout(1, 0, false, settings.replace('\'', '"'), mappings.replace('\'', '"'), indexingVersion);
    }
}
