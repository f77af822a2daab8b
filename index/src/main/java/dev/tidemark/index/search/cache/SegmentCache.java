package dev.tidemark.index.search.cache;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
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

    /** {@link #warmSegments} starts no build after this time, so it delays a cutover or a merge only that long. */
    private static final long MAX_WARMING_NANOS = Duration.ofSeconds(10).toNanos();

    private static final Set<DocValuesType> COLUMN_TYPES =
            Set.of(DocValuesType.NUMERIC, DocValuesType.SORTED_NUMERIC, DocValuesType.SORTED_SET);

    private record FieldKey(long indexId, String fieldName, boolean column) {}

    private final long maxBytes;
    private final Executor builder;
    private final LongSupplier nanoClock;
    private final Map<IndexReader.CacheKey, SegmentEntries> segments = new ConcurrentHashMap<>();

    private final Map<FieldKey, FieldUsage> usages = new ConcurrentHashMap<>();

    /** The readers of a commit and of a writer that starts from it share their entries. Guarded by this. */
    private final Map<Object, SegmentEntries> entriesBySegmentId = new HashMap<>();

    /** The entries whose copy {@link #warmSegments} has built. A search may have read it since. Guarded by this. */
    private final SequencedSet<Entry> warmedEntries = new LinkedHashSet<>();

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

    /**
     * Builds, on the calling thread, the copies of the fields that recent searches of {@code indexId} have read often.
     * It uses only free memory, and a search that needs that memory takes it back. {@code readers} must stay open. See
     * journal/cache-warming.md.
     */
    public void warmSegments(long indexId, List<LeafReader> readers) throws IOException {
        long startNanos = nanoClock.getAsLong();
        List<FieldKey> fields = usages.entrySet().stream()
                .filter(usage ->
                        usage.getKey().indexId() == indexId && usage.getValue().isFrequent(startNanos))
                .map(Map.Entry::getKey)
                .toList();
        for (LeafReader reader : readers.stream()
                .sorted(Comparator.comparingInt(LeafReader::maxDoc))
                .toList()) {
            SegmentEntries entries = findEntries(indexId, reader);
            for (FieldKey field : fields) {
                if (entries != null
                        && hasField(reader, field)
                        && nanoClock.getAsLong() - startNanos < MAX_WARMING_NANOS) {
                    entries.warmField(reader, field);
                }
            }
        }
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Another generation may map the field differently. */
    private static boolean hasField(LeafReader reader, FieldKey field) {
        FieldInfo info = reader.getFieldInfos().fieldInfo(field.fieldName());
        return info != null
                && (field.column()
                        ? COLUMN_TYPES.contains(info.getDocValuesType())
                        : info.getIndexOptions() != IndexOptions.NONE);
    }

    @Nullable
    SegmentEntries findEntries(long indexId, LeafReader reader) {
        IndexReader.CacheHelper core = reader.getCoreCacheHelper();
        if (core == null) {
            return null;
        }
        SegmentEntries entries = segments.get(core.getKey());
        return entries == null ? addSegment(indexId, reader, core) : entries;
    }

    private synchronized SegmentEntries addSegment(long indexId, LeafReader reader, IndexReader.CacheHelper core) {
        SegmentEntries entries = segments.get(core.getKey());
        if (entries == null) {
            // Lucene gives each segment that it writes a unique id, and no writer here updates doc values.
            Object segmentId = FilterLeafReader.unwrap(reader) instanceof SegmentReader segment
                    ? new BytesRef(segment.getSegmentInfo().info.getId())
                    : core.getKey();
            core.addClosedListener(key -> removeSegment(key, segmentId));
            entries = entriesBySegmentId.computeIfAbsent(segmentId, _ -> new SegmentEntries(indexId));
            entries.coreCount++;
            segments.put(core.getKey(), entries);
        }
        return entries;
    }

    /** No build is in progress when the last core closes, since a build keeps its core open. */
    private synchronized void removeSegment(IndexReader.CacheKey key, Object segmentId) {
        SegmentEntries entries = segments.remove(key);
        if (entries != null && --entries.coreCount == 0) {
            entriesBySegmentId.remove(segmentId);
            entries.forEachEntry(Entry::dropCopy);
            if (segments.values().stream().noneMatch(other -> other.indexId == entries.indexId)) {
                usages.keySet().removeIf(field -> field.indexId() == entries.indexId);
            }
        }
    }

    /**
     * A copy must leave as many bytes free as it takes. So when not everything fits, the small segments are cached,
     * which save the most time per byte. The caller holds the lock.
     */
    private boolean tryReserveBytes(long byteCount, boolean forSearch) {
        long maxUsedBytes = maxBytes - 2 * byteCount;
        long nowNanos = nanoClock.getAsLong();
        if (usedBytes > maxUsedBytes && nowNanos - lastSweepNanos >= IDLE_NANOS) {
            lastSweepNanos = nowNanos;
            entriesBySegmentId.values().forEach(entries -> entries.forEachEntry(Entry::dropIfIdle));
        }
        if (usedBytes > maxUsedBytes && forSearch) {
            dropUnreadCopies(maxUsedBytes);
        }
        boolean fits = usedBytes <= maxUsedBytes;
        usedBytes += fits ? byteCount : 0;
        return fits;
    }

    /** Drops warmed copies that no search has read, if that gets down to {@code maxUsedBytes}. Oldest first. */
    private void dropUnreadCopies(long maxUsedBytes) {
        warmedEntries.removeIf(entry -> entry.searched);
        if (usedBytes - warmedEntries.stream().mapToLong(Entry::getHeapBytes).sum() <= maxUsedBytes) {
            while (usedBytes > maxUsedBytes) {
                warmedEntries.removeFirst().dropCopy();
            }
        }
    }

    /** The entries of one segment, by field name. */
    final class SegmentEntries {
        private final Map<String, Entry> postings = new ConcurrentHashMap<>();
        private final Map<String, Entry> columns = new ConcurrentHashMap<>();
        private final Map<String, FieldLengths> lengths = new ConcurrentHashMap<>();
        private final long indexId;

        /** The open cores of this segment. Guarded by the cache's lock. */
        private int coreCount;

        private SegmentEntries(long indexId) {
            this.indexId = indexId;
        }

        /** Scores need the lengths, so they are outside the byte limit. They take about one byte per document. */
        FieldLengths getLengths(String fieldName) {
            return lengths.computeIfAbsent(fieldName, FieldLengths::new);
        }

        private void warmField(LeafReader reader, FieldKey field) throws IOException {
            if (!field.column()
                    && reader.getFieldInfos().fieldInfo(field.fieldName()).hasNorms()) {
                getLengths(field.fieldName()).getLengths(reader, () -> {});
            }
            Entry entry = findEntry(reader, field.fieldName(), field.column());
            if (entry != null) {
                entry.warmCopy(reader);
            }
        }

        /** Returns null if the cache is disabled. */
        @Nullable
        Entry findEntry(LeafReader reader, String fieldName, boolean column) throws IOException {
            if (maxBytes == 0) {
                return null;
            }
            Map<String, Entry> entries = column ? columns : postings;
            Entry entry = entries.get(fieldName);
            if (entry == null) {
                long estimatedBytes = column
                        ? (long) reader.maxDoc() * Long.BYTES
                        : HeapPostings.estimateHeapBytes(Terms.getTerms(reader, fieldName));
                FieldUsage usage = usages.computeIfAbsent(
                        new FieldKey(indexId, fieldName, column), _ -> new FieldUsage(nanoClock.getAsLong()));
                entry = entries.computeIfAbsent(fieldName, _ -> new Entry(fieldName, column, estimatedBytes, usage));
            }
            return entry;
        }

        private void forEachEntry(Consumer<Entry> action) {
            postings.values().forEach(action);
            columns.values().forEach(action);
        }
    }

    /** The heap copy of one field of one segment, if it is built. */
    final class Entry {
        private final String fieldName;
        private final boolean column;
        private final long estimatedBytes;
        private final FieldUsage usage;
        private volatile @Nullable HeapCopy copy;

        /** Set from the start of a build until its copy is dropped; for ever if the field cannot be copied. */
        private volatile boolean claimed;

        // Races on these three only shift a build or an eviction.
        private int uncachedReadCount;
        private boolean readSinceSweep;
        private boolean searched;

        Entry(String fieldName, boolean column, long estimatedBytes, FieldUsage usage) {
            this.usage = usage;
            this.fieldName = fieldName;
            this.column = column;
            this.estimatedBytes = estimatedBytes;
        }

        @Nullable
        HeapCopy findCopy(CachedSegment segment) {
            usage.recordRead();
            if (!readSinceSweep) {
                readSinceSweep = true;
                searched = true;
            }
            if (!claimed && ++uncachedReadCount > estimatedBytes / BYTES_PER_REQUIRED_READ) {
                uncachedReadCount = 0;
                startBuild(segment);
            }
            return copy;
        }

        void warmCopy(LeafReader reader) throws IOException {
            if (!tryClaimBuild(false)) {
                return;
            }
            buildCopy(FilterLeafReader.unwrap(reader));
            synchronized (SegmentCache.this) {
                if (copy != null && !searched) {
                    warmedEntries.add(this);
                }
            }
        }

        long getHeapBytes() {
            HeapCopy current = copy;
            return current == null ? 0 : current.getHeapBytes();
        }

        private boolean tryClaimBuild(boolean forSearch) {
            synchronized (SegmentCache.this) {
                if (claimed || !tryReserveBytes(estimatedBytes, forSearch)) {
                    return false;
                }
                claimed = true;
                return true;
            }
        }

        private void startBuild(CachedSegment segment) {
            if (!tryClaimBuild(true)) {
                return;
            }
            LeafReader reader = FilterLeafReader.unwrap(segment.getReader());
            reader.incRef();
            builder.execute(() -> {
                try (Closeable _ = reader::decRef) {
                    buildCopy(reader);
                } catch (IOException | RuntimeException | InternalError e) {
                    segment.getShard().reportFailure(e);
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

        /**
         * A warmed copy stays until it is read or {@link #dropUnreadCopies} drops it. The caller holds the cache's
         * lock.
         */
        void dropIfIdle() {
            if (searched && !readSinceSweep) {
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
                warmedEntries.remove(this);
            }
        }
    }
}
