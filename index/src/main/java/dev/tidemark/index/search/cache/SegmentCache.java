package dev.tidemark.index.search.cache;

import dev.tidemark.index.runtime.CpuScheduler;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the fields that searches use often: doc values on the heap and postings outside it, each within a byte limit. A copy is derived from an
 * immutable segment and ignores deletions, so it is exact at every tick, and it is dropped when the segment closes. It
 * is read through the block checksums once, and is not exposed to the disk afterwards. See journal/search-speed.md.
 * Thread-safe.
 */
public final class SegmentCache {
    /** A copy is built once the reads without it have cost about as much as building it. */
    private static final long BYTES_PER_REQUIRED_READ = 256 << 10;

    private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();

    /** {@link #warmSegments} starts no build after this CPU time. The time for which its thread yields does not count. */
    private static final long MAX_WARMING_NANOS = Duration.ofSeconds(10).toNanos();

    private record FieldKey(long indexId, String fieldName, CopyKind kind) {}

    private final Budget heapBudget;
    private final Budget nativeBudget;
    private final CopyLeases leases = new CopyLeases();
    private final Executor builder;
    private final LongSupplier nanoClock;
    private final Map<IndexReader.CacheKey, SegmentEntries> segments = new ConcurrentHashMap<>();

    private final Map<FieldKey, FieldUsage> usages = new ConcurrentHashMap<>();

    /** The readers of a commit and of a writer that starts from it share their entries. Guarded by this. */
    private final Map<Object, SegmentEntries> entriesBySegmentId = new HashMap<>();

    /** Rises after a copy is unlinked, and before it is retired. */
    private final AtomicLong dropCount = new AtomicLong();

    /** {@code builder} runs the builds, at most one per field of each open segment. */
    public SegmentCache(long maxHeapBytes, long maxNativeBytes, Executor builder, LongSupplier nanoClock) {
        this.builder = builder;
        this.nanoClock = nanoClock;
        heapBudget = new Budget(maxHeapBytes);
        nativeBudget = new Budget(maxNativeBytes);
    }

    /** A search must hold a lease while it reads copies. */
    public CopyLeases.Lease openLease() {
        return leases.openLease();
    }

    /**
     * Loads the lengths of text fields, and builds, on the calling thread, the copies of the fields that recent searches of {@code indexId} have read often.
     * It uses only free memory, and a search that needs that memory takes it back. {@code readers} must stay open. See
     * journal/cache-warming.md.
     */
    public void warmSegments(long indexId, List<LeafReader> readers) throws IOException {
        long startNanos = nanoClock.getAsLong();
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long endCpuNanos = threads.getCurrentThreadCpuTime() + MAX_WARMING_NANOS;
        List<FieldKey> fields = usages.entrySet().stream()
                .filter(usage ->
                        usage.getKey().indexId() == indexId && usage.getValue().isFrequent(startNanos))
                .map(Map.Entry::getKey)
                .toList();
        for (LeafReader reader : readers.stream()
                .sorted(Comparator.comparingInt(LeafReader::maxDoc))
                .toList()) {
            SegmentEntries entries = findEntries(indexId, reader);
            if (entries != null) {
                entries.warmLengths(reader);
            }
            for (FieldKey field : fields) {
                if (entries != null
                        && field.kind().canCopyField(reader, field.fieldName())
                        && threads.getCurrentThreadCpuTime() < endCpuNanos) {
                    entries.warmField(reader, field);
                }
            }
        }
    }

    long getDropCount() {
        return dropCount.get();
    }

    public synchronized long getUsedHeapBytes() {
        return heapBudget.usedBytes;
    }

