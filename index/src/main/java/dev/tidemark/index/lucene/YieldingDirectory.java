package dev.tidemark.index.lucene;

import dev.tidemark.core.resources.CurrentTask;
import java.io.IOException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.RateLimitedIndexOutput;
import org.apache.lucene.store.RateLimiter;

/** The output of one flush or merge. Its writes are the points at which that work yields the CPU. */
final class YieldingDirectory extends FilterDirectory {
    /** About 0.1 ms of encoding postings. */
    private static final long BYTES_PER_CHECK = 2 << 10;

    private final RateLimiter limiter;

    YieldingDirectory(Directory delegate) {
        super(delegate);
        limiter = new RateLimiter() {
            @Override
            public long pause(long byteCount) {
                CurrentTask.yieldCpu();
                return 0;
            }

            @Override
            public long getMinPauseCheckBytes() {
                return BYTES_PER_CHECK;
            }

            @Override
            public double getMBPerSec() {
                return Double.POSITIVE_INFINITY;
            }

            @Override
            public void setMBPerSec(double rate) {
                throw new UnsupportedOperationException("the limit is on CPU time, not on " + rate + " MB/s");
            }
        };
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        return new RateLimitedIndexOutput(limiter, in.createOutput(name, context));
    }
}
