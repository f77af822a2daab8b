package dev.tidemark.index.lucene;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MemorySegmentAccessInput;
import org.jspecify.annotations.Nullable;

/**
 * Loads the blocks of a random read of one mapped file. A page fault would also read the device's whole readahead
 * window, which can be 8 MB, and evict as much. Sequential reads are left to that readahead. See
 * journal/heap-budget.md.
 *
 * <p>It changes no result. Thread-safe: a race on {@code readPeriods} can only add or omit a load.
 */
public final class PageLoader {
    public static final Duration SAMPLING_INTERVAL = Duration.ofMillis(500);

    /** Loading costs a system call, so it stops after this many samples without a disk read. */
    private static final int IDLE_SAMPLE_COUNT = 20;

    /** Linux's default readahead of one page fault. Writing files reads less than this, of file system metadata. */
    private static final long MIN_ACTIVE_SAMPLE_BYTES = 128 << 10;

    /**
     * A process also reads from the disk while all of its mapped files are cached. So some reads probe the page cache, and
     * loading stops after this many consecutive hits.
     */
    private static final int CACHED_PROBE_COUNT = 20_000;

    private static final int PROBES_PER_SAMPLE = 1000;

    /** A sample with this many bytes resumes loading, since the probes can miss rare page faults with a large readahead. */
    private static final long MIN_UNCACHED_SAMPLE_BYTES = 4 << 20;

    private static final AtomicLong SAMPLE_PROBE_COUNT = new AtomicLong();
    private static final AtomicLong CONSECUTIVE_HIT_COUNT = new AtomicLong();

    private static volatile long readsPerProbe = 1;
    private static volatile int idleSampleCount;
    private static volatile long previousReadBytes;

    /** A period is 64 epochs: 0.64 s while searches arrive. A block that was read in the last two counts as cached. */
    private static final int PERIOD_SHIFT = 6;

    private static final int RECENT_PERIOD_COUNT = 2;
    private static final int SEQUENTIAL_BLOCK_COUNT = 16;

    private final @Nullable MemorySegment mapping;
    private final int blockShift;
    private final short[] readPeriods;

    /** The loader does nothing unless {@code file} is one mapping. */
    PageLoader(IndexInput file, int blockShift, int blockCount) throws IOException {
        mapping = file instanceof MemorySegmentAccessInput mapped ? mapped.segmentSliceOrNull(0, file.length()) : null;
        this.blockShift = blockShift;
        readPeriods = new short[blockCount];
    }

    /** Takes one sample of the bytes that this process has read from a disk. While they are unknown, blocks are loaded. */
    public static void observeDiskReads(OptionalLong readBytes) {
        boolean idle = readBytes.isPresent() && readBytes.getAsLong() - previousReadBytes < MIN_ACTIVE_SAMPLE_BYTES;
        if (readBytes.orElse(0) - previousReadBytes >= MIN_UNCACHED_SAMPLE_BYTES) {
            CONSECUTIVE_HIT_COUNT.set(0);
        }
        long readCount = SAMPLE_PROBE_COUNT.getAndSet(0) * readsPerProbe;
        readsPerProbe = Long.highestOneBit(Math.max(1, readCount / PROBES_PER_SAMPLE));
        previousReadBytes = readBytes.orElse(0);
        int nextCount = Math.min(idleSampleCount + 1, IDLE_SAMPLE_COUNT);
        idleSampleCount = idle ? nextCount : 0;
    }

    /**
     * Precedes a read of the blocks from {@code startBlock} to {@code endBlock}, exclusive. Returns whether it loaded
     * them.
     */
    boolean loadBlocks(int startBlock, int endBlock, int epoch) {
        if (!isActive() || mapping == null || startBlock == endBlock) {
            return false;
        }
        try {
            if (ThreadLocalRandom.current().nextLong(readsPerProbe) == 0) {
                boolean cached = sliceBlocks(mapping, startBlock, endBlock).isLoaded();
                SAMPLE_PROBE_COUNT.incrementAndGet();
                CONSECUTIVE_HIT_COUNT.updateAndGet(hitCount -> cached ? hitCount + 1 : 0);
            }
            if (CONSECUTIVE_HIT_COUNT.get() >= CACHED_PROBE_COUNT || !recordRead(startBlock, endBlock, epoch)) {
                return false;
            }
            sliceBlocks(mapping, startBlock, endBlock).load();
        } catch (IllegalStateException | UncheckedIOException _) {
            // The read that follows reports a closed or unreadable file.
        }
        return true;
    }

    /** Returns whether the read is neither recent nor sequential. */
    private boolean recordRead(int startBlock, int endBlock, int epoch) {
        short period = (short) ((epoch >>> PERIOD_SHIFT) + RECENT_PERIOD_COUNT);
        boolean cached = true;
        for (int block = startBlock; block < endBlock; block++) {
            if (readPeriods[block] != period) {
                cached &= isRecent(block, period);
                readPeriods[block] = period;
            }
        }
        return !cached && !(isRecent(startBlock - 1, period) && isRecent(startBlock - SEQUENTIAL_BLOCK_COUNT, period));
    }

    private MemorySegment sliceBlocks(MemorySegment file, int startBlock, int endBlock) {
        long offset = (long) startBlock << blockShift;
        return file.asSlice(offset, Math.min((long) endBlock << blockShift, file.byteSize()) - offset);
    }

    /** Returns whether the process has recently read from a disk. */
    static boolean isActive() {
        return idleSampleCount < IDLE_SAMPLE_COUNT;
    }

    private boolean isRecent(int block, short period) {
        return block >= 0 && (char) (period - readPeriods[block]) < RECENT_PERIOD_COUNT;
    }
}
