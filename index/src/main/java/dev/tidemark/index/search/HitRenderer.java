package dev.tidemark.index.search;

import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.index.lucene.BlockChecksums;
import dev.tidemark.index.search.sort.HitOrder;
import dev.tidemark.index.search.sort.TopHitsCollector.Candidate;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.query.JsonOutput;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.SourceFilter;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Fetches hits, and renders them as elements of a response's {@code hits} array. Not thread-safe. */
final class HitRenderer implements AutoCloseable {
    /** The values of a segment keep buffers of up to nine times their longest source, and the segment keeps the values. */
    private static final int MAX_REUSED_SOURCE_BYTES = 8 << 10;

    private final String indexName;
    private final SearchDefinition.HitFields fields;
    private final SourceFilter sourceFilter;
    private final HitOrder order;
    private final List<Segment> segments;
    private final @Nullable BinaryDocValues[] sources;
    private final Runnable deadlineCheck;
    private final JsonOutput output;

    HitRenderer(
            ShardSearchRequest request,
            SearchDefinition.HitFields fields,
            HitOrder order,
            List<Segment> segments,
            SearchDeadline deadline,
            FetchBudget budget) {
        deadlineCheck = deadline::throwIfExpired;
        output = new JsonOutput(byteCount -> {
            budget.addBytes(byteCount);
            deadline.throwIfExpired();
        });
        indexName = request.indexName();
        sourceFilter = fields.source().withPendingMappingFilter(request.pendingMappingFilter());
        this.fields = fields;
        this.order = order;
        this.segments = segments;
        sources = new BinaryDocValues[segments.size()];
    }

    byte[] renderHit(Candidate hit) {
        long contentSeqNo = order.getContentSeqNo(hit.values());
        StoredDocuments.Content content = ShardReadException.readShard(
                segments.get(hit.segmentIndex()).view().getShard(), () -> readContent(hit, contentSeqNo));
        return output.writeNextObject(_ -> {
            JsonGenerator generator = output.getGenerator();
            generator.writeStringProperty("_index", indexName);
            if (fields.id()) {
                generator.writeStringProperty("_id", content.id());
            }
            if (fields.version()) {
                generator.writeNumberProperty("_version", content.version());
            }
            if (fields.externalVersion() && !content.externalVersion().isImpliedBy(content.version())) {
                generator.writeStringProperty(
                        ExternalVersion.FIELD_NAME, content.externalVersion().formatText());
            }
            if (fields.seqNo()) {
                generator.writeNumberProperty("_seq_no", readUpdateSeqNo(hit)).writeNumberProperty("_primary_term", 1);
            }
            if (Float.isNaN(hit.score())) {
                generator.writeNullProperty("_score");
            } else {
                generator.writeNumberProperty("_score", hit.score());
            }
            sourceFilter.writeSource(content.source(), fields.schema(), output, deadlineCheck);
            if (fields.details() != null) {
                fields.details()
                        .writeDetails(
                                content,
                                source -> sourceFilter.applyMappingFilter(source, fields.schema(), deadlineCheck),
                                generator,
                                deadlineCheck);
            }
            order.writeSortValues(hit.values(), generator);
        });
    }

    /**
     * The content's own checksum includes the verified {@code contentSeqNo}, so it covers the content's address as well, and
     * the block checksums would add nothing. It also guards the backward seeks, which Lucene supports for dense
     * values without promising them. After a failure, new values are opened, and the block checksums identify the file.
     */
    private StoredDocuments.Content readContent(Candidate hit, long contentSeqNo) throws IOException {
        Segment segment = segments.get(hit.segmentIndex());
        BinaryDocValues known = sources[hit.segmentIndex()];
        BinaryDocValues values = known == null ? segment.data().acquireSources() : known;
        sources[hit.segmentIndex()] = null;
        StoredDocuments documents = new StoredDocuments(segment.data().getReader());
        try {
            StoredDocuments.Content content =
                    BlockChecksums.readUnverified(() -> documents.readContent(values, hit.docId(), contentSeqNo));
            if (content.source().length <= MAX_REUSED_SOURCE_BYTES) {
                sources[hit.segmentIndex()] = values;
            }
            return content;
        } catch (IOException | RuntimeException _) {
            return documents.readContent(hit.docId(), contentSeqNo);
        }
    }

    private long readUpdateSeqNo(Candidate hit) {
        Segment segment = segments.get(hit.segmentIndex());
        return segment.callRead(() -> new StoredDocuments(segment.data().getReader()).readUpdateSeqNo(hit.docId()));
    }

    @Override
    public void close() {
        output.close();
        for (int i = 0; i < sources.length; i++) {
            BinaryDocValues values = sources[i];
            if (values != null) {
                segments.get(i).data().releaseSources(values);
            }
        }
    }
}
