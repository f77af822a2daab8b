package dev.tidemark.protocol.verify;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.transport.Request;
import java.util.List;

/** The requests with which verification reads a log node's store, at or past {@code minimumMark}. All idempotent. */
public final class HomeVerifyProtocol {
    private HomeVerifyProtocol() {}

    /** Asks for the checksums of a non-empty prefix of {@code range}. */
    public record StoreChecksumRequest(long indexId, HashRange range, long boundarySeqNo, long minimumMark)
            implements Request<StoreChecksums> {
        @Override
        public Class<StoreChecksums> getResponseType() {
            return StoreChecksums.class;
        }
    }

    /**
     * One range of the store at position {@code mark}.
     *
     * @param checksums cover the {@code documentCount} documents last written at or before the boundary
     * @param changedIds the documents and tombstones written after the boundary
     */
    public record StoreChecksums(
            RangeChecksums checksums, long documentCount, List<String> changedIds, long mark, History history) {}

    /** Asks for every document and tombstone of {@code ranges}. */
    public record StoreListRequest(long indexId, List<HashRange> ranges, long minimumMark)
            implements Request<DigestList> {
        @Override
        public Class<DigestList> getResponseType() {
            return DigestList.class;
        }
    }
}
