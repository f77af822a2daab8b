package dev.tidemark.home.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.home.TestTopology;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.AttributeState;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ShadowLeaderTest {
    private static final byte[] SOURCE = ("{\"text\":\"" + "x".repeat(300) + "\",\"price\":10}").getBytes(UTF_8);

    private final Catalog empty =
            Catalog.create(1, History.EMPTY.appendEpoch(5, 1), TestTopology.TOPOLOGY, List.of(), Settings.DEFAULTS);
    private final Catalog catalog = new CatalogEditor(empty, 3, Map.of())
            .createIndex("items", Layouts.parseLayout(Json.MAPPER.createObjectNode(), null, Settings.DEFAULTS));
    private final AppliedState applied = new AppliedState(new LogPosition(4, 9), 10, new Tick(4, 1, 3), catalog);

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void repeatsEachKindOfWriteAgainstAStoreThatIsAhead() {
        var patch = new AttributePatch(List.of(new AttributeValue("price", 1, "10".getBytes(UTF_8))));
        Batch batch = Batch.encodeRecords(List.of(
                new DocumentRecord.Put(5, 3, "new", 1, SOURCE),
                new DocumentRecord.Update(6, 3, "incremented", 2, ExternalVersion.NONE, 2, patch),
                new DocumentRecord.Update(7, 3, "updated", 2, ExternalVersion.NONE, 2, patch),
                new DocumentRecord.Delete(8, 3, "deleted", 2),
                new DocumentRecord.Update(9, 3, "replaced", 2, ExternalVersion.NONE, 2, patch),
                new DocumentRecord.Put(10, 3, "replaced", 3, SOURCE)));
        LogEntry entry = new LogEntry(5, 3, batch, Map.of(), List.of());

        try (ShadowLeader shadow = new ShadowLeader(new AdvancedStore())) {
            assertThat(shadow.offerEntry(applied, entry).join())
                    .extracting(WriteResult::outcome)
                    .containsExactly(
                            WriteResult.Outcome.CREATED,
                            WriteResult.Outcome.UPDATED,
                            WriteResult.Outcome.UPDATED,
                            WriteResult.Outcome.DELETED,
                            WriteResult.Outcome.UPDATED,
                            WriteResult.Outcome.FAILED);
        }
    }

    @Test
    void skipsALargeDocument() {
        byte[] largeSource = ("{\"text\":\"" + "x".repeat(100_000) + "\"}").getBytes(UTF_8);
        Batch batch = Batch.encodeRecords(List.of(
                new DocumentRecord.Put(9, 3, "large", 1, largeSource),
                new DocumentRecord.Put(10, 3, "new", 1, SOURCE)));

        try (ShadowLeader shadow = new ShadowLeader(new AdvancedStore())) {
            assertThat(shadow.offerEntry(applied, new LogEntry(5, 3, batch, Map.of(), List.of()))
                            .join())
                    .extracting(WriteResult::outcome)
                    .containsExactly(WriteResult.Outcome.CREATED);
        }
    }

    @Test
    void privateLeaderRetainsNoProposedRecord() {
        try (ThreadEventLoop loop = new ThreadEventLoop("private-leader")) {
            LeaderTerm term = LeaderWarmUp.createPrivateTerm(loop);
            var write = new WriteOperation(WriteOperation.Type.INDEX, "items", "new", SOURCE, null);
            WriteResponse response = CompletableFuture.supplyAsync(
                            () -> new Leader(
                                    term, applied, new AdvancedStore(), new CommitTimeline(loop.getNanoTime())),
                            loop)
                    .thenComposeAsync(
                            leader -> LeaderWarmUp.executeRequest(leader, new WriteRequest(List.of(write))), loop)
                    .join();

            assertThat(response.results())
                    .extracting(WriteResult::outcome)
                    .containsExactly(WriteResult.Outcome.CREATED);
            assertThat(CompletableFuture.supplyAsync(term.proposedRecords()::isEmpty, loop)
                            .join())
                    .isTrue();
        }
    }

    private static final class AdvancedStore implements DocumentReader {
        @Override
        public long getReadableSeqNo() {
            return 1000;
        }

        @Override
        public DocumentState readDocument(DocumentKey key, boolean withSource) {
            if (key.id().equals("replaced")) {
                // The real leader replaces this document between the two lookups.
                var patch = new AttributePatch(List.of(new AttributeValue("price", 1, "9".getBytes(UTF_8))));
                return withSource
                        ? new DocumentState(
                                DocumentState.Kind.LIVE,
                                1000,
                                9,
                                ExternalVersion.NONE,
                                "{}".getBytes(UTF_8),
                                AttributeState.ofPut(1000))
                        : new DocumentState(
                                DocumentState.Kind.LIVE,
                                900,
                                8,
                                ExternalVersion.NONE,
                                null,
                                new AttributeState(2, patch));
            }
            return key.id().equals("new")
                    ? DocumentState.ABSENT
                    : new DocumentState(DocumentState.Kind.LIVE, 1000, 9, ExternalVersion.NONE, SOURCE, null);
        }
    }
}
