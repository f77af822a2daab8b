package dev.tidemark.index.search.cache;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.jspecify.annotations.Nullable;

/**
 * Heap copies of the postings and doc values that searches use often, within a byte limit. A copy is derived from an
 * immutable segment and ignores deletions, so it is exact at every tick, and it is dropped when the segment closes. It
 * is read through the block checksums once, and is not exposed to the disk afterwards. See journal/search-speed.md.
 * Thread-safe.
 */
public final class SegmentCache {
    /** A copy is built once the reads without it have cost about as much as building it. */
    private static final long BYTES_PER_REQUIRED_READ = 256 << 10;

    private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();

    private final long maxBytes;
    private final Executor builder;
    private final LongSupplier nanoClock;
    private final Map<IndexReader.CacheKey, SegmentEntries> segments = new ConcurrentHashMap<>();

    /** Guarded by this. */
    private long usedBytes;

    /** Guarded by this. */
    private long lastSweepNanos;

    /** {@code builder} runs the builds, at most one per field of each open segment. */
    public SegmentCache(long maxBytes, Executor builder, LongSupplier nanoClock) {
        this.maxBytes = maxBytes;
        this.builder = builder;
        this.nanoClock = nanoClock;
        lastSweepNanos = nanoClock.getAsLong();
    }

    /** Returns the accessor of {@code reader}, which must stay open. A failed build is reported to {@code onFailure}. */
    public CachedSegment openSegment(LeafReader reader, Consumer<Throwable> onFailure) {
        IndexReader.CacheHelper core = reader.getCoreCacheHelper();
        if (core == null || maxBytes == 0) {
            return new CachedSegment(reader, null, onFailure);
        }
        SegmentEntries entries = segments.get(core.getKey());
        if (entries == null) {
            entries = segments.computeIfAbsent(core.getKey(), _ -> {
                core.addClosedListener(this::removeSegment);
                return new SegmentEntries();
            });
        }
        return new CachedSegment(reader, entries, onFailure);
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** No build is in progress, since a build keeps its segment open. */
    private synchronized void removeSegment(IndexReader.CacheKey key) {
        SegmentEntries entries = segments.remove(key);
        if (entries != null) {
            entries.forEachEntry(Entry::dropCopy);
        }
    }

    /**
     * A copy must leave as many bytes free as it takes. So when not everything fits, the small segments are cached,
     * which save the most time per byte.
     */
    private synchronized boolean tryReserveBytes(long byteCount) {
        long nowNanos = nanoClock.getAsLong();
        if (usedBytes + 2 * byteCount > maxBytes && nowNanos - lastSweepNanos >= IDLE_NANOS) {
            lastSweepNanos = nowNanos;
            segments.values().forEach(entries -> entries.forEachEntry(Entry::dropIfIdle));
        }
        boolean fits = usedBytes + 2 * byteCount <= maxBytes;
        usedBytes += fits ? byteCount : 0;
        return fits;
    }

    /** The entries of one segment, by field name. */
    final class SegmentEntries {
        private final Map<String, Entry> postings = new ConcurrentHashMap<>();
        private final Map<String, Entry> columns = new ConcurrentHashMap<>();

        @Nullable
        HeapCopy findCopy(CachedSegment segment, String fieldName, boolean column) throws IOException {
            Map<String, Entry> entries = column ? columns : postings;
            Entry entry = entries.get(fieldName);
            if (entry == null) {
                LeafReader reader = segment.getReader();
                long estimatedBytes = column
                        ? (long) reader.maxDoc() * Long.BYTES
                        : HeapPostings.estimateHeapBytes(Terms.getTerms(reader, fieldName));
                entry = entries.computeIfAbsent(fieldName, _ -> new Entry(fieldName, column, estimatedBytes));
            }
            return entry.findCopy(segment);
        }

        private void forEachEntry(Consumer<Entry> action) {
            postings.values().forEach(action);
            columns.values().forEach(action);
        }
    }

    private final class Entry {
        private final String fieldName;
        private final boolean column;
        private final long estimatedBytes;
        private volatile @Nullable HeapCopy copy;

        /** Set from the start of a build until its copy is dropped; for ever if the field cannot be copied. */
        private volatile boolean claimed;

        // Races on these two only shift a build or an eviction.
        private int uncachedReadCount;
        private boolean readSinceSweep;

        Entry(String fieldName, boolean column, long estimatedBytes) {
            this.fieldName = fieldName;
            this.column = column;
            this.estimatedBytes = estimatedBytes;
        }

        @Nullable
        HeapCopy findCopy(CachedSegment segment) {
            if (!readSinceSweep) {
                readSinceSweep = true;
            }
            if (!claimed && ++uncachedReadCount > estimatedBytes / BYTES_PER_REQUIRED_READ) {
                uncachedReadCount = 0;
                startBuild(segment);
            }
            return copy;
        }

        private void startBuild(CachedSegment segment) {
            synchronized (SegmentCache.this) {
                if (claimed || !tryReserveBytes(estimatedBytes)) {
                    return;
                }
                claimed = true;
            }
            LeafReader reader = FilterLeafReader.unwrap(segment.getReader());
            reader.incRef();
            builder.execute(() -> {
                try (Closeable _ = reader::decRef) {
                    buildCopy(reader);
                } catch (IOException | RuntimeException | InternalError e) {
                    segment.reportFailure(e);
                }
            });
        }

        private void buildCopy(LeafReader reader) throws IOException {
            HeapCopy built = null;
            try {

                built = column
                        ? HeapColumn.copyField(reader, fieldName)
                        : HeapPostings.copyField(reader, fieldName, 2 * estimatedBytes);
            } finally {
                synchronized (SegmentCache.this) {
                    usedBytes += (built == null ? 0 : built.getHeapBytes()) - estimatedBytes;
                    copy = built;
                }
            }
        }

        /** The caller holds the cache's lock. */
        void dropIfIdle() {
            if (!readSinceSweep) {
                dropCopy();
            }
            readSinceSweep = false;
        }

        /** The caller holds the cache's lock. Searches that already have the copy go on using it. */
        void dropCopy() {
            HeapCopy dropped = copy;
            if (dropped != null) {
                usedBytes -= dropped.getHeapBytes();
                copy = null;
                claimed = false;
            }
        }
    }
}
