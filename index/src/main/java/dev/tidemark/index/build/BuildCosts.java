package dev.tidemark.index.build;

import dev.tidemark.core.record.HashRange;
import dev.tidemark.mapping.AffectedFields;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;

/** Estimates a build from the size of the old shard, and from a {@link FieldSample} under the new layout. See journal/one-pass-builder.md. */
public final class BuildCosts {
    static final long NANOS_PER_WRITTEN_BYTE = 12;
    static final long SORT_KEY_NANOS = 3000;

    private static final double PARSING_NANOS_PER_BYTE = 3;
    private static final double ANALYSIS_NANOS_PER_TOKEN = 50;

    private static final double POSTING_BYTES_PER_TOKEN = 3;
    private static final double RUN_BYTES_PER_TOKEN = 5;

    /** Doc maps, sort keys, and the columns that the threads write. */
    private static final long HEAP_BYTES_PER_DOCUMENT = 32;

    private static final long THREAD_HEAP_BYTES_PER_DOCUMENT = 32;
    private static final int BUFFERS_PER_THREAD = 5;

    private final BuildEstimate estimate;
    private final long indexingNanos;

    /**
     * @param segments all those of the old shard
     * @param segmentBytes the size of their files
     * @param links whether {@link SegmentBuilder#linkSegment} builds each segment
     * @param maxBufferBytes that of {@link BuildServices}
     */
    public BuildCosts(
            List<LeafReader> segments, long segmentBytes, BuildRequest request, boolean links, long maxBufferBytes)
            throws IOException {
        BuildPlan plan = BuildPlan.createPlan(request);
        AffectedFields fields = plan.reindexedFields();
        FieldSample sample = FieldSample.indexSample(segments, Schema.of(request.newLayout()), fields);
        long maxDoc =
                Math.max(1, segments.stream().mapToLong(LeafReader::maxDoc).sum());
        long docCount =
                Math.round(segments.stream().mapToLong(LeafReader::numDocs).sum() * computeShare(request));
        BuildMethod method = links && plan.permitsLinks() ? BuildMethod.LINK : plan.getMethod();
        double indexedBytes = sample.tokenCount() * POSTING_BYTES_PER_TOKEN + sample.valueBytes();
        double replacedBytes = countTokens(segments, fields) * (POSTING_BYTES_PER_TOKEN - 1) / maxDoc;
        double copiedBytes = Math.max(0, (double) segmentBytes / maxDoc - replacedBytes);
        // A link may rewrite the columns, which are about a tenth.
        long resultBytes = (long) (docCount * (indexedBytes + copiedBytes * (method == BuildMethod.LINK ? 0.1 : 1)));
        indexingNanos =
                (long) (sample.sourceBytes() * PARSING_NANOS_PER_BYTE + sample.tokenCount() * ANALYSIS_NANOS_PER_TOKEN);
        long keyNanos = plan.reindexedSortKeys().isEmpty() ? 0 : SORT_KEY_NANOS;
        long largestCount =
                links ? segments.stream().mapToLong(LeafReader::maxDoc).max().orElse(0) : docCount;
        long threadBytes = Math.max(
                largestCount * THREAD_HEAP_BYTES_PER_DOCUMENT,
                fields.requiresParsing() ? BUFFERS_PER_THREAD * maxBufferBytes : 0);
        estimate = new BuildEstimate(
                method,
                docCount,
                resultBytes,
                (long) (largestCount * (sample.tokenCount() * RUN_BYTES_PER_TOKEN + sample.valueBytes())),
                largestCount * HEAP_BYTES_PER_DOCUMENT + request.threadCount() * threadBytes,
                docCount * (indexingNanos + keyNanos) + resultBytes * NANOS_PER_WRITTEN_BYTE);
    }

    /** Estimates the size on disk of a document of {@code segment}, which has no files. */
    public static long estimateDocumentBytes(LeafReader segment) throws IOException {
        BinaryDocValues sources = DocValues.getBinary(segment, StoredDocuments.SOURCE_FIELD);
        return sources.advanceExact(segment.maxDoc() / 2) ? 2L * sources.binaryValue().length : 0;
    }

    public BuildEstimate getEstimate() {
        return estimate;
    }

    /** Returns the time for which one document's affected fields are parsed and analyzed. */
    long getIndexingNanos() {
        return indexingNanos;
    }

    /** Returns the share of the old shard's hashes that the request has. */
    private static double computeShare(BuildRequest request) {
        double shardWidth = (double) HashRange.HASH_COUNT / request.oldLayout().shardCount();
        return Math.min(1, request.range().getWidth() / shardWidth);
    }

    private static long countTokens(List<LeafReader> segments, AffectedFields fields) throws IOException {
        long tokenCount = 0;
        for (LeafReader segment : segments) {
            for (FieldInfo field : segment.getFieldInfos()) {
                if (fields.containsField(field.name)) {
                    tokenCount += Terms.getTerms(segment, field.name).getSumTotalTermFreq();
                }
            }
        }
        return tokenCount;
    }
}
