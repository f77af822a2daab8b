import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.FixedBitSet;

/** A mapped file with the last update of some documents: entries by doc id, and then a bitmap word and its rank per 64 documents. */
record UpdateFile(String name, IndexInput input, int wordCount, int entryCount) {
    /** About a position, a version, and two attributes with their literals. Here only the first 4 bytes are used. */
    private static final int ENTRY_BYTES = 40;

    private static final int WORD_BYTES = Long.BYTES + Integer.BYTES;

    static long writtenBytes;

    private interface EntryReader {
        void readEntry(int docId, byte[] entry) throws IOException;
    }

    /** Passes the updates through a buffer with a hash table, as a shard would. */
    static UpdateFile writeUpdates(Directory directory, int docCount, int[] docIds, int[] values) throws IOException {
        ByteBuffer log = ByteBuffer.allocate(docIds.length * ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        IntIntHashMap offsets = new IntIntHashMap();
        FixedBitSet updated = new FixedBitSet(docCount);
        for (int i = 0; i < docIds.length; i++) {
            log.putInt(i * ENTRY_BYTES, values[i]);
            offsets.put(docIds[i], i * ENTRY_BYTES);
            updated.set(docIds[i]);
        }
        return writeFile(directory, updated.getBits(), (docId, entry) -> log.get(offsets.get(docId), entry));
    }

    /** Returns 0 if none of {@code files}, of which the last is the newest, has {@code docId}. */
    static int findValue(List<UpdateFile> files, int docId) throws IOException {
        for (int i = files.size() - 1; i >= 0; i--) {
            long offset = files.get(i).findOffset(docId);
            if (offset >= 0) {
                return files.get(i).getBytes().readInt(offset);
            }
        }
        return 0;
    }

    /** Deletes both inputs. */
    UpdateFile mergeWithNewer(Directory directory, UpdateFile newer) throws IOException {
        long[] words = new long[wordCount];
        for (int i = 0; i < wordCount; i++) {
            words[i] = getBytes().readLong(getWordOffset(i)) | newer.getBytes().readLong(newer.getWordOffset(i));
        }
        UpdateFile merged = writeFile(directory, words, (docId, entry) -> {
            UpdateFile source = newer.findOffset(docId) >= 0 ? newer : this;
            source.getBytes().readBytes(source.findOffset(docId), entry, 0, ENTRY_BYTES);
        });
        for (UpdateFile file : List.of(this, newer)) {
            file.input.close();
            directory.deleteFile(file.name);
        }
        return merged;
    }

    private static UpdateFile writeFile(Directory directory, long[] words, EntryReader entries) throws IOException {
        int entryCount = 0;
        byte[] entry = new byte[ENTRY_BYTES];
        IndexOutput output = directory.createTempOutput("updates", "", IOContext.DEFAULT);
        try (output) {
            for (int i = 0; i < words.length; i++) {
                for (long bits = words[i]; bits != 0; bits &= bits - 1) {
                    entries.readEntry(i * Long.SIZE + Long.numberOfTrailingZeros(bits), entry);
                    output.writeBytes(entry, ENTRY_BYTES);
                }
            }
            for (long word : words) {
                output.writeLong(word);
                output.writeInt(entryCount);
                entryCount += Long.bitCount(word);
            }
            writtenBytes += output.getFilePointer();
        }
        return new UpdateFile(
                output.getName(), directory.openInput(output.getName(), IOContext.DEFAULT), words.length, entryCount);
    }

    private RandomAccessInput getBytes() {
        return (RandomAccessInput) input;
    }

    private long getWordOffset(int wordIndex) {
        return (long) entryCount * ENTRY_BYTES + (long) wordIndex * WORD_BYTES;
    }

    private long findOffset(int docId) throws IOException {
        long wordOffset = getWordOffset(docId >> 6);
        long word = getBytes().readLong(wordOffset);
        if (((word >>> docId) & 1) == 0) {
            return -1;
        }
        long rank = getBytes().readInt(wordOffset + Long.BYTES) + Long.bitCount(word & ((1L << docId) - 1));
        return rank * ENTRY_BYTES;
    }
}
