package dev.tidemark.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.mapping.Layouts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A shard with one disk segment. A document's id, initial price and initial views equal its doc id. */
final class UpdatedSegment implements AutoCloseable {
    static final int DOC_COUNT = 6400;

    private final ShardStorage storage;
    private final ShardWriter writer;
    private final List<LuceneSnapshot> snapshots = new ArrayList<>();
    private long seqNo;

    UpdatedSegment(Path directory) throws IOException {
        Layout layout = Layouts.parseLayout(Json.MAPPER.readTree("""
                {"mappings": {"properties": {"price": {"type": "long"}, "views": {"type": "long"}}}}"""), null, Settings.DEFAULTS);
        storage = new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()))
                .openShard(new ShardId(1, 1, 0), layout, _ -> {});
        storage.loadCommits();
        writer = storage.openWriter(null);
        for (int docId = 0; docId < DOC_COUNT; docId++) {
            writer.applyRecord(
                    new DocumentRecord.Put(++seqNo, 1, "" + docId, 1, renderSource(docId, docId)),
                    ShardWriter.Mode.BACKFILL);
        }
    }

    static byte[] renderSource(long price, long views) {
        return "{\"price\": %d, \"views\": %d}".formatted(price, views).getBytes(UTF_8);
    }

    /** Returns the update's {@code seq_no}, which is also its version. */
    long updateDocument(int docId, long price, long views) throws IOException {
        AttributePatch patch = new AttributePatch(List.of(
                new AttributeValue("price", 0, Long.toString(price).getBytes(UTF_8)),
                new AttributeValue("views", 1, Long.toString(views).getBytes(UTF_8))));
        seqNo++;
        writer.applyRecord(
                new DocumentRecord.Update(seqNo, 1, "" + docId, seqNo, ExternalVersion.NONE, docId + 1L, patch),
                ShardWriter.Mode.LIVE);
        return seqNo;
    }

    void deleteDocument(int docId) throws IOException {
        seqNo++;
        writer.applyRecord(new DocumentRecord.Delete(seqNo, 1, "" + docId, seqNo), ShardWriter.Mode.LIVE);
    }

    /** Ends a tick. The result stays readable until {@link #close}. */
    SegmentState openState() throws IOException {
        snapshots.add((LuceneSnapshot) writer.openSnapshot());
        return SegmentState.resolveState(
                snapshots.getLast().getSearcher().getLeafContexts().getFirst().reader());
    }

    @Override
    public void close() {
        snapshots.forEach(LuceneSnapshot::close);
        writer.close();
        storage.close();
    }
}
