package dev.tidemark.gateway.http;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** When a request reached its socket, and the changes before it on its connection, whose effects its client expects it to see. Thread-safe. */
public final class RequestArrival {
    /** A shorter delay is ordinary scheduling. */
    private static final Duration MIN_DELAY = Duration.ofMillis(250);

    private final AtomicLong nanoTime;
    private final Map<String, Long> changeSeqNosByIndexName;

    /** The requests of a connection share {@code changeSeqNosByIndexName}. */
    RequestArrival(long nanoTime, Map<String, Long> changeSeqNosByIndexName) {
        this.nanoTime = new AtomicLong(nanoTime);
        this.changeSeqNosByIndexName = changeSeqNosByIndexName;
    }

    void setNanoTime(long arrivalNanos) {
        nanoTime.set(arrivalNanos);
    }

    void lowerNanoTime(long maxNanos) {
        nanoTime.updateAndGet(current -> current - maxNanos < 0 ? current : maxNanos);
    }

    /** Returns the time since the arrival. Except for a read, that includes a pause of this process. */
    public Duration readDelay() {
        return Duration.ofNanos(System.nanoTime() - nanoTime.get());
    }

    /** Returns whether the request has waited so long that its client may have abandoned it. */
    public boolean isDelayed() {
        return readDelay().compareTo(MIN_DELAY) >= 0;
    }

    /** Records that this request has created or changed the index that has {@code indexName} at {@code seqNo}. */
    public void recordChange(String indexName, long seqNo) {
        changeSeqNosByIndexName.put(indexName, seqNo);
    }

    /** Returns the position of the last change of any of {@code indexNames} that precedes this request in its pipeline, or 0. */
    public long getPrecedingChangeSeqNo(List<String> indexNames) {
        return indexNames.stream()
                .mapToLong(name -> changeSeqNosByIndexName.getOrDefault(name, 0L))
                .reduce(0, Math::max);
    }
}
