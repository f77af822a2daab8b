package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedFile.*;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import jdk.incubator.vector.*;

/** The encodings of doc ids that the format was compared with. */
final class AlternativeLists {
    /** The layout of {@link ShortDocIds} in heap arrays. */
    record HeapShorts(int shift, int[] starts, short[] values) implements DocIdList {
        static HeapShorts copyList(int[] docIds, DocIdLayout layout) {
            int[] starts = new int[layout.bucketCount() + 1];
            short[] values = new short[docIds.length + 32];
            for (int i = 0; i < docIds.length; i++) {
                values[i] = (short) docIds[i];
                starts[(docIds[i] >> layout.shift()) + 1]++;
            }
            for (int i = 1; i < starts.length; i++) {
                starts[i] += starts[i - 1];
            }
            return new HeapShorts(layout.shift(), starts, values);
        }

        public int countPostingsBefore(int docId) {
            int bucket = Math.min(docId >>> shift, starts.length - 1);
            int index = starts[bucket];
            while (bucket + 1 < starts.length && index < starts[bucket + 1] && (char) values[index] < (char) docId) {
                index++;
            }
            return index;
        }

        public void readDocIds(int fromIndex, int count, int minDocId, int[] docIds) {
            for (int start = 0, chunk = minDocId >> 16; start < count; chunk++) {
                int end = Math.clamp(starts[Math.min(starts.length - 1, (chunk + 1) << (16 - shift))] - fromIndex, 0, count);
                for (int i = start; i < end; i++) {
                    docIds[i] = chunk << 16 | (char) values[fromIndex + i];
                }
                start = end;
            }
        }

        public void findIndexes(int[] docIds, int count, int[] indexes) {
            for (int i = 0; i < count; i++) {
                indexes[i] = starts[docIds[i] >>> shift];
            }
            for (int i = 0; i < count; i++) {
                int start = indexes[i];
                int end = starts[(docIds[i] >>> shift) + 1];
                if (end - start > ShortVector.SPECIES_PREFERRED.length()) {
                    start = countPostingsBefore(docIds[i]);
                    end = Math.min(end, start + 1);
                }
                int lane = ShortVector.fromArray(ShortVector.SPECIES_PREFERRED, values, start).eq((short) docIds[i]).firstTrue();
                indexes[i] = (start + lane) | (end - 1 - start - lane) >> 31;
            }
        }
    }

    /** The bytes of {@link ShortDocIds}, probed by a binary search without branches instead of a vector comparison. */
    record ScalarShorts(ShortDocIds list) implements DocIdList {
        public int countPostingsBefore(int docId) {
            return list.countPostingsBefore(docId);
        }

        public void readDocIds(int fromIndex, int count, int minDocId, int[] docIds) {
            list.readDocIds(fromIndex, count, minDocId, docIds);
        }

        public void findIndexes(int[] docIds, int count, int[] indexes) {
            for (int i = 0; i < count; i++) {
                indexes[i] = list.readBucketStart(docIds[i] >>> list.shift);
            }
            for (int i = 0; i < count; i++) {
                int index = indexes[i];
                int end = list.readBucketStart((docIds[i] >>> list.shift) + 1);
                char target = (char) docIds[i];
                index = end - index > 31 ? list.countPostingsBefore(docIds[i]) : index;
                for (int step = 16; step > 0; step >>= 1) {
                    index += step & ((readValue(index + step - 1) - target) & (index + step - 1 - end)) >> 31;
                }
                indexes[i] = index | (-(readValue(index) ^ target) | (end - 1 - index)) >> 31;
            }
        }

        private char readValue(long index) {
            return list.memory.get(CHAR_LAYOUT, list.dataOffset + 2 * index);
        }
    }

    /**
     * Gaps, bit-packed in blocks of 128, as in Lucene. A table after the blocks has 12 bytes for each: its last doc id, its
     * offset and its width. Probes must ascend, and come from one thread.
     */
    record PackedGaps(MemorySegment memory, long offset, long tableOffset, int docFreq) implements DocIdList {
        private static final int[] BLOCK = new int[128 + 16];

