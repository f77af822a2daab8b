package dev.tidemark.gateway.read;

import dev.tidemark.core.ApiException;

/** The outcome of a read that obtained a read point. */
public sealed interface ReadResult<T> {
    ReadPoint point();

    /** The operation's value at {@code point}. */
    record Success<T>(ReadPoint point, T value) implements ReadResult<T> {}

    /** The operation's failure at {@code point}, or status 412 for an unmet freshness demand. */
    record Failure<T>(ReadPoint point, ApiException error) implements ReadResult<T> {}
}
