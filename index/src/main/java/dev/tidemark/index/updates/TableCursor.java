package dev.tidemark.index.updates;

import java.io.IOException;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Reads the entries of one table, either by doc id or in sequence. Not thread-safe. */
final class TableCursor {
    private final TableIndex index;
    private final EntryCodec codec;
    private final UpdateTable.ByteSource bytes;
    private final ByteArrayDataInput input = new ByteArrayDataInput();

    /** The current entry, within its block. */
    private final BytesRef entry = new BytesRef();

    private int rank = -1;
    private int docId = -1;
    private int lastLookupResult = -1;

    TableCursor(TableIndex index, EntryCodec codec, UpdateTable.ByteSource bytes) {
        this.index = index;
        this.codec = codec;
        this.bytes = bytes;
    }

    /** Moves to the entry of {@code targetDocId}, or returns false if it has none. */
    boolean seekDocument(int targetDocId) throws IOException {
        int targetRank = index.docIds().findRank(targetDocId, lastLookupResult);
        lastLookupResult = targetRank;
        if (targetRank < 0) {
            return false;
        }
        int blockStartRank = targetRank - targetRank % TableIndex.BLOCK_SIZE;
        if (rank < blockStartRank || rank > targetRank) {
            rank = blockStartRank - 1;
        }
        while (rank < targetRank) {
            advanceEntry();
        }
        docId = targetDocId;
        return true;
    }

    /** Moves to the next entry, or returns false after the last. */
    boolean advanceEntry() throws IOException {
        if (rank + 1 == index.entryCount()) {
            return false;
        }
        if ((rank + 1) % TableIndex.BLOCK_SIZE == 0) {
            loadBlock((rank + 1) / TableIndex.BLOCK_SIZE);
        } else {
            input.setPosition(entry.offset + entry.length);
        }
        rank++;
        docId += input.readVInt();
        entry.length = input.readVInt();
        entry.offset = input.getPosition();
        return true;
    }

    private void loadBlock(int blockIndex) throws IOException {
        long offset = index.blockOffsets()[blockIndex];
        int length = (int) (index.blockOffsets()[blockIndex + 1] - offset);
        entry.bytes = ArrayUtil.growNoCopy(entry.bytes, length);
        bytes.readBytes(offset, entry.bytes, length);
        input.reset(entry.bytes, 0, length);
    }

    int getDocId() {
        return docId;
    }

    EntryCodec getCodec() {
        return codec;
    }

    /** The result is valid until the cursor moves. */
    BytesRef getEntryBytes() {
        return entry;
    }

    /** Returns an input at the start of the current entry, which is valid until the cursor moves. */
    ByteArrayDataInput rewindEntry() {
        input.setPosition(entry.offset);
        return input;
    }

    IndexedUpdate readUpdate() throws IOException {
        return codec.readUpdate(rewindEntry());
    }
}
