package dev.tidemark.rig.bench;

/** Names and name prefixes in {@link Measurements}. Requests are filed under the second of their scheduled time. */
final class Series {
    /** Acknowledgement latency, once per saved write. */
    static final String WRITE = "write";

    /** Acknowledgement latency, once per saved increment. */
    static final String INCREMENT = "increment";

    /** Writes that changed nothing: a no-op, or the loser of a race with a create or a delete. */
    static final String UNCHANGED_WRITE = "unchanged-write";

    /** Latency, followed by {@code region/class/repeated} or {@code region/class/unique}. */
    static final String SEARCH = "search/";

    /** Followed by the region. */
    static final String LAG = "lag/";

    /** {@link #LAG} from the acknowledgement instead of the scheduled time, followed by the region. */
    static final String ACKNOWLEDGED_LAG = "acknowledged-lag/";

    /** The part of {@link #LAG} that deletes have, followed by the region. */
    static final String DELETE_LAG = "delete-lag/";

    /** Acknowledgement latency, once per saved write of the {@link BatchJob}, under the second of the response. */
    static final String BATCH_WRITE = "batch-write";

    static final String FAILED_BATCH_WRITE = "failed-batch-write";

    /** A sample of the writes, followed by {@code region/stage}. */
    static final String LAG_STAGE = "lag-stage/";

    /** Lag of the writes that an outage delayed, followed by the region. */
    static final String OUTAGE_LAG = "outage-lag/";

    /** The {@code lag_ms} that probes were told, followed by the region. */
    static final String REPORTED_LAG = "reported-lag/";

    /** From the scheduled time to the write to the socket, followed by the kind of request. */
    static final String DELAY = "delay/";

    /** Followed by {@code kind of request/status}. */
    static final String FAILURE = "failure/";

    /** The failures of the measured searches once more, followed by the class. */
    static final String FAILED_SEARCH = "failed-search/";

    /** Repeated attempts, followed by the kind of request. */
    static final String RETRY = "retry/";

    /** Microseconds of CPU time, followed by the roles of the processes. */
    static final String CPU = "cpu/";

    /** Bytes, followed by {@code region/lane}. */
    static final String WAN = "wan/";

    private Series() {}
}
