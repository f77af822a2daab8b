package dev.tidemark.home.sequencer;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.IndexCondition;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.write.ParsedWrite;
import dev.tidemark.home.write.Resolution;
import dev.tidemark.home.write.SourceChecks;
import dev.tidemark.home.write.UpdateBodyCache;
import dev.tidemark.home.write.WriteSchema;
import dev.tidemark.protocol.home.WriteOperation;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parallel step before the sequencer: parses writes, reads their documents, and resolves them. Thread-safe. */
final class WritePreparer {
    /** Small updates of large documents would otherwise take unbounded memory and time. */
    private static final int MAX_LOADED_BYTES = 1 << 20;

    /**
     * A speculative resolution, valid while the document is still in state {@code base}.
     *
     * @param write null if the operation fails whatever the state of its document
     */
    private record PreparedWrite(@Nullable ParsedWrite write, DocumentState base, Resolution resolution) {
        PreparedWrite(Resolution resolution) {
            this(null, DocumentState.ABSENT, resolution);
        }

        int getLoadedBytes() {
            return Math.max(base.getSourceLength(), countMergedBytes());
        }

        int countMergedBytes() {
            return write == null ? 0 : write.countMergedBytes(base);
        }
    }

    /**
     * The resolution of an operation against {@code state}.
     *
     * @param key null if the resolution does not depend on the document
     * @param mergedBytes see {@link ParsedWrite#countMergedBytes}
     * @param onlyIncrements see {@link ParsedWrite#isIncrement}
     */
    record ResolvedWrite(
            @Nullable DocumentKey key,
            DocumentState state,
            Resolution resolution,
            int mergedBytes,
            boolean onlyIncrements) {}

    private static final PreparedWrite DEFERRED_WRITE = new PreparedWrite(new Resolution.Deferred());

    /** The speculative resolutions of consecutive operations. Confined to the event loop once it has been returned. */
    final class PreparedWrites {
        private final WriteSchema schema;
        private final long readableSeqNo = store.getReadableSeqNo();
        private final Queue<PreparedWrite> writes = new ArrayDeque<>();

        private PreparedWrites(WriteSchema schema) {
            this.schema = schema;
        }

        /**
         * Returns whether {@link #resolveNextWrite} may be called. The store lookups saw every write through {@code
         * readableSeqNo}, so no write is missed as long as every later one is still among the recent writes.
         */
        boolean hasUsableWrite(WriteSchema currentSchema) {
            return !writes.isEmpty()
                    && schema.getCatalogSeqNo() == currentSchema.getCatalogSeqNo()
                    && recentWrites.getEvictedSeqNo() <= readableSeqNo;
        }

        /** Returns the speculative changes that have unmapped paths which the catalog lacks. */
        Stream<Resolution.Changed> streamChangesWithNewPaths() {
            return writes.stream()
                    .flatMap(write -> write.resolution() instanceof Resolution.Changed change
                                    && !change.cost().newPaths().isEmpty()
                            ? Stream.of(change)
                            : Stream.empty());
        }

        void skipNextWrite() {
            writes.poll();
        }

        /** Resolves the next operation against the newest state of its document. */
        ResolvedWrite resolveNextWrite() {
            PreparedWrite prepared = writes.remove();
            ParsedWrite write = prepared.write();
            if (write == null) {
                return new ResolvedWrite(null, prepared.base(), prepared.resolution(), 0, false);
            }
            DocumentState newest = recentWrites.findState(write.getKey());
            DocumentState state = prepared.base();
            Resolution resolution = prepared.resolution();
            if (newest != null && newest.seqNo() != state.seqNo()) {
                state = newest;
                resolution = write.resolveWrite(newest);
                if (resolution instanceof Resolution.SourceRequired) {
                    resolution = write.resolveWrite(newest.completeSource(prepared.base())
                            .completeSource(recentWrites.findStateWithSource(write.getKey())));
                }
            }
            return new ResolvedWrite(
                    write.getKey(), state, resolution, prepared.countMergedBytes(), write.isIncrement());
        }
    }

    private final DocumentReader store;
    private final RecentWrites recentWrites;

    WritePreparer(DocumentReader store, RecentWrites recentWrites) {
        this.store = store;
        this.recentWrites = recentWrites;
    }

