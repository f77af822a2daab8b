package dev.tidemark.home.flow;

/**
 * Decides when delayed searches do not lower the {@link LowPriorityLimit}. Under that limit, a paced feed queues and is refused just as a
 * batch job is, so it would never be classified as paced again. Only a higher limit shows that its demand is bounded. Times are in
 * seconds. Not thread-safe.
 */
final class DemandProbe {
    /** Covers the growth of the limit to the regions' capacity. */
    private static final double PROBE_SECONDS = 15;

    /** A batch job that its own client limits would extend a probe until it ends. */
    private static final double MAX_PROBE_SECONDS = 60;

    /** A probe lasts this long after each sign that the demand is below the limit. */
    private static final double EXTENSION_SECONDS = 5;

    /** The backlog of a batch job is constant, so one that falls to this part of its lowest value is such a sign. */
    private static final double DRAINED_RATIO = 0.95;

    /** A probe follows refusals of this duration. It doubles with each probe, since a batch job delays searches in all of them. */
    private static final double MIN_DELAY_SECONDS = 10;

    private static final double MAX_DELAY_SECONDS = 160;

    /** After this time outside a probe without a refusal, the delay returns to its minimum. */
    private static final double MAX_REFUSAL_INTERVAL_SECONDS = 15;

    private double delaySeconds = MIN_DELAY_SECONDS;
    private double delayStartTime;
    private long lowestBacklogBytes;
    private double lastRefusalTime = Double.NEGATIVE_INFINITY;
    private double probeStartTime;
    private double probeEndTime = Double.NEGATIVE_INFINITY;

    /** Records the refusal of a low-priority write while delayed searches lower the limit. */
    void recordRefusal(double time) {
        if (time - Math.max(lastRefusalTime, probeEndTime) > MAX_REFUSAL_INTERVAL_SECONDS) {
            delaySeconds = MIN_DELAY_SECONDS;
            delayStartTime = time;
        }
        lastRefusalTime = time;
        if (time - Math.max(delayStartTime, probeEndTime) >= delaySeconds) {
            probeStartTime = time;
            probeEndTime = time + PROBE_SECONDS;
            lowestBacklogBytes = Long.MAX_VALUE;
            delaySeconds = Math.min(MAX_DELAY_SECONDS, 2 * delaySeconds);
        }
    }

    /** Records the size of the unanswered low-priority requests when one arrives. */
    void recordBacklog(double time, long backlogBytes) {
        if (backlogBytes < DRAINED_RATIO * lowestBacklogBytes) {
            lowestBacklogBytes = backlogBytes;
            extendProbe(time);
        }
    }

    /** Has no effect between probes. */
    void extendProbe(double time) {
        if (isProbing(time)) {
            probeEndTime = Math.clamp(time + EXTENSION_SECONDS, probeEndTime, probeStartTime + MAX_PROBE_SECONDS);
        }
    }

    boolean isProbing(double time) {
        return time < probeEndTime;
    }
}
