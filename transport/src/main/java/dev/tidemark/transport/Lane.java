package dev.tidemark.transport;

/** A class of traffic. Each lane has its own connections, so that one never queues behind another in a socket. */
public enum Lane {
    /** Small, latency-critical messages: credits, probes, reports and read-point exchanges. */
    CONTROL,
    /** Client work: writes and shard searches. */
    REQUEST,
    /** Channel batches. Striped over several connections between regions. */
    LIVE,
    /** Backfill chunks and file copies. Striped over several connections between regions. */
    BULK,
    /** Erasure-coded channel batches on a lossy link. Striped over so many connections that a lost packet delays few messages. */
    CODED;

    /** See journal/packet-loss.md. */
    public static final int CODED_CONNECTION_COUNT = 64;
}
