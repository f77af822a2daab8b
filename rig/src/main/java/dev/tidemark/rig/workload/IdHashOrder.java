package dev.tidemark.rig.workload;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tidemark.core.record.HashRange;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The decimal ids below a count in the store's order, by hash and then as text, in 4 bytes of native memory each. Thread-safe. */
final class IdHashOrder {
    /** Few enough that the distribution writes to pages that the processor has cached. */
    private static final int BUCKET_COUNT = 1_024;

    private static final int TASK_COUNT = 64;

    /** The ids of one hash range, which the first scan sorts. */
    private static final class Bucket {
        private final MemorySegment ids;
        private boolean sorted;

        Bucket(MemorySegment ids) {
            this.ids = ids;
        }

        int getIdCount() {
            return (int) (ids.byteSize() / JAVA_INT.byteSize());
        }

        int getId(int offset) {
            return ids.getAtIndex(JAVA_INT, offset);
        }

        synchronized void sortIds() {
            if (sorted) {
                return;
            }
            long[] keys = Arrays.stream(ids.toArray(JAVA_INT))
                    .mapToLong(id -> hashId(id) << (Integer.SIZE - 1) | id)
                    .sorted()
                    .toArray();
            for (int start = 0, end = 1; start < keys.length; start = end++) {
                while (end < keys.length && (keys[end] ^ keys[start]) <= Integer.MAX_VALUE) {
                    end++;
                }
                if (end - start == 1) {
                    ids.setAtIndex(JAVA_INT, start, (int) (keys[start] & Integer.MAX_VALUE));
                    continue;
                }
                int[] collidingIds = Arrays.stream(keys, start, end)
                        .mapToObj(key -> (int) (key & Integer.MAX_VALUE))
                        .sorted(Comparator.comparing(String::valueOf))
                        .mapToInt(Integer::intValue)
                        .toArray();
                MemorySegment.copy(collidingIds, 0, ids, JAVA_INT, start * JAVA_INT.byteSize(), collidingIds.length);
            }
            sorted = true;
        }

        /** Returns the number of ids whose hash is below {@code hash}. */
        int findOffset(long hash) {
            return BinarySearch.countLeading(getIdCount(), offset -> hashId(getId(offset)) < hash);
        }
    }

    private final Bucket[] buckets = new Bucket[BUCKET_COUNT];

    /** Uses all cores. The memory lasts as long as the process, because an automatic arena is limited to the heap's size. */
    IdHashOrder(int idCount) {
        MemorySegment ids = Arena.global().allocate(JAVA_INT, idCount);
        int[][] offsetsByTask = new int[TASK_COUNT][BUCKET_COUNT];
        IntStream.range(0, TASK_COUNT)
                .parallel()
                .forEach(task -> visitIds(task, idCount, id -> offsetsByTask[task][findBucket(id)]++));
        int offset = 0;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            int startOffset = offset;
            for (int[] offsets : offsetsByTask) {
                offset += offsets[bucket];
                offsets[bucket] = offset - offsets[bucket];
            }
            buckets[bucket] = new Bucket(
                    ids.asSlice(startOffset * JAVA_INT.byteSize(), (offset - startOffset) * JAVA_INT.byteSize()));
        }
        IntStream.range(0, TASK_COUNT)
                .parallel()
                .forEach(task -> visitIds(
                        task, idCount, id -> ids.setAtIndex(JAVA_INT, offsetsByTask[task][findBucket(id)]++, id)));
    }

    private static void visitIds(int task, int idCount, IntConsumer visitor) {
        for (int id = task; id < idCount; id += TASK_COUNT) {
            visitor.accept(id);
        }
    }

    /** Sorts a bucket only when the iterator reaches it. */
    Iterator<String> iterateIds(HashRange range) {
        return new Iterator<>() {
            private int bucketIndex = HashRange.findShard(range.start(), BUCKET_COUNT) - 1;
            private int offset;
            private int endOffset;

            @Override
            public boolean hasNext() {
                while (offset == endOffset && bucketIndex < HashRange.findShard(range.end() - 1, BUCKET_COUNT)) {
                    Bucket bucket = buckets[++bucketIndex];
                    bucket.sortIds();
                    offset = bucket.findOffset(range.start());
                    endOffset = bucket.findOffset(range.end());
                }
                return offset < endOffset;
            }

            @Override
            public String next() {
                if (!hasNext()) {
                    throw new NoSuchElementException("no further id in " + range);
                }
                return Integer.toString(buckets[bucketIndex].getId(offset++));
            }
        };
    }

    private static int findBucket(int id) {
        return HashRange.findShard(hashId(id), BUCKET_COUNT);
    }

    private static long hashId(int id) {
        return HashRange.hashId(Integer.toString(id));
    }
}
