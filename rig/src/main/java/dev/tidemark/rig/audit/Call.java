package dev.tidemark.rig.audit;

import java.util.Locale;

/**
 * One HTTP exchange. Times are on the auditor's monotonic clock, since the start of the audit.
 *
 * @param status the HTTP status of the response or bulk item, {@link #NO_RESPONSE} or {@link #NOT_SENT}
 */
record Call(String region, String gateway, long sentNanos, long receivedNanos, int status) {
    static final int NO_RESPONSE = 0;
    static final int NOT_SENT = -1;

    Call withStatus(int newStatus) {
        return new Call(region, gateway, sentNanos, receivedNanos, newStatus);
    }

    static String formatTime(long nanos) {
        return String.format(Locale.ROOT, "%.3fs", nanos / 1e9);
    }

    @Override
    public String toString() {
        return formatTime(sentNanos) + ".." + formatTime(receivedNanos) + " " + region + " " + gateway + " status "
                + status;
    }
}