    /** Prepares a non-empty prefix of {@code items}. */
    PreparedWrites prepareWrites(List<PendingRequest.Item> items, WriteSchema schema) {
        PreparedWrites prepared = new PreparedWrites(schema);
        if (store.isPrefetchUseful()) {
            items.stream().skip(1).forEach(item -> prefetchDocument(item.getOperation(), schema));
        }
        long loadedBytes = 0;
        UpdateBodyCache bodies = new UpdateBodyCache();
        Set<PendingRequest> deferredRequests = new HashSet<>();
        for (int index = 0; index < items.size() && loadedBytes < MAX_LOADED_BYTES; index++) {
            PendingRequest request = items.get(index).request();
            PreparedWrite write =
                    deferredRequests.contains(request) ? DEFERRED_WRITE : prepareItem(items.get(index), schema, bodies);
            if (write.resolution() instanceof Resolution.Deferred) {
                deferredRequests.add(request);
            }
            loadedBytes += write.getLoadedBytes();
            prepared.writes.add(write);
        }
        return prepared;
    }

    /** Runs the checks of the first of {@code operations}, and of further ones until {@code hasTimeLeft} is false. */
    SourceChecks runDeferredChecks(List<WriteOperation> operations, WriteSchema schema, BooleanSupplier hasTimeLeft) {
        return SourceChecks.recordChecks(recorder -> {
            Iterator<WriteOperation> remaining = operations.iterator();
            long loadedBytes = 0;
            do {
                loadedBytes += prepareWrite(remaining.next(), schema, recorder, new UpdateBodyCache())
                        .getLoadedBytes();
            } while (remaining.hasNext() && loadedBytes < MAX_LOADED_BYTES && hasTimeLeft.getAsBoolean());
        });
    }

    private PreparedWrite prepareItem(PendingRequest.Item item, WriteSchema schema, UpdateBodyCache bodies) {
        IndexCondition condition = item.request().findIndexCondition();
        ApiError violation =
                condition == null ? null : schema.findViolation(condition).orElse(null);
        return violation == null
                ? prepareWrite(item.getOperation(), schema, item.request().getSourceChecks(), bodies)
                : new PreparedWrite(Resolution.ofFailure(violation.toException()));
    }

    private PreparedWrite prepareWrite(
            WriteOperation operation, WriteSchema schema, SourceChecks checks, UpdateBodyCache bodies) {
        try {
            return resolveWrite(ParsedWrite.parseWrite(operation, schema, checks, bodies));
        } catch (SourceChecks.DeferredException _) {
            return DEFERRED_WRITE;
        } catch (ApiException e) {
            return new PreparedWrite(e.getStatus() >= 500 ? new Resolution.StoreFailed() : Resolution.ofFailure(e));
        }
    }

    private PreparedWrite resolveWrite(ParsedWrite write) {
        DocumentState recent = recentWrites.findState(write.getKey());
        DocumentState base = recent != null ? recent : store.readDocument(write.getKey(), write::needsSource);
        Resolution resolution = write.resolveWrite(base);
        if (resolution instanceof Resolution.SourceRequired) {
            base = loadSource(write.getKey(), base);
            resolution = write.resolveWrite(base);
        }
        return new PreparedWrite(write, base, resolution);
    }

    /** If a concurrent write has changed the document, this may return the store's state, which the serial step checks like any other. */
    private DocumentState loadSource(DocumentKey key, DocumentState state) {
        DocumentState completed = state.completeSource(recentWrites.findStateWithSource(key));
        if (!completed.lacksSource()) {
            return completed;
        }
        DocumentState stored = store.readDocument(key, true);
        completed = state.completeSource(stored);
        return completed.lacksSource() ? stored : completed;
    }

    private void prefetchDocument(WriteOperation operation, WriteSchema schema) {
        try {
            DocumentKey key = new DocumentKey(schema.getIndexId(operation.indexName()), operation.id());
            if (recentWrites.findState(key) == null) {
                store.prefetchDocument(key, ParsedWrite.mayNeedSource(operation));
            }
        } catch (ApiException _) {
            // The index does not exist, which parsing reports in the operation's result.
        }
    }
}