    public synchronized long getUsedNativeBytes() {
        return nativeBudget.usedBytes;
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

    /** The use of one kind of memory. Guarded by the cache's lock. */
    private final class Budget {
        private final long maxBytes;

        /** The entries whose copy {@link #warmSegments} has built. A search may have read it since. */
        private final SequencedSet<Entry> warmedEntries = new LinkedHashSet<>();

        private long usedBytes;
        private long lastSweepNanos = nanoClock.getAsLong();

        Budget(long maxBytes) {
            this.maxBytes = maxBytes;
        }

        /**
         * A copy must leave as many bytes free as it takes. So when not everything fits, the small segments are cached,
         * which save the most time per byte.
         */
        private boolean tryReserveBytes(long byteCount, boolean forSearch) {
            long maxUsedBytes = maxBytes - 2 * byteCount;
            long nowNanos = nanoClock.getAsLong();
            if (usedBytes > maxUsedBytes && nowNanos - lastSweepNanos >= IDLE_NANOS) {
                lastSweepNanos = nowNanos;
                entriesBySegmentId.values().forEach(entries -> entries.forEachEntry(entry -> entry.dropIfIdle(this)));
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
            if (usedBytes
                            - warmedEntries.stream()
                                    .mapToLong(Entry::getByteCount)
                                    .sum()
                    <= maxUsedBytes) {
                while (usedBytes > maxUsedBytes) {
                    warmedEntries.removeFirst().dropCopy();
                }
            }
        }
    }

    /** The entries of one segment. */
    final class SegmentEntries {
        private final Map<FieldKey, Entry> entries = new ConcurrentHashMap<>();
        private final Map<String, FieldLengths> lengths = new ConcurrentHashMap<>();
        private final long indexId;
        private volatile boolean lengthFileRead;

        /** The open cores of this segment. Guarded by the cache's lock. */
        private int coreCount;

        private SegmentEntries(long indexId) {
            this.indexId = indexId;
        }

        /** Scores need the lengths, so they are outside the byte limit. They take about one byte per document. */
        FieldLengths getLengths(LeafReader reader, String fieldName) throws IOException {
            // Opening the file can suspend a background task, so it holds no lock that a search needs.
            if (!lengthFileRead) {
                FieldLengthFile.readFields(reader)
                        .forEach((name, stored) -> lengths.putIfAbsent(name, new FieldLengths(name, stored)));
                lengthFileRead = true;
            }
            return lengths.computeIfAbsent(fieldName, _ -> new FieldLengths(fieldName, null));
        }

        private void warmLengths(LeafReader reader) throws IOException {
            for (FieldInfo field : reader.getFieldInfos()) {
                // Any field loads the file, which a commit's reader can do only now.
                FieldLengths fieldLengths = getLengths(reader, field.name);
                if (field.hasNorms() && Terms.getTerms(reader, field.name).getSumDocFreq() > reader.maxDoc()) {
                    fieldLengths.getLengths(reader, CpuScheduler::yieldCpu);
                }
            }
        }

        private void warmField(LeafReader reader, FieldKey field) throws IOException {
            Entry entry = findEntry(reader, field.fieldName(), field.kind());
            if (entry != null) {
                entry.warmCopy(reader);
            }
        }

        /** Returns null if the cache is disabled. */
        @Nullable
        Entry findEntry(LeafReader reader, String fieldName, CopyKind kind) throws IOException {
            Budget budget = heapBudget;
            FieldKey field = new FieldKey(indexId, fieldName, kind);
            Entry entry = entries.get(field);
            if (entry == null && budget.maxBytes > 0) {
                long estimatedBytes = kind.estimateBytes(reader);
                FieldUsage usage = usages.computeIfAbsent(field, _ -> new FieldUsage(nanoClock.getAsLong()));
                entry = entries.computeIfAbsent(field, _ -> new Entry(field, budget, estimatedBytes, usage));
            }
            return entry;
        }

        private void forEachEntry(Consumer<Entry> action) {
            entries.values().forEach(action);
        }
    }

    /** The copy of one field of one segment, if it is built. */
    final class Entry {
        private final FieldKey field;
        private final Budget budget;
        private final long estimatedBytes;
        private final FieldUsage usage;
        private volatile @Nullable FieldCopy copy;

        /** Set from the start of a build until its copy is dropped; for ever if the field cannot be copied. */
        private volatile boolean claimed;

        // Races on these three only shift a build or an eviction.
        private int uncachedReadCount;
        private boolean readSinceSweep;
        private boolean searched;

        private Entry(FieldKey field, Budget budget, long estimatedBytes, FieldUsage usage) {
            this.usage = usage;
            this.field = field;
            this.budget = budget;
            this.estimatedBytes = estimatedBytes;
        }

        @Nullable
        FieldCopy findCopy(CachedSegment segment) {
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
                    budget.warmedEntries.add(this);
                }
            }
        }

        long getByteCount() {
            FieldCopy current = copy;
            return current == null ? 0 : current.getByteCount();
        }

        private boolean tryClaimBuild(boolean forSearch) {
            synchronized (SegmentCache.this) {
                if (claimed || !budget.tryReserveBytes(estimatedBytes, forSearch)) {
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
            FieldCopy built = null;
            try {
                built = field.kind().copyField(reader, field.fieldName());
            } finally {
                synchronized (SegmentCache.this) {
                    budget.usedBytes += (built == null ? 0 : built.getByteCount()) - estimatedBytes;
                    copy = built;
                }
            }
        }

        /**
         * A warmed copy stays until it is read or {@link Budget#dropUnreadCopies} drops it. The caller holds the cache's
         * lock.
         */
        private void dropIfIdle(Budget exhaustedBudget) {
            if (!budget.equals(exhaustedBudget)) {
                return;
            }
            if (searched && !readSinceSweep) {
                dropCopy();
            }
            readSinceSweep = false;
        }

        /** The caller holds the cache's lock. Searches that already have the copy go on using it. */
        void dropCopy() {
            FieldCopy dropped = copy;
            if (dropped != null) {
                budget.usedBytes -= dropped.getByteCount();
                copy = null;
                claimed = false;
                budget.warmedEntries.remove(this);
                dropCount.incrementAndGet();
                leases.retireCopy(dropped);
            }
        }
    }
}
