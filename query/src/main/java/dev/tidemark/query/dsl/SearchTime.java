package dev.tidemark.query.dsl;

import org.jspecify.annotations.Nullable;

/**
 * The value of {@code now} in one search. A result depends on the time exactly if its computation has called {@link
 * #readMillis}. Not thread-safe.
 */
public final class SearchTime {
    private final long nowMillis;
    private final @Nullable SearchTime parent;
    private boolean read;

    public SearchTime(long nowMillis) {
        this(nowMillis, null);
    }

    private SearchTime(long nowMillis, @Nullable SearchTime parent) {
        this.nowMillis = nowMillis;
        this.parent = parent;
    }

    /** Returns the same time for one part of the search. A read of the result is also a read of this instance. */
    public SearchTime createChild() {
        return new SearchTime(nowMillis, this);
    }

    public long readMillis() {
        read = true;
        return parent == null ? nowMillis : parent.readMillis();
    }

    public boolean wasRead() {
        return read;
    }
}
