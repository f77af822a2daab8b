package dev.tidemark.index.postings;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;

/** Writes the dictionary that a {@link FieldHeader} describes. It takes about 6 bytes of heap per term. */
final class TermDictionaryWriter {
    /** The numbers of an entry take fewer bytes. */
    private static final int MAX_NUMBER_BYTES = 64;

    private final IndexOutput output;
    private final byte[] entryBuffer = new byte[IndexWriter.MAX_TERM_LENGTH + MAX_NUMBER_BYTES];
    private final PackedLongValues.Builder entryOffsets = PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
    private final PackedLongValues.Builder hashes = PackedLongValues.packedBuilder(PackedInts.COMPACT);
    private long sumDocFreq;
    private long sumTotalTermFreq;

    TermDictionaryWriter(IndexOutput output) {
        this.output = output;
    }

    /** Terms must ascend. */
    void addTerm(BytesRef term, TermHeader header) throws IOException {
        ByteArrayDataOutput entry = new ByteArrayDataOutput(entryBuffer);
        entry.writeVInt(term.length);
        entry.writeBytes(term.bytes, term.offset, term.length);
        entry.writeVInt(Math.toIntExact(hashes.size()));
        header.writeHeader(entry);
        entryOffsets.add(output.getFilePointer());
        hashes.add(Integer.toUnsignedLong(FieldHeader.hashTerm(term)));
        output.writeBytes(entryBuffer, entry.getPosition());
        sumDocFreq += header.docFreq();
        sumTotalTermFreq += header.totalTermFreq();
    }

    FieldHeader finishField(int fieldNumber, int docCount, Arena arena) throws IOException {
        int termCount = Math.toIntExact(hashes.size());
        FieldHeader field = new FieldHeader(
                fieldNumber, termCount, docCount, sumDocFreq, sumTotalTermFreq, output.getFilePointer());
        MemorySegment slots = arena.allocate(JAVA_LONG, field.getSlotCount());
        PackedLongValues.Iterator offsetIterator = entryOffsets.build().iterator();
        PackedLongValues.Iterator hashIterator = hashes.build().iterator();
        for (int ordinal = 0; ordinal < termCount; ordinal++) {
            long entryOffset = offsetIterator.next();
            if (ordinal % FieldHeader.SAMPLE_INTERVAL == 0) {
                output.writeLong(entryOffset);
            }
            int hash = (int) hashIterator.next();
            insertSlot(slots, field.computeFirstSlot(hash), FieldHeader.encodeSlot(hash, entryOffset));
        }
        for (long index = 0; index < field.getSlotCount(); index++) {
            output.writeLong(slots.getAtIndex(JAVA_LONG, index));
        }
        return field;
    }

    private static void insertSlot(MemorySegment slots, long firstIndex, long slot) {
        for (long index = firstIndex; index < firstIndex + FieldHeader.MAX_PROBE_COUNT; index++) {
            if (slots.getAtIndex(JAVA_LONG, index) == 0) {
                slots.setAtIndex(JAVA_LONG, index, slot);
                return;
            }
        }
    }
}
