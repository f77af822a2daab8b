package dev.tidemark.index.lucene;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.ReadOnceHint;
import org.apache.lucene.util.IOUtils;

/** Adds {@link BlockChecksums} to the files of a memory-mapped directory. Opening a file reads all of it. */
final class VerifyingDirectory extends FilterDirectory {
    private final AtomicInteger epoch;

    VerifyingDirectory(Directory delegate, AtomicInteger epoch) {
        super(delegate);
        this.epoch = epoch;
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        IndexInput input = in.openInput(name, context);
        try {
            // These two are parsed to list the files to verify. A corrupt length in them could exhaust the heap.
            if (name.startsWith(IndexFileNames.SEGMENTS) || name.endsWith(".si")) {
                CommitFiles.verifyChecksum(input);
                input.seek(0);
            }
            // Lucene checks the footer of a file that it reads once. A temporary file exists only during a flush or
            // merge.
            if (context.hints().contains(ReadOnceHint.INSTANCE) || name.endsWith(".tmp")) {
                return input;
            }
            boolean isSegmentFile =
                    IndexFileNames.CODEC_FILE_PATTERN.matcher(name).matches();
            return new VerifyingInput(input, new BlockChecksums(input, epoch, isSegmentFile), 0);
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(input);
            throw e;
        }
    }
}
