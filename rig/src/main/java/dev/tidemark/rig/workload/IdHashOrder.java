package dev.tidemark.rig.workload;

import dev.tidemark.core.record.HashRange;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** The decimal ids below a count, grouped by the high bits of their hashes, in 4 bytes of native memory each. Immutable. */
final class IdHashOrder {
    /** A scan sorts each bucket that it touches, and a chunk of a backfill has about 600 listings. */
    private static final int IDS_PER_BUCKET = 128;

    private record HashedId(long hash, String id) {}

    private final int bucketCount;
    private final int[] bucketOffsets;
    private final MemorySegment ids;

    /** Uses all cores. The memory lasts as long as the process, because an automatic arena is limited to the heap's size. */
    IdHashOrder(int idCount) {
        bucketCount = Math.ceilDiv(idCount, IDS_PER_BUCKET);
        bucketOffsets = new int[bucketCount + 1];
        ids = Arena.global().allocate(ValueLayout.JAVA_INT, idCount);
        AtomicIntegerArray counts = new AtomicIntegerArray(bucketCount);
        IntStream.range(0, idCount).parallel().forEach(id -> counts.incrementAndGet(findBucket(id)));
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            bucketOffsets[bucket + 1] = bucketOffsets[bucket] + counts.get(bucket);
        }
        AtomicIntegerArray nextOffsets = new AtomicIntegerArray(bucketOffsets);
        IntStream.range(0, idCount)
                .parallel()
                .forEach(id -> ids.setAtIndex(ValueLayout.JAVA_INT, nextOffsets.getAndIncrement(findBucket(id)), id));
    }

    /** Returns the ids in {@code range}, by hash and then as text. It sorts one bucket at a time. */
    Iterator<String> iterateIds(HashRange range) {
        return IntStream.rangeClosed(
                        HashRange.findShard(range.start(), bucketCount),
                        HashRange.findShard(range.end() - 1, bucketCount))
                .boxed()
                .flatMap(bucket -> listIds(bucket, range).stream())
                .iterator();
    }

    private List<String> listIds(int bucket, HashRange range) {
        return IntStream.range(bucketOffsets[bucket], bucketOffsets[bucket + 1])
                .mapToObj(offset -> Integer.toString(ids.getAtIndex(ValueLayout.JAVA_INT, offset)))
                .map(id -> new HashedId(HashRange.hashId(id), id))
                .filter(hashed -> range.contains(hashed.hash()))
                .sorted(Comparator.comparingLong(HashedId::hash).thenComparing(HashedId::id))
                .map(HashedId::id)
                .toList();
    }

    private int findBucket(int id) {
        return HashRange.findShard(HashRange.hashId(Integer.toString(id)), bucketCount);
    }
}
