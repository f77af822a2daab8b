package dev.tidemark.index.combined;

import dev.tidemark.index.postings.MappedPostings;
import java.io.IOException;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Builds {@link CombinedPostings} from the lists of one term, which are indexed by field, and null where a field lacks the term. It reuses its
 * arrays. Not thread-safe.
 */
public final class PostingsCombiner {
    public static final int MAX_FIELD_COUNT = 4;

    /** An impact has 16 bits. */
    private static final int MAX_FREQUENCY = 0xFF;

    /** A field gets its own list if all fields together have this many times its postings. */
    private static final int MIN_OWN_LIST_RATIO = 3;

    private static final int NO_NORM = 0x100;

    private final int[][] fieldDocIds = new int[MAX_FIELD_COUNT][0];

    /** The index in the union of each of {@link #fieldDocIds}. */
    private final int[][] unionIndexes = new int[MAX_FIELD_COUNT][0];

    private final int[] minNormsByFrequency = new int[MAX_FREQUENCY + 1];
    private int[] unionIds = new int[0];
    private int[] mergedIds = new int[0];
    private int[] buffer = new int[0];

    public static long sumDocFreqs(@Nullable MappedPostings[] lists) {
        long sum = 0;
        for (MappedPostings list : lists) {
            sum += list == null ? 0 : list.getDocFreq();
        }
        return sum;
    }

    public static boolean canCombine(@Nullable MappedPostings[] lists) {
        for (MappedPostings list : lists) {
            if (list != null && MappedPostings.decodeFrequency(list.getMaxImpact()) > MAX_FREQUENCY) {
                return false;
            }
        }
        return true;
    }

    /** Returns an upper bound of the bytes that {@link #combineLists} takes from its allocator. */
    public static long computeMaxBytes(@Nullable MappedPostings[] lists, int maxDoc) {
        int capacity = (int) sumDocFreqs(lists);
        long byteCount = PostingArray.computeMaxBytes(capacity, lists.length, maxDoc);
        for (MappedPostings list : lists) {
            if (list != null && hasOwnList(list, capacity)) {
                byteCount += PostingArray.computeMaxBytes(list.getDocFreq(), 1, maxDoc);
            }
        }
        return byteCount;
    }

    /** Returns an upper bound of the postings in the union and in the fields' own lists. */
    static long countMaxPostings(@Nullable MappedPostings[] lists) {
        int capacity = (int) sumDocFreqs(lists);
        long count = capacity;
        for (MappedPostings list : lists) {
            count += list != null && hasOwnList(list, capacity) ? list.getDocFreq() : 0;
        }
        return count;
    }

    private static boolean hasOwnList(MappedPostings list, int capacity) {
        return list.getDocFreq() <= capacity / MIN_OWN_LIST_RATIO;
    }

    /** At least one of {@code lists} is not null, and they pass {@link #canCombine}. {@code allocator} returns zeroed memory. */
    public CombinedPostings combineLists(@Nullable MappedPostings[] lists, int maxDoc, SegmentAllocator allocator)
            throws IOException {
        int capacity = (int) sumDocFreqs(lists);
        int size = uniteLists(lists, capacity);
        PostingArray union = new PostingArray(unionIds, size, capacity, lists.length, maxDoc, allocator);
        List<CombinedPostings.Field> fields = new ArrayList<>(lists.length);
        for (int field = 0; field < lists.length; field++) {
            MappedPostings list = lists[field];
            if (list == null) {
                fields.add(new CombinedPostings.Field(0, null, new int[0]));
                continue;
            }
            int docFreq = list.getDocFreq();
            int[] impacts = buffer;
            list.readAllImpacts(impacts);
            int[] indexes = unionIndexes[field];
            for (int i = 0; i < docFreq; i++) {
                union.setImpact(field, indexes[i], impacts[i]);
            }
            PostingArray ownList = hasOwnList(list, capacity)
                    ? new PostingArray(fieldDocIds[field], docFreq, docFreq, 1, maxDoc, allocator)
                    : null;
            for (int i = 0; ownList != null && i < docFreq; i++) {
                ownList.setImpact(0, i, impacts[i]);
            }
            fields.add(new CombinedPostings.Field(docFreq, ownList, listMaxImpacts(list, impacts)));
        }
        return new CombinedPostings(union, List.copyOf(fields));
    }

