package dev.tidemark.protocol.shard;

import dev.tidemark.transport.Message;

/** Stops the sender's search {@code searchId}, whose client has disconnected. */
public record SearchCancellation(long searchId) implements Message {}
