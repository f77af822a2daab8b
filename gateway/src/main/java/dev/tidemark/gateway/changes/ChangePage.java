package dev.tidemark.gateway.changes;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.query.JsonOutput;
import dev.tidemark.query.SourceFilter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** Collects the changes of one response, at one read point. Its steps run one after the other, on any thread. */
final class ChangePage {
    private static final int MAX_BYTES = 8 << 20;

    /** The buffer with its growth, and the response. */
    private static final int HEAP_BYTES_PER_BYTE = 3;

    /** Ends a page while the log holds mostly changes of other indexes, or filters are slow. */
    private static final Duration MAX_SCAN_TIME = Duration.ofSeconds(1);

    private static final Duration FILTER_TIMEOUT = Duration.ofSeconds(30);

    private final ChangeFeed feed;
    private final ChangeQuery query;
    private final LongConsumer memoryReserver;
    private final Catalog catalog;
    private final long watermark;
    private final long startNanos;
    private final ChangeCursor start;
    private final BytesRefBuilder json = new BytesRefBuilder();
    private SourceVisibility visibility = SourceVisibility.ALL;
    private long seqNo;
    private int changeCount;

    /** Starts at {@code previousCursor}, or else where {@code query} says. */
    ChangePage(
            ChangeFeed feed,
            ChangeQuery query,
            @Nullable ChangeCursor previousCursor,
            ReadSession session,
            LongConsumer memoryReserver) {
        this.feed = feed;
        this.query = query;
        this.memoryReserver = memoryReserver;
        catalog = session.getCatalog();
        watermark = session.getWatermark();
        startNanos = feed.context().loop().getNanoTime();
        start = previousCursor != null ? previousCursor : query.resolveCursor(catalog, watermark);
        seqNo = start.seqNo();
        json.append((byte) '[');
    }

    /** Fills this page. It stays empty in a region that has not reached its start, and may even lack the index. */
    CompletableFuture<ChangePage> collectChanges(ReadSession session) {
        start.checkHistory(catalog.history(), watermark);
        if (seqNo > watermark) {
            return CompletableFuture.completedFuture(this);
        }
        IndexMetadata index = catalog.getIndex(query.indexName());
        start.checkIndex(index);
        return ChangeCache.loadMappingFilters(index, feed.context().node().region(), feed.workers())
                .thenCompose(filters -> {
                    visibility = SourceVisibility.fromFilters(filters);
                    if (start.visibilityFingerprint() != SourceVisibility.UNKNOWN_FINGERPRINT) {
                        checkVisibility(start.visibilityFingerprint() == visibility.fingerprint());
                    }
                    return feed.probes().probeShards(index, session);
                })
                .thenComposeAsync(_ -> scanLog(index), feed.workers());
    }

    private CompletableFuture<ChangePage> scanLog(IndexMetadata index) {
        while (!isComplete()) {
            FetchedBatch batch = feed.cache().findBatch(seqNo, catalog.history());
            if (batch == null) {
                return feed.cache()
                        .fetchBatches(seqNo, watermark, catalog, memoryReserver, batches -> {
                            for (int i = 0; i < batches.size() && !isComplete(); i++) {
                                appendChanges(batches.get(i), index);
                            }
                        })
                        .thenComposeAsync(_ -> scanLog(index), feed.workers());
            }
            appendChanges(batch, index);
        }
        return CompletableFuture.completedFuture(this);
    }

    private boolean isComplete() {
        return seqNo >= watermark || isFull() || (seqNo > start.seqNo() && hasExceeded(MAX_SCAN_TIME));
    }

    private boolean isFull() {
        return changeCount == query.size() || json.length() >= MAX_BYTES;
    }

    private boolean hasExceeded(Duration duration) {
        return feed.context().loop().getNanoTime() - startNanos > duration.toNanos();
    }

    private void appendChanges(FetchedBatch fetched, IndexMetadata index) {
        ChangeBatch batch = feed.cache().renderBatch(fetched, memoryReserver);
        if (batch.skipsPosition(seqNo)) {
            throw ChangeCursor.createLostHistoryError(seqNo);
        }
        // A consumer that starts at the creation of the index has no documents yet.
        if (seqNo == start.seqNo()
                && start.visibilityFingerprint() == SourceVisibility.UNKNOWN_FINGERPRINT
                && seqNo != index.id()) {
            checkVisibility(fetched.getVisibility(index.id(), seqNo).fingerprint() == visibility.fingerprint());
        }
        // A mapping may expose a field only because its secret values have been replaced, so the earlier ones are never
        // returned.
        checkVisibility(visibility.hidesAllOf(fetched.getVisibility(index.id(), batch.lastSeqNo)));
        int previousLength = json.length();
        List<SourceFilter> filters = query.source().enabled() ? listFilters() : List.of();
        Runnable deadlineCheck = this::checkDeadline;
        int changeIndex = batch.findChangeAfter(seqNo);
        for (; changeIndex < batch.getChangeCount() && !isFull(); changeIndex++) {
            if (batch.getIndexId(changeIndex) == index.id()) {
                if (changeCount++ > 0) {
                    json.append((byte) ',');
                }
                batch.writeChange(changeIndex, query.source().enabled(), filters, deadlineCheck, json);
            }
        }
        seqNo = changeIndex == batch.getChangeCount() ? batch.lastSeqNo : batch.getSeqNo(changeIndex) - 1;
        memoryReserver.accept((long) HEAP_BYTES_PER_BYTE * (json.length() - previousLength));
    }

    /** Unless {@code isCompatible}, the sources of this page would not bring the consumer's documents to those of the index. */
    private void checkVisibility(boolean isCompatible) {
        if (!isCompatible && query.source().enabled()) {
            throw ChangeCursor.createExpiredError("the hidden fields of [" + query.indexName() + "] in region ["
                    + feed.context().node().region() + "] differ from those at or after seq_no " + start.seqNo());
        }
    }

    private List<SourceFilter> listFilters() {
        return Stream.concat(visibility.filters().stream(), Stream.of(query.source()))
                .filter(SourceFilter::hasPatterns)
                .distinct()
                .toList();
    }

    private void checkDeadline() {
        if (hasExceeded(FILTER_TIMEOUT)) {
            throw new ApiException(
                    504,
                    "timeout_exception",
                    "the [_source] filters exceeded the timeout of " + FILTER_TIMEOUT.toSeconds() + " s");
        }
    }

    int getChangeCount() {
        return changeCount;
    }

    ChangeCursor getCursor() {
        if (seqNo > watermark) {
            return start;
        }
        return start.advanceTo(seqNo, catalog.history()).withVisibilityFingerprint(visibility.fingerprint());
    }

    /** Writes the properties of the response. Must be called at most once. */
    void writeProperties(JsonOutput output) {
        json.append((byte) ']');
        output.getGenerator().writeName("changes");
        output.writeRawValue(json.get());
        output.getGenerator()
                .writeStringProperty("cursor", getCursor().encodeCursor())
                .writeNumberProperty("cursor_seq_no", seqNo);
    }
}