    /** Fills {@link #fieldDocIds}, {@link #unionIndexes} and {@link #unionIds}, and returns the size of the union. */
    private int uniteLists(@Nullable MappedPostings[] lists, int capacity) throws IOException {
        unionIds = ArrayUtil.growNoCopy(unionIds, capacity + 1);
        mergedIds = ArrayUtil.growNoCopy(mergedIds, capacity + 1);
        buffer = ArrayUtil.growNoCopy(buffer, capacity + 1);
        int size = 0;
        for (int field = 0; field < lists.length; field++) {
            MappedPostings list = lists[field];
            if (list == null) {
                continue;
            }
            int docFreq = list.getDocFreq();
            fieldDocIds[field] = ArrayUtil.growNoCopy(fieldDocIds[field], docFreq + 1);
            unionIndexes[field] = ArrayUtil.growNoCopy(unionIndexes[field], docFreq + 1);
            list.getDocIds().readDocIds(0, docFreq, 0, fieldDocIds[field]);
            size = mergeField(field, docFreq, size);
            for (int earlier = 0; earlier < field; earlier++) {
                MappedPostings earlierList = lists[earlier];
                int[] indexes = unionIndexes[earlier];
                for (int i = earlierList == null ? 0 : earlierList.getDocFreq(); i > 0; i--) {
                    indexes[i - 1] = buffer[indexes[i - 1]];
                }
            }
        }
        return size;
    }

    /** Adds {@code field} to the {@code size} {@link #unionIds}, writes their new indexes to {@link #buffer}, and returns the new size. */
    private int mergeField(int field, int docFreq, int size) {
        int[] oldIds = unionIds;
        int[] addedIds = fieldDocIds[field];
        int[] addedIndexes = unionIndexes[field];
        int[] newIds = mergedIds;
        oldIds[size] = Integer.MAX_VALUE;
        int count = 0;
        int oldIndex = 0;
        for (int i = 0; i < docFreq; i++) {
            int docId = addedIds[i];
            while (oldIds[oldIndex] <= docId) {
                buffer[oldIndex] = count;
                newIds[count] = oldIds[oldIndex];
                count += oldIds[oldIndex++] < docId ? 1 : 0;
            }
            addedIndexes[i] = count;
            newIds[count++] = docId;
        }
        for (; oldIndex < size; oldIndex++) {
            buffer[oldIndex] = count;
            newIds[count++] = oldIds[oldIndex];
        }
        unionIds = newIds;
        mergedIds = oldIds;
        return count;
    }

    /** Returns each of {@code impacts} that no other exceeds in frequency without a higher norm. */
    private int[] listMaxImpacts(MappedPostings list, int[] impacts) {
        int maxFrequency = MappedPostings.decodeFrequency(list.getMaxImpact());
        int[] minNorms = minNormsByFrequency;
        Arrays.fill(minNorms, 0, maxFrequency + 1, NO_NORM);
        for (int i = 0; i < list.getDocFreq(); i++) {
            if (MappedPostings.decodeNorm(impacts[i]) < minNorms[MappedPostings.decodeFrequency(impacts[i])]) {
                minNorms[MappedPostings.decodeFrequency(impacts[i])] = MappedPostings.decodeNorm(impacts[i]);
            }
        }
        int[] maxImpacts = new int[maxFrequency];
        int count = 0;
        for (int frequency = maxFrequency, minNorm = NO_NORM; frequency > 0; frequency--) {
            if (minNorms[frequency] < minNorm) {
                minNorm = minNorms[frequency];
                maxImpacts[count++] = MappedPostings.encodeImpact(frequency, minNorm);
            }
        }
        return Arrays.copyOf(maxImpacts, count);
    }
}
