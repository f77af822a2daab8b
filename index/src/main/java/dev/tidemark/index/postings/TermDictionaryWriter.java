package dev.tidemark.index.postings;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;

/** Writes the dictionary that a {@link FieldHeader} describes. It takes about 10 bytes of heap per term. */
final class TermDictionaryWriter {
    /** The numbers of an entry take fewer bytes. */
    private static final int MAX_NUMBER_BYTES = 64;

    private final IndexOutput output;
    private final long checksumSeed;
    private final long entriesOffset;
    private final PackedLongValues.Builder entryOffsets = PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
    private final PackedLongValues.Builder hashes = PackedLongValues.packedBuilder(PackedInts.COMPACT);
    private final PackedLongValues.Builder signatures = PackedLongValues.packedBuilder(PackedInts.COMPACT);
    private byte[] entryBuffer = BytesRef.EMPTY_BYTES;
    private long sumDocFreq;
    private long sumTotalTermFreq;

    TermDictionaryWriter(IndexOutput output, long checksumSeed) {
        this.output = output;
        this.checksumSeed = checksumSeed;
        entriesOffset = output.getFilePointer();
    }

    /** Terms must ascend. */
    void addTerm(BytesRef term, TermHeader header) throws IOException {
        entryBuffer = ArrayUtil.growNoCopy(entryBuffer, term.length + MAX_NUMBER_BYTES);
        ByteArrayDataOutput entry = new ByteArrayDataOutput(entryBuffer);
        entry.writeVInt(term.length);
        entry.writeBytes(term.bytes, term.offset, term.length);
        entry.writeVInt(Math.toIntExact(hashes.size()));
        header.writeHeader(entry);
        long offset = output.getFilePointer();
        entryOffsets.add(offset);
        hashes.add(Integer.toUnsignedLong(FieldHeader.hashTerm(term)));
        signatures.add(Integer.toUnsignedLong(TermSignature.computeSignature(term)));
        output.writeInt(
                RecordChecksums.computeChecksum(entryBuffer, 0, entry.getPosition()) ^ (int) (checksumSeed + offset));
        output.writeShort((short) entry.getPosition());
        output.writeBytes(entryBuffer, entry.getPosition());
        sumDocFreq += header.docFreq();
        sumTotalTermFreq += header.totalTermFreq();
    }

    FieldHeader finishField(int fieldNumber, int docCount, Arena arena) throws IOException {
        FieldHeader field = new FieldHeader(
                fieldNumber,
                Math.toIntExact(hashes.size()),
                docCount,
                sumDocFreq,
                sumTotalTermFreq,
                entriesOffset,
                output.alignFilePointer(FieldHeader.BUCKET_BYTES));
        PackedLongValues offsets = entryOffsets.build();
        writeHashTable(field, offsets.iterator(), arena.allocate(field.getTableBytes()));
        for (PackedLongValues.Iterator iterator = offsets.iterator(); iterator.hasNext(); ) {
            long offset = iterator.next();
            output.writeInt((int) offset);
            output.writeByte((byte) (offset >>> Integer.SIZE));
        }
        for (PackedLongValues.Iterator iterator = signatures.build().iterator(); iterator.hasNext(); ) {
            output.writeInt((int) iterator.next());
        }
        return field;
    }

    private void writeHashTable(FieldHeader field, PackedLongValues.Iterator offsets, MemorySegment table)
            throws IOException {
        for (PackedLongValues.Iterator iterator = hashes.build().iterator(); iterator.hasNext(); ) {
            int hash = (int) iterator.next();
            insertSlot(table, field.computeBucketOffset(hash), FieldHeader.encodeSlot(hash, offsets.next()));
        }
        for (long offset = 0; offset < table.byteSize(); offset += FieldHeader.BUCKET_BYTES) {
            for (int index = 0; index < FieldHeader.SLOTS_PER_BUCKET; index++) {
                output.writeLong(FieldHeader.readSlot(table, offset, index));
            }
            output.writeLong(
                    FieldHeader.computeBucketChecksum(table, offset, checksumSeed + field.bucketsOffset() + offset));
        }
    }

    /** Until the table is written, the word of a bucket's checksum counts its used slots. */
    private static void insertSlot(MemorySegment table, long firstOffset, long slot) {
        for (int probe = 0; probe < FieldHeader.MAX_PROBE_COUNT; probe++) {
            long firstIndex = (firstOffset + (long) probe * FieldHeader.BUCKET_BYTES) / Long.BYTES;
            long countIndex = firstIndex + FieldHeader.SLOTS_PER_BUCKET;
            long usedCount = table.getAtIndex(MappedFile.LONG_LAYOUT, countIndex);
            if (usedCount < FieldHeader.SLOTS_PER_BUCKET) {
                table.setAtIndex(MappedFile.LONG_LAYOUT, firstIndex + usedCount, slot);
                table.setAtIndex(MappedFile.LONG_LAYOUT, countIndex, usedCount + 1);
                return;
            }
        }
    }
}
