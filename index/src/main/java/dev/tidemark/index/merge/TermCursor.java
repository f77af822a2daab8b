package dev.tidemark.index.merge;

import java.io.IOException;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The ascending terms of one input of a {@link TermMerger}. */
public interface TermCursor {
    /** Returns the next term, which is valid until the next call, or null after the last. */
    @Nullable
    BytesRef readTerm() throws IOException;
}
