package dev.tidemark.index.lucene;

import dev.tidemark.index.runtime.BulkExecutor;
import java.io.IOException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.RateLimitedIndexOutput;
import org.apache.lucene.store.RateLimiter;

/** The output of one flush or merge of a backfill. Its writes are the points at which that work pauses. */
final class ThrottledDirectory extends FilterDirectory {
    /** A few milliseconds of encoding postings. */
    private static final long BYTES_PER_CHECK = 64 << 10;

    private final RateLimiter limiter;

    ThrottledDirectory(Directory delegate, BulkExecutor.Throttle throttle) {
        super(delegate);
        limiter = new RateLimiter() {
            @Override
            public long pause(long byteCount) {
                throttle.awaitTurn();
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
