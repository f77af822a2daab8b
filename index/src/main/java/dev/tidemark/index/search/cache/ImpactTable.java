package dev.tidemark.index.search.cache;

import java.util.Arrays;

/**
 * One thread's table of impact numbers by doc id, through which two lists of similar density are joined without an
 * unpredictable branch. An element is a version above an impact number, so the table needs no clearing between uses.
 */
public final class ImpactTable {
    static final int IMPACT_BITS = 12;
    static final int SIZE = 1 << 14;

    final int[] elements = new int[SIZE];
    private int version;

    /** Returns a base for new elements that exceeds all present ones. */
    int advanceVersion() {
        version += 1 << IMPACT_BITS;
        if (version < 0) {
            Arrays.fill(elements, 0);
            version = 1 << IMPACT_BITS;
        }
        return version;
    }
}
