package dev.tidemark.home.verify;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.home.catalog.IndexDefinitions;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.RangeScan;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.MappingChanges;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.home.DryRunRequest;
import dev.tidemark.protocol.home.RebuildOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/** Reports what a rebuild would change and which stored documents it would reject, without starting it. */
record RebuildDryRun(DocumentStore store, Settings settings) {
    private static final int MAX_SCAN_BYTES = 2 << 20;

    /** A slower page ends early, because all dry runs and verifications share one thread. */
    private static final Duration PAGE_DURATION = Duration.ofSeconds(2);

    DryRunRequest.Page checkPage(DryRunRequest request) {
        IndexMetadata index = store.getState().catalog().getIndex(request.indexName());
        Layout previous = index.getTargetGeneration().layout();
        ObjectNode body = IndexDefinitions.parseRebuildBody(request.body(), index);
        RebuildOptions.extractOptions(body);
        Layout layout = Layouts.parseLayout(
                body,
                previous,
                settings,
                Layout.selectIndexingVersion(store.getState().catalog()));
        Schema schema = Schema.of(layout);
        HashRange range = new HashRange(request.startHash(), HashRange.HASH_COUNT);
        RangeScan scan = store.scanRange(
                        new BackfillRequest(index.id(), range, 0, index.id(), MAX_SCAN_BYTES), index.id())
                .orElseThrow(() -> ApiException.unavailable("this log node has not applied seq_no " + index.id()));
        int maxNestingDepth = settings.get(CoreSettings.MAX_NESTING_DEPTH);
        Map<String, String> errorsById = new TreeMap<>();
        long documentCount = 0;
        long startNanos = System.nanoTime();
        long endHash = scan.range().end();
        for (DocumentRecord record : scan.records()) {
            long hash = HashRange.hashId(record.id());
            if (hash >= endHash) {
                break;
            }
            if (System.nanoTime() - startNanos > PAGE_DURATION.toNanos()) {
                endHash = hash + 1;
            }
            if (record instanceof DocumentRecord.Put put) {
                documentCount++;
                try {
                    schema.validateSource(put.id(), put.source(), maxNestingDepth);
                } catch (ApiException e) {
                    errorsById.put(put.id(), e.getReason());
                } catch (StackOverflowError _) {
                    errorsById.put(put.id(), "its analysis overflows the stack");
                }
            }
        }
        return new DryRunRequest.Page(
                MappingChanges.findChanges(previous, layout),
                List.copyOf(MappingChanges.findBreakingChanges(previous, layout).keySet()),
                documentCount,
                errorsById,
                endHash);
    }
}
