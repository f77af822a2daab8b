package dev.tidemark.home.consensus;

/**
 * What a recovered log node tells the others about its speed.
 *
 * @param asLeader the delays for which it has recently handed over, if they ended with its leadership; else {@link ResourceDelays#NONE}
 */
public record DelayReport(ResourceDelays current, ResourceDelays asLeader) {}
