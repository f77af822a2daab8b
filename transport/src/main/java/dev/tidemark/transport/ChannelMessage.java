package dev.tidemark.transport;

/** A message of the subscription protocol, to which the reorder, duplicate and drop ratios apply on every hop. */
public interface ChannelMessage extends Message {}
