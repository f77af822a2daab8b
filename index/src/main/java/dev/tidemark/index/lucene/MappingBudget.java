package dev.tidemark.index.lucene;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReader;

/**
 * Counts the memory mappings of a node's open segments, because the JVM crashes when the process reaches the kernel's
 * limit. A segment maps about a dozen files, or one if it is a compound file, which costs a second write of its bytes.
 * Thread-safe.
 */
final class MappingBudget {
    private static final Path LIMIT_FILE = Path.of("/proc/sys/vm/max_map_count");
    private static final long DEFAULT_PROCESS_LIMIT = 65_530;

    private final long processLimit;
    private final AtomicLong mappingCount = new AtomicLong();
    private final Set<IndexReader.CacheKey> countedSegments = ConcurrentHashMap.newKeySet();

    MappingBudget(long processLimit) {
        this.processLimit = processLimit;
    }

    /** Returns {@code vm.max_map_count}, or the default of Linux on another operating system. */
    static long readProcessLimit() {
        try {
            return Long.parseLong(Files.readAllLines(LIMIT_FILE).getFirst());
        } catch (IOException _) {
            return DEFAULT_PROCESS_LIMIT;
        }
    }

    /** Returns whether segments use over an eighth of the limit, from which on new ones are compound files. */
    boolean requiresCompoundFiles() {
        return mappingCount.get() > processLimit / 8;
    }

    /** Counts one file until the result is closed. */
    Closeable reserveMapping() {
        mappingCount.incrementAndGet();
        return mappingCount::decrementAndGet;
    }

    /**
     * Counts each segment of {@code reader} until the segment closes, and returns {@code reader}. Above three quarters
     * of the limit it closes {@code reader} and throws, so that one replica fails instead of the process.
     */
    DirectoryReader reserveMappings(DirectoryReader reader) throws IOException {
        for (LeafReaderContext leaf : reader.leaves()) {
            IndexReader.CacheHelper core = leaf.reader().getCoreCacheHelper();
            if (countedSegments.add(core.getKey())) {
                SegmentInfo segment = ((SegmentReader) leaf.reader()).getSegmentInfo().info;
                int fileCount =
                        segment.getUseCompoundFile() ? 1 : segment.files().size();
                mappingCount.addAndGet(fileCount);
                core.addClosedListener(key -> {
                    countedSegments.remove(key);
                    mappingCount.addAndGet(-fileCount);
                });
            }
        }
        long count = mappingCount.get();
        if (count > processLimit * 3 / 4) {
            reader.close();
            throw new IOException("the open segments of this node have " + count
                    + " files, over 75% of vm.max_map_count [" + processLimit + "]; raise it, or add index nodes");
        }
        return reader;
    }
}
