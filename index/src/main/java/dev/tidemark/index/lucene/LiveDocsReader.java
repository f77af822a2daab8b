package dev.tidemark.index.lucene;

import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** A segment with the deletions of one tick. It does not own the segment. */
final class LiveDocsReader extends FilterLeafReader {
    private final Bits liveDocs;
    private final int liveCount;

    LiveDocsReader(LeafReader segment, Bits liveDocs, int liveCount) {
        super(segment);
        this.liveDocs = liveDocs;
        this.liveCount = liveCount;
    }

    @Override
    public Bits getLiveDocs() {
        return liveDocs;
    }

    @Override
    public int numDocs() {
        return liveCount;
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return in.getCoreCacheHelper();
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    @Override
    protected void doClose() {}
}
