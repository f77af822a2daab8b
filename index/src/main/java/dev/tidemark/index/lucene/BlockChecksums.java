package dev.tidemark.index.lucene;

import dev.tidemark.core.resources.CurrentTask;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;

/**
 * The checksums of the blocks of one open Lucene file. Lucene has one checksum per file and does not check it on random
 * reads. These are derived from it when the file is opened, and a block is verified before its first read in each
 * epoch. The operating system reads a page from the disk again only after evicting it, so the blocks that skip
 * verification, having been read in the current epoch, are also those least likely to come from the disk.
 *
 * <p>Thread-safe: a race on {@code verifiedEpochs} can only repeat a verification.
 */
public final class BlockChecksums {
    private static final int BLOCK_SHIFT = 12;
    private static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;
    private static final ThreadLocal<byte[]> BUFFER = ThreadLocal.withInitial(() -> new byte[BLOCK_BYTES]);

    private static final ScopedValue<Boolean> UNVERIFIED = ScopedValue.newInstance();

    private final IndexInput file;
    private final AtomicInteger epoch;
    private final boolean mayHoldSources;
    private final int[] checksums;
    private final int[] verifiedEpochs;
    private final PageLoader pageLoader;

    /** Reads all of {@code file}, which must be a {@link RandomAccessInput}, and checks it against its footer. Only a file that {@code mayHoldSources} obeys {@link #readUnverified}. */
    BlockChecksums(IndexInput file, AtomicInteger epoch, boolean mayHoldSources) throws IOException {
        this.mayHoldSources = mayHoldSources;
        this.file = file;
        this.epoch = epoch;
        long expectedChecksum = CodecUtil.retrieveChecksum(file.clone());
        checksums = new int[Math.toIntExact(Math.ceilDiv(file.length(), BLOCK_BYTES))];
        verifiedEpochs = new int[checksums.length];
        Arrays.fill(verifiedEpochs, epoch.get());
        pageLoader = new PageLoader(file, BLOCK_SHIFT, checksums.length);
        byte[] buffer = BUFFER.get();
        CRC32 fileChecksum = new CRC32();
        for (int block = 0; block < checksums.length; block++) {
            CurrentTask.yieldCpu();
            checksums[block] = computeChecksum(block, buffer);
            // The footer ends with the checksum of the bytes that precede it.
            long remainingBytes = file.length() - Long.BYTES - ((long) block << BLOCK_SHIFT);
            fileChecksum.update(buffer, 0, Math.clamp(remainingBytes, 0, BLOCK_BYTES));
        }
        if (fileChecksum.getValue() != expectedChecksum) {
            throw new CorruptIndexException("the file does not match the checksum in its footer", file);
        }
    }

    /** Runs {@code read} on this thread without the block checksums of a segment's own files. It must verify all that it reads from those. */
    public static <T> T readUnverified(ScopedValue.CallableOp<T, IOException> read) throws IOException {
        return ScopedValue.where(UNVERIFIED, true).call(read);
    }

    /** Verifies the part of the range that is inside the file. The read itself reports a range outside it. */
    void verifyRange(long offset, long length) throws IOException {
        int block = (int) (offset >>> BLOCK_SHIFT);
        if ((offset & (BLOCK_BYTES - 1)) + length > BLOCK_BYTES
                || Integer.compareUnsigned(block, verifiedEpochs.length) >= 0
                || verifiedEpochs[block] != epoch.get()) {
            verifyBlocks(offset, length);
        }
    }

    /** Precedes a read of the range that the caller verifies itself. */
    void loadRange(long offset, long length) {
        if (PageLoader.isActive()) {
            int endBlock = getEndBlock(offset + length);
            pageLoader.loadBlocks(Math.clamp(offset >> BLOCK_SHIFT, 0, endBlock), endBlock, epoch.get());
        }
    }

    private int getEndBlock(long endOffset) {
        return Math.clamp(Math.ceilDiv(endOffset, BLOCK_BYTES), 0, checksums.length);
    }

    private void verifyBlocks(long offset, long length) throws IOException {
        int currentEpoch = epoch.get();
        int endBlock = getEndBlock(offset + length);
        int startBlock = Math.clamp(offset >> BLOCK_SHIFT, 0, endBlock);
        pageLoader.loadBlocks(startBlock, endBlock, currentEpoch);
        if (mayHoldSources && UNVERIFIED.isBound()) {
            return;
        }
        for (int block = startBlock; block < endBlock; block++) {
            if (verifiedEpochs[block] != currentEpoch) {
                if (computeChecksum(block, BUFFER.get()) != checksums[block]) {
                    throw new CorruptIndexException(
                            "checksum mismatch in the block at offset " + ((long) block << BLOCK_SHIFT), file);
                }
                verifiedEpochs[block] = currentEpoch;
            }
        }
    }

    /** Leaves the bytes of the block in {@code buffer}. */
    private int computeChecksum(int block, byte[] buffer) throws IOException {
        long offset = (long) block << BLOCK_SHIFT;
        int length = (int) Math.min(BLOCK_BYTES, file.length() - offset);
        ((RandomAccessInput) file).readBytes(offset, buffer, 0, length);
        CRC32C checksum = new CRC32C();
        checksum.update(buffer, 0, length);
        return (int) checksum.getValue();
    }
}
