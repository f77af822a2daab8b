package dev.tidemark.index.build;

import java.io.IOException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.FilterIndexOutput;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;

/** The output of a build. Its writes are the points at which that reports its progress, yields the CPU, and can be cancelled. */
final class ReportingDirectory extends FilterDirectory {
    /** Less than a millisecond of encoding postings. */
    private static final long BYTES_PER_REPORT = 8 << 10;

    private final BuildContext context;

    ReportingDirectory(Directory delegate, BuildContext context) {
        super(delegate);
        this.context = context;
    }

    @Override
    public IndexOutput createOutput(String name, IOContext ioContext) throws IOException {
        IndexOutput output = in.createOutput(name, ioContext);
        return new FilterIndexOutput(output.toString(), name, output) {
            private long unreportedBytes;

            @Override
            public void writeByte(byte value) throws IOException {
                out.writeByte(value);
                recordBytes(1);
            }

            @Override
            public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
                out.writeBytes(bytes, offset, length);
                recordBytes(length);
            }

            @Override
            public void writeInt(int value) throws IOException {
                out.writeInt(value);
                recordBytes(Integer.BYTES);
            }

            @Override
            public void writeLong(long value) throws IOException {
                out.writeLong(value);
                recordBytes(Long.BYTES);
            }

            private void recordBytes(int byteCount) throws IOException {
                unreportedBytes += byteCount;
                if (unreportedBytes >= BYTES_PER_REPORT) {
                    long nanos = unreportedBytes * BuildCosts.NANOS_PER_WRITTEN_BYTE;
                    unreportedBytes = 0;
                    context.recordWork(nanos);
                }
            }
        };
    }
}
