package dev.tidemark.rig.audit;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A read and its response. A failed read has no label, and a 412 has no content. {@code error} may be empty. */
record Read(Query query, Call call, @Nullable Label label, Content content, String error) {
    /** An absent number. */
    static final int NONE = -1;

    enum Kind {
        GET,
        MULTI_GET,
        SEARCH,
        COUNT,
        AGGREGATION,
        /** A search of one group after the faults have ended and the region has converged. */
        FINAL_SEARCH
    }

    /** {@code group} is {@link #NONE} for the whole index. {@code slot} is that of the first document asked for. */
    record Query(Kind kind, int group, int slot, long minWatermark, long maxLagMillis) {
        boolean hasDemand() {
            return minWatermark != NONE || maxLagMillis != NONE;
        }
    }

    record Label(long watermark, long generation, long lagMillis, boolean stale) {}

    /** {@code layoutMask} has bit N set if a hit was indexed under layout N. */
    record Content(List<DocumentState> documents, int layoutMask, long documentCount, long tokenSum) {
        static final Content EMPTY = new Content(List.of(), 0, NONE, NONE);
    }

    Label requireLabel() {
        return Objects.requireNonNull(label);
    }

    long getWatermark() {
        return requireLabel().watermark();
    }

    /** Returns whether this is the state of a {@link ChangeConsumer}, which is exact at its watermark but trails real time. */
    boolean isFromConsumer() {
        return requireLabel().generation() == NONE;
    }

    boolean isAnswered() {
        return label != null && call.status() != 412;
    }

    @Override
    public String toString() {
        return query + " [" + call + "] " + label;
    }
}
