package dev.tidemark.index.lucene;

import dev.tidemark.index.postings.MappedFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;

/**
 * A memory-mapped file, or a slice of one, that verifies each range before it is read. The inherited read methods all
 * call the ones defined here. Reads at an absolute position are thread-safe.
 */
final class VerifyingInput extends IndexInput implements RandomAccessInput, MappedFile.Provider {
    private static final int MAX_VINT_BYTES = 5;
    private static final int MAX_VLONG_BYTES = 9;

    private final IndexInput input;
    private final RandomAccessInput randomAccessInput;
    private final BlockChecksums checksums;
    private final long fileOffset;

    /** {@code input} starts at {@code fileOffset} of the file that {@code checksums} describes. */
    VerifyingInput(IndexInput input, BlockChecksums checksums, long fileOffset) {
        super("verified");
        this.input = input;
        randomAccessInput = (RandomAccessInput) input;
        this.checksums = checksums;
        this.fileOffset = fileOffset;
    }

    @Override
    public MappedFile mapFile() throws IOException {
        return new VerifiedFile(MappedFile.fromInput(input).getMemory(), checksums, fileOffset);
    }

    @Override
    public byte readByte() throws IOException {
        return verifyNextBytes(Byte.BYTES).readByte();
    }

    @Override
    public byte readByte(long position) throws IOException {
        return verifyBytesAt(position, Byte.BYTES).readByte(position);
    }

    @Override
    public short readShort() throws IOException {
        return verifyNextBytes(Short.BYTES).readShort();
    }

    @Override
    public short readShort(long position) throws IOException {
        return verifyBytesAt(position, Short.BYTES).readShort(position);
    }

    @Override
    public int readInt() throws IOException {
        return verifyNextBytes(Integer.BYTES).readInt();
    }

    @Override
    public int readInt(long position) throws IOException {
        return verifyBytesAt(position, Integer.BYTES).readInt(position);
    }

    @Override
    public long readLong() throws IOException {
        return verifyNextBytes(Long.BYTES).readLong();
    }

    @Override
    public long readLong(long position) throws IOException {
        return verifyBytesAt(position, Long.BYTES).readLong(position);
    }

    @Override
    public int readVInt() throws IOException {
        return verifyNextBytes(MAX_VINT_BYTES).readVInt();
    }

    @Override
    public long readVLong() throws IOException {
        return verifyNextBytes(MAX_VLONG_BYTES).readVLong();
    }

    @Override
    public void readBytes(byte[] target, int offset, int length) throws IOException {
        verifyNextBytes(length).readBytes(target, offset, length);
    }

    @Override
    public void readBytes(long position, byte[] target, int offset, int length) throws IOException {
        verifyBytesAt(position, length).readBytes(position, target, offset, length);
    }

    @Override
    public void readInts(int[] target, int offset, int length) throws IOException {
        verifyNextBytes((long) length * Integer.BYTES).readInts(target, offset, length);
    }

    @Override
    public void readLongs(long[] target, int offset, int length) throws IOException {
        verifyNextBytes((long) length * Long.BYTES).readLongs(target, offset, length);
    }

    @Override
    public long getFilePointer() {
        return input.getFilePointer();
    }

    @Override
    public void seek(long position) throws IOException {
        input.seek(position);
    }

    @Override
    public long length() {
        return input.length();
    }

    @Override
    public void prefetch(long offset, long length) throws IOException {
        input.prefetch(offset, length);
    }

    @Override
    public void updateIOContext(IOContext context) throws IOException {
        input.updateIOContext(context);
    }

    @Override
    public Optional<Boolean> isLoaded() {
        return input.isLoaded();
    }

    @Override
    public IndexInput clone() {
        return new VerifyingInput(input.clone(), checksums, fileOffset);
    }

    @Override
    public IndexInput slice(String description, long offset, long length) throws IOException {
        return new VerifyingInput(input.slice(description, offset, length), checksums, fileOffset + offset);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    /** Lucene's exceptions name the file through this. */
    @Override
    public String toString() {
        return input.toString();
    }

    private IndexInput verifyNextBytes(long length) throws IOException {
        checksums.verifyRange(fileOffset + input.getFilePointer(), length);
        return input;
    }

    private RandomAccessInput verifyBytesAt(long position, long length) throws IOException {
        checksums.verifyRange(fileOffset + position, length);
        return randomAccessInput;
    }

    private record VerifiedFile(MemorySegment memory, BlockChecksums checksums, long fileOffset) implements MappedFile {
        @Override
        public MemorySegment getMemory() {
            return memory;
        }

        @Override
        public void verifyRange(long offset, long length) throws IOException {
            checksums.verifyRange(fileOffset + offset, length);
        }

        @Override
        public void loadRange(long offset, long length) {
            checksums.loadRange(fileOffset + offset, length);
        }
    }
}
