package dev.tidemark.home.verify;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.RangeScan;
import dev.tidemark.protocol.home.DryRunRequest;
import dev.tidemark.protocol.verify.DigestList;
import dev.tidemark.protocol.verify.DocumentDigest;
import dev.tidemark.protocol.verify.HomeVerifyProtocol.StoreChecksumRequest;
import dev.tidemark.protocol.verify.HomeVerifyProtocol.StoreChecksums;
import dev.tidemark.protocol.verify.HomeVerifyProtocol.StoreListRequest;
import dev.tidemark.protocol.verify.RangeChecksums;
import dev.tidemark.protocol.verify.VerifyExecutor;
import dev.tidemark.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers verification requests from this node's store, and dry runs if it leads. Thread-safe. */
public final class HomeVerifyService implements AutoCloseable {
    private static final int MAX_SCAN_BYTES = 16 << 20;

    private final DocumentStore store;
    private final VerifyExecutor executor = new VerifyExecutor();

    /** The future of {@code readBarrier} must complete once {@code store} shows every saved write. */
    public HomeVerifyService(
            Endpoint endpoint,
            DocumentStore store,
            Settings settings,
            Supplier<CompletableFuture<@Nullable Void>> readBarrier) {
        this.store = store;
        RebuildDryRun dryRun = new RebuildDryRun(store, settings);
        endpoint.onRequest(
                DryRunRequest.class,
                Runnable::run,
                (_, request) ->
                        readBarrier.get().thenCompose(_ -> executor.submitScan(() -> dryRun.checkPage(request))));
        endpoint.onRequest(
                StoreChecksumRequest.class,
                Runnable::run,
                (_, request) -> executor.submitScan(() -> computeChecksums(request)));
        endpoint.onRequest(
                StoreListRequest.class, Runnable::run, (_, request) -> executor.submitScan(() -> listDigests(request)));
    }

    private StoreChecksums computeChecksums(StoreChecksumRequest request) {
        RangeScan scan = scanPrefix(request.indexId(), request.range(), request.minimumMark());
        RangeChecksums checksums = RangeChecksums.createEmpty(scan.range());
        List<String> changedIds = new ArrayList<>();
        long documentCount = 0;
        for (DocumentRecord record : scan.records()) {
            if (record.seqNo() > request.boundarySeqNo()) {
                changedIds.add(record.id());
            } else if (record instanceof DocumentRecord.Put) {
                checksums.addDocument(DocumentDigest.ofRecord(record));
                documentCount++;
            }
        }
        return new StoreChecksums(
                checksums,
                documentCount,
                changedIds,
                scan.state().seqNo(),
                scan.state().catalog().history());
    }

    private DigestList listDigests(StoreListRequest request) {
        List<DocumentDigest> digests = new ArrayList<>();
        for (HashRange range : request.ranges()) {
            for (long start = range.start(); start < range.end(); ) {
                RangeScan scan =
                        scanPrefix(request.indexId(), new HashRange(start, range.end()), request.minimumMark());
                scan.records().forEach(record -> digests.add(DocumentDigest.ofRecord(record)));
                start = scan.range().end();
            }
        }
        return new DigestList(digests);
    }

    private RangeScan scanPrefix(long indexId, HashRange range, long minimumMark) {
        RangeScan scan = store.scanRange(
                        new BackfillRequest(indexId, range, 0, minimumMark, MAX_SCAN_BYTES), minimumMark)
                .orElseThrow(() -> ApiException.unavailable("this log node has not applied seq_no " + minimumMark));
        if (scan.state().catalog().findIndex(indexId).isEmpty()) {
            throw ApiException.indexNotFound("id " + indexId);
        }
        return scan;
    }

    @Override
    public void close() {
        executor.close();
    }
}
