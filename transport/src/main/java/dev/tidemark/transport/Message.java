package dev.tidemark.transport;

/**
 * A one-way message: a record that {@code Json.BINARY_MAPPER} can serialize. Its simple class name identifies it on
 * the wire. A message is immutable once sent, its arrays included.
 */
public interface Message {}
