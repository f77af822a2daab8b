package dev.tidemark.transport;

/** The response to a request that returns no value. */
public record Acknowledgement() {}
