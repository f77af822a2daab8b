package dev.tidemark.index.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the dictionary that a {@link FieldHeader} describes. Thread-safe. */
final class TermDictionary {
    private static final int SIGNATURES_PER_BATCH = 1024;

    /** The cache misses of about this many candidates overlap. */
    private static final int CANDIDATES_PER_BATCH = 64;

    private static final int TYPICAL_ENTRY_BYTES = 36;

    private final MappedFile file;
    private final MemorySegment memory;
    private final FieldHeader field;
    private final long checksumSeed;
    private final String fileName;

    /** A reusable copy of one entry. Not thread-safe. */
    static final class Entry {
        final BytesRef term = new BytesRef();
        int ordinal = -1;

        /** Positioned at the header, until that is read. */
        private final ByteArrayDataInput input = new ByteArrayDataInput();

        private @Nullable TermHeader header;

        TermHeader getHeader() throws IOException {
            if (header == null) {
                header = TermHeader.readHeader(input);
            }
            return header;
        }
    }

    TermDictionary(MappedFile file, String fileName, FieldHeader field, long checksumSeed) {
        this.file = file;
        this.fileName = fileName;
        this.field = field;
        this.checksumSeed = checksumSeed;
        memory = file.getMemory();
    }

    private long getBucketOffset(int hash) {
        return field.bucketsOffset() + field.computeBucketOffset(hash);
    }

    void prefetchBucket(int hash, Prefetcher prefetcher) {
        prefetcher.addRange(file, getBucketOffset(hash), 1);
    }

    /** Adds the entry that {@code hash} probably has, and returns its unverified offset, or 0 if its first bucket names none. */
    long prefetchEntry(int hash, Prefetcher prefetcher) {
        long bucketOffset = getBucketOffset(hash);
        long result = 0;
        for (int index = 0; index < FieldHeader.SLOTS_PER_BUCKET; index++) {
            long slot = FieldHeader.readSlot(memory, bucketOffset, index);
            long entryOffset = FieldHeader.decodeEntryOffset(slot);
            result = slot == FieldHeader.encodeSlot(hash, entryOffset) ? entryOffset : result;
        }
        if (result != 0) {
            prefetchEntryAt(result, prefetcher);
        }
        return result;
    }

    /** {@code offset} is not verified. */
    private void prefetchEntryAt(long offset, Prefetcher prefetcher) {
        long start = Math.min(offset, field.bucketsOffset());
        long lineStart = start & -Prefetcher.CACHE_LINE_BYTES;
        prefetcher.addRange(file, lineStart, start - lineStart + TYPICAL_ENTRY_BYTES);
    }

    /**
     * As {@link #findEntry(BytesRef, int, Entry)}, with a result of {@link #prefetchEntry}. An entry has its own checksum, so
     * only the absence of a term needs that of a bucket.
     */
    boolean findEntry(BytesRef term, int hash, long likelyOffset, Entry entry) throws IOException {
        return (likelyOffset != 0 && readEntryAt(likelyOffset, entry).bytesEquals(term))
                || findEntry(term, hash, entry);
    }

    /** Reads the entry of {@code term} into {@code entry}, or returns false and leaves it undefined. */
    boolean findEntry(BytesRef term, int hash, Entry entry) throws IOException {
        long offset = getBucketOffset(hash);
        for (int probe = 0; probe < FieldHeader.MAX_PROBE_COUNT; probe++, offset += FieldHeader.BUCKET_BYTES) {
            file.loadRange(offset, FieldHeader.BUCKET_BYTES);
            if (FieldHeader.computeBucketChecksum(memory, offset, checksumSeed + offset)
                    != FieldHeader.readSlot(memory, offset, FieldHeader.SLOTS_PER_BUCKET)) {
                throw new CorruptIndexException("checksum mismatch in the hash bucket at offset " + offset, fileName);
            }
            for (int index = 0; index < FieldHeader.SLOTS_PER_BUCKET; index++) {
                long slot = FieldHeader.readSlot(memory, offset, index);
                if (slot == 0) {
                    return false;
                }
                long entryOffset = FieldHeader.decodeEntryOffset(slot);
                if (slot == FieldHeader.encodeSlot(hash, entryOffset)
                        && readEntryAt(entryOffset, entry).bytesEquals(term)) {
                    return true;
                }
            }
        }
        int ordinal = findCeilingOrdinal(term, 0, field.termCount(), entry);
        return ordinal < field.termCount() && readEntry(ordinal, entry).bytesEquals(term);
    }

