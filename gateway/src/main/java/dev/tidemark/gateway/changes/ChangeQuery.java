package dev.tidemark.gateway.changes;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.search.ReadParameters;
import dev.tidemark.query.SourceFilter;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The parameters of a request for changes. */
record ChangeQuery(
        String indexName,
        @Nullable ChangeCursor cursor,
        @Nullable Long afterSeqNo,
        int size,
        Duration waitTime,
        SourceFilter source) {
    static final Set<String> PARAMETERS = Route.addParameters(
            ReadProtocol.FRESHNESS_PARAMETERS,
            "cursor",
            "after_seq_no",
            "size",
            "wait",
            "_source",
            "_source_includes",
            "_source_excludes");

    private static final int DEFAULT_SIZE = 1_000;
    private static final int MAX_SIZE = 100_000;
    private static final Duration MAX_WAIT_TIME = Duration.ofMinutes(5);

    ChangeQuery {
        if (cursor != null && afterSeqNo != null) {
            throw ApiException.illegalArgument("expected at most one of [cursor] and [after_seq_no]");
        }
        if (afterSeqNo != null && afterSeqNo < 0) {
            throw ApiException.illegalArgument("[after_seq_no] must not be negative, got [" + afterSeqNo + "]");
        }
        if (size < 1 || size > MAX_SIZE) {
            throw ApiException.illegalArgument("[size] must be from 1 to " + MAX_SIZE + ", got [" + size + "]");
        }
        if (waitTime.compareTo(MAX_WAIT_TIME) > 0) {
            throw ApiException.illegalArgument(
                    "[wait] must be at most " + MAX_WAIT_TIME.toMinutes() + "m, got [" + waitTime.toSeconds() + "s]");
        }
    }

    static ChangeQuery parseQuery(RestRequest request) {
        return new ChangeQuery(
                request.getIndexName(),
                request.findParameter("cursor", ChangeCursor::decodeCursor),
                request.findParameter("after_seq_no", Long::valueOf),
                request.getParameter("size", Integer::valueOf, DEFAULT_SIZE),
                request.getDuration("wait", Duration.ZERO),
                ReadParameters.parseSourceFilter(request.getParameters()));
    }

    /** Returns the start of the request. An {@code afterSeqNo} of 0 is the creation of the index. */
    ChangeCursor resolveCursor(Catalog catalog, long watermark) {
        if (cursor != null) {
            return cursor;
        }
        IndexMetadata index = catalog.getIndex(indexName);
        long seqNo = Objects.requireNonNullElse(afterSeqNo, watermark);
        long aliasSeqNo = index.changes().getAliasSeqNo(indexName);
        if (afterSeqNo != null
                && seqNo > 0
                && seqNo < aliasSeqNo
                && !index.name().equals(indexName)) {
            throw ChangeCursor.createExpiredError("the alias [" + indexName + "] has named the index [" + index.name()
                    + "] only since seq_no " + aliasSeqNo + ", but [after_seq_no] is " + seqNo);
        }
        return new ChangeCursor(index.getStartSeqNo(), seqNo == 0 ? index.id() : seqNo, 0);
    }
}
