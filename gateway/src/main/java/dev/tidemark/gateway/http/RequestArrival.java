package dev.tidemark.gateway.http;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** When a request reached its socket, and the changes before it on its connection, whose effects its client expects it to see. Thread-safe. */
public final class RequestArrival {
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

    /** Returns the time since the arrival. For an administrative request, that includes a pause of this process. */
    public Duration readDelay() {
        return Duration.ofNanos(System.nanoTime() - nanoTime.get());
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
