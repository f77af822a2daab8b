package dev.tidemark.transport;

/** A message that is answered by one record of type {@code R}. The transport delivers it at most once. */
public interface Request<R> {
    Class<R> getResponseType();
}