        /** Returns the offset of the table. */
        static long writeList(int[] docIds, BitWriter output) throws IOException {
            long offset = output.alignToByte();
            int[] table = new int[3 * Math.ceilDiv(docIds.length, 128)];
            for (int start = 0, entry = 0; start < docIds.length; start += 128, entry += 3) {
                int end = Math.min(docIds.length, start + 128);
                int usedBits = 0;
                for (int i = start; i < end; i++) {
                    usedBits |= docIds[i] - (i == 0 ? 0 : docIds[i - 1]);
                }
                table[entry] = docIds[end - 1];
                table[entry + 1] = (int) (output.alignToByte() - offset);
                table[entry + 2] = BitWriter.countRequiredBits(usedBits);
                for (int i = start; i < end; i++) {
                    output.writeBits(docIds[i] - (i == 0 ? 0 : docIds[i - 1]), table[entry + 2]);
                }
            }
            long tableOffset = output.alignToByte();
            for (int value : table) {
                output.writeBits(value, 32);
            }
            return tableOffset;
        }

        private int readTable(int block, int column) {
            return memory.get(INT_LAYOUT, tableOffset + 12L * block + 4 * column);
        }

        private void decodeBlock(int block) {
            long start = offset + readTable(block, 1);
            int width = readTable(block, 2);
            int count = Math.min(128, docFreq - 128 * block);
            int docId = block == 0 ? 0 : readTable(block - 1, 0);
            int mask = (1 << width) - 1;
            if (width <= 14) {
                for (int i = 0; i < count; i += 4) {
                    long word = memory.get(LONG_LAYOUT, start + (i * width >> 3)) >>> (i * width & 7);
                    BLOCK[i] = docId += (int) word & mask;
                    BLOCK[i + 1] = docId += (int) (word >>>= width) & mask;
                    BLOCK[i + 2] = docId += (int) (word >>>= width) & mask;
                    BLOCK[i + 3] = docId += (int) (word >>> width) & mask;
                }
            } else {
                for (int i = 0; i < count; i++) {
                    BLOCK[i] = docId += (int) (memory.get(LONG_LAYOUT, start + (i * width >> 3)) >>> (i * width & 7)) & mask;
                }
            }
            Arrays.fill(BLOCK, count, BLOCK.length, Integer.MAX_VALUE);
        }

        /** Returns the first block from {@code block} that ends at or after {@code docId}, or else the last one. */
        private int findBlock(int block, int docId) {
            int lastBlock = (docFreq - 1) / 128;
            int step = 1;
            for (; block + step <= lastBlock && readTable(block + step - 1, 0) < docId; step <<= 1) {
                block += step;
            }
            for (step >>= 1; step > 0; step >>= 1) {
                block += block + step <= lastBlock && readTable(block + step - 1, 0) < docId ? step : 0;
            }
            return block;
        }

        private static int findInBlock(int docId) {
            int index = 64 & (BLOCK[63] - docId) >> 31;
            index += 32 & (BLOCK[index + 31] - docId) >> 31;
            index += 16 & (BLOCK[index + 15] - docId) >> 31;
            return index + IntVector.fromArray(IntVector.SPECIES_512, BLOCK, index).lt(docId).trueCount();
        }

        public int countPostingsBefore(int docId) {
            if (docId == 0 || docId > readTable((docFreq - 1) / 128, 0)) {
                return docId == 0 ? 0 : docFreq;
            }
            int block = findBlock(0, docId);
            decodeBlock(block);
            return 128 * block + findInBlock(docId);
        }

        public void readDocIds(int fromIndex, int count, int minDocId, int[] docIds) {
            for (int i = 0, length; i < count; i += length) {
                decodeBlock((fromIndex + i) / 128);
                length = Math.min(count - i, 128 - (fromIndex + i) % 128);
                System.arraycopy(BLOCK, (fromIndex + i) % 128, docIds, i, length);
            }
        }

        public void findIndexes(int[] docIds, int count, int[] indexes) {
            for (int i = 0, block = -1; i < count; i++) {
                if (block < 0 || (docIds[i] > BLOCK[127] && block < (docFreq - 1) / 128)) {
                    decodeBlock(block = findBlock(block + 1, docIds[i]));
                }
                int index = findInBlock(docIds[i]);
                indexes[i] = (128 * block + index) | (docIds[i] - BLOCK[index]) >> 31;
            }
        }
    }
}
