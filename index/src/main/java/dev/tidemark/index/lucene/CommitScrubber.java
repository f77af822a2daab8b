package dev.tidemark.index.lucene;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.zip.CRC32;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;

/**
 * Verifies the files of one replica in steps, so that a large replica is never read whole at once. A round covers the
 * files of the commit that it began with, as far as the later commits still have them. Thread-safe.
 */
final class CommitScrubber {
    private static final int BUFFER_BYTES = 64 << 10;

    private final long maxStepBytes;
    private final Queue<String> pendingFiles = new ArrayDeque<>();

    /** Covers the first {@code offset} bytes of the first pending file. */
    private final CRC32 checksum = new CRC32();

    private long offset;

    CommitScrubber(long maxStepBytes) {
        this.maxStepBytes = maxStepBytes;
    }

    /** Continues the round in the commit in {@code directory}, at most to its end, and returns the bytes read. */
    synchronized long verifyNextFiles(Directory directory) throws IOException {
        List<String> names = CommitFiles.listFiles(directory);
        if (pendingFiles.isEmpty()) {
            pendingFiles.addAll(names);
        }
        long byteCount = 0;
        while (!pendingFiles.isEmpty() && byteCount < maxStepBytes) {
            if (names.contains(pendingFiles.element())) {
                try (IndexInput input = directory.openInput(pendingFiles.element(), IOContext.READONCE)) {
                    byteCount += verifyNextBytes(input, maxStepBytes - byteCount);
                }
            } else {
                finishFile();
            }
        }
        return byteCount;
    }

    private long verifyNextBytes(IndexInput input, long maxByteCount) throws IOException {
        long expectedChecksum = CodecUtil.retrieveChecksum(input);
        // The footer ends with the checksum of the bytes that precede it.
        long endOffset = input.length() - Long.BYTES;
        long byteCount = Math.clamp(endOffset - offset, 0, maxByteCount);
        byte[] buffer = new byte[BUFFER_BYTES];
        input.seek(Math.min(offset, endOffset));
        for (long remainingBytes = byteCount; remainingBytes > 0; remainingBytes -= BUFFER_BYTES) {
            int length = (int) Math.min(remainingBytes, BUFFER_BYTES);
            input.readBytes(buffer, 0, length);
            checksum.update(buffer, 0, length);
        }
        offset += byteCount;
        if (offset >= endOffset) {
            // Another commit may have other bytes under the same name, so only one whole read proves a corruption.
            if (checksum.getValue() != expectedChecksum) {
                CodecUtil.checksumEntireFile(input);
            }
            finishFile();
        }
        return byteCount;
    }

    private void finishFile() {
        pendingFiles.remove();
        checksum.reset();
        offset = 0;
    }
}