    /** Returns the first ordinal in the range whose term is at least {@code target}, or {@code toOrdinal}. */
    int findCeilingOrdinal(BytesRef target, int fromOrdinal, int toOrdinal, Entry scratch) throws IOException {
        int low = fromOrdinal;
        for (int high = toOrdinal; low < high; ) {
            int middle = (low + high) >>> 1;
            if (readEntry(middle, scratch).compareTo(target) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the term. The ordinal in the entry verifies the offset that led to it. */
    BytesRef readEntry(int ordinal, Entry entry) throws IOException {
        readEntryAt(readEntryOffset(ordinal), entry);
        if (entry.ordinal != ordinal) {
            throw new CorruptIndexException(
                    "the offset of term " + ordinal + " leads to term " + entry.ordinal, fileName);
        }
        return entry.term;
    }

    /** Implements {@link MappedTerms#visitSimilarTerms} for a range of ordinals. */
    void visitSimilarTerms(
            BytesRef term,
            int editCount,
            int fromOrdinal,
            int toOrdinal,
            Bits skippedOrdinals,
            ObjIntConsumer<BytesRef> visitor)
            throws IOException {
        int signature = TermSignature.computeSignature(term);
        int[] ordinals = new int[Math.min(CANDIDATES_PER_BATCH + SIGNATURES_PER_BATCH, toOrdinal - fromOrdinal)];
        int candidateCount = 0;
        for (int first = fromOrdinal, end; first < toOrdinal; first = end) {
            end = first + Math.min(SIGNATURES_PER_BATCH, toOrdinal - first);
            file.verifyRange(
                    field.getSignaturesOffset() + (long) first * Integer.BYTES, (long) (end - first) * Integer.BYTES);
            candidateCount =
                    appendCandidates(signature, editCount, first, end, skippedOrdinals, ordinals, candidateCount);
            if (candidateCount >= CANDIDATES_PER_BATCH || end == toOrdinal) {
                visitTerms(ordinals, candidateCount, visitor);
                candidateCount = 0;
            }
        }
    }

    /** Appends the ordinals in the range whose signatures are near {@code target}, and returns the new count. */
    private int appendCandidates(
            int target,
            int editCount,
            int fromOrdinal,
            int toOrdinal,
            Bits skippedOrdinals,
            int[] ordinals,
            int oldCount) {
        long signaturesOffset = field.getSignaturesOffset();
        int count = oldCount;
        for (int first = fromOrdinal; first < toOrdinal; first += TermSignature.LANE_COUNT) {
            long lanes = TermSignature.findSimilarLanes(
                    target, editCount, memory, signaturesOffset + (long) first * Integer.BYTES);
            for (; lanes != 0 && first + Long.numberOfTrailingZeros(lanes) < toOrdinal; lanes &= lanes - 1) {
                ordinals[count] = first + Long.numberOfTrailingZeros(lanes);
                count += skippedOrdinals.get(ordinals[count]) ? 0 : 1;
            }
        }
        return count;
    }

    private void visitTerms(int[] ordinals, int count, ObjIntConsumer<BytesRef> visitor) throws IOException {
        // The first two loops only let the cache misses overlap.
        long[] offsets = new long[count];
        for (int i = 0; i < count; i++) {
            offsets[i] = readEntryOffset(ordinals[i]);
        }
        Prefetcher prefetcher = new Prefetcher();
        for (long offset : offsets) {
            prefetchEntryAt(offset, prefetcher);
        }
        prefetcher.loadLines();
        Entry entry = new Entry();
        for (int i = 0; i < count; i++) {
            visitor.accept(readEntry(ordinals[i], entry), ordinals[i]);
        }
    }

    private long readEntryOffset(int ordinal) {
        long offset = field.getEntryOffsetsOffset() + (long) ordinal * FieldHeader.ENTRY_OFFSET_BYTES;
        file.loadRange(offset, Long.BYTES);
        return FieldHeader.decodeEntryOffset(memory.get(MappedFile.LONG_LAYOUT, offset));
    }

    private BytesRef readEntryAt(long offset, Entry entry) throws IOException {
        long maxByteCount = field.bucketsOffset() - offset - FieldHeader.ENTRY_PREFIX_BYTES;
        if (offset < field.entriesOffset() || maxByteCount <= 0) {
            throw new CorruptIndexException("entry offset " + offset + " is outside its field", fileName);
        }
        file.loadRange(offset, FieldHeader.BUCKET_BYTES);
        int byteCount = memory.get(MappedFile.CHAR_LAYOUT, offset + Integer.BYTES);
        byteCount = (int) Math.min(byteCount, maxByteCount);
        BytesRef term = entry.term;
        term.bytes = ArrayUtil.growNoCopy(term.bytes, byteCount);
        MemorySegment.copy(
                memory, ValueLayout.JAVA_BYTE, offset + FieldHeader.ENTRY_PREFIX_BYTES, term.bytes, 0, byteCount);
        int checksum = RecordChecksums.computeChecksum(term.bytes, 0, byteCount) ^ (int) (checksumSeed + offset);
        if (checksum != memory.get(MappedFile.INT_LAYOUT, offset)) {
            throw new CorruptIndexException("checksum mismatch in the entry at offset " + offset, fileName);
        }
        ByteArrayDataInput input = entry.input;
        input.reset(term.bytes);
        term.length = input.readVInt();
        term.offset = input.getPosition();
        input.skipBytes(term.length);
        entry.ordinal = input.readVInt();
        entry.header = null;
        return term;
    }
}
