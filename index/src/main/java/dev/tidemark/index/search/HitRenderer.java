package dev.tidemark.index.search;

import dev.tidemark.core.mapping.StoredDocuments;
import dev.tidemark.index.lucene.BlockChecksums;
import dev.tidemark.index.search.sort.HitOrder;
import dev.tidemark.index.search.sort.TopHitsCollector.Candidate;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Fetches hits, and renders them as elements of a response's {@code hits} array. Not thread-safe. */
final class HitRenderer implements AutoCloseable {
    private final String indexName;
    private final SearchDefinition.HitFields fields;
    private final HitOrder order;
    private final List<Segment> segments;
    private final @Nullable StoredDocuments[] documents;
    private final JsonOutput output = new JsonOutput();

    HitRenderer(String indexName, SearchDefinition.HitFields fields, HitOrder order, List<Segment> segments) {
        this.indexName = indexName;
        this.fields = fields;
        this.order = order;
        this.segments = segments;
        documents = new StoredDocuments[segments.size()];
    }

    byte[] renderHit(Candidate hit, SearchDeadline deadline) {
        long seqNo = order.getSeqNo(hit.values());
        StoredDocuments.Content content = ShardReadException.readShard(
                segments.get(hit.segmentIndex()).view().getShard(), () -> readContent(hit, seqNo));
        return output.writeNextObject(_ -> {
            JsonGenerator generator = output.getGenerator();
            generator.writeStringProperty("_index", indexName);
            if (fields.id()) {
                generator.writeStringProperty("_id", content.id());
            }
            if (fields.version()) {
                generator.writeNumberProperty("_version", content.version());
            }
            if (fields.seqNo()) {
                generator.writeNumberProperty("_seq_no", seqNo).writeNumberProperty("_primary_term", 1);
            }
            if (Float.isNaN(hit.score())) {
                generator.writeNullProperty("_score");
            } else {
                generator.writeNumberProperty("_score", hit.score());
            }
            fields.source().writeSource(content.source(), fields.schema(), output);
            if (fields.details() != null) {
                fields.details().writeDetails(content, generator, deadline::throwIfExpired);
            }
            order.writeSortValues(hit.values(), generator);
        });
    }

    /**
     * The content's own checksum includes the verified {@code seqNo}, so it covers the content's address as well, and
     * the block checksums would add nothing. After a failure, they identify the file.
     */
    private StoredDocuments.Content readContent(Candidate hit, long seqNo) throws IOException {
        Segment segment = segments.get(hit.segmentIndex());
        StoredDocuments known = documents[hit.segmentIndex()];
        StoredDocuments reader =
                known == null ? new StoredDocuments(segment.data().getReader()) : known;
        documents[hit.segmentIndex()] = reader;
        try {
            return BlockChecksums.readUnverified(() -> reader.readContent(hit.docId(), seqNo));
        } catch (IOException | RuntimeException _) {
            return new StoredDocuments(segment.data().getReader()).readContent(hit.docId(), seqNo);
        }
    }

    @Override
    public void close() {
        output.close();
    }
}
