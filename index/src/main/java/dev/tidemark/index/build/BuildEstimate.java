package dev.tidemark.index.build;

/**
 * The expected costs of one build.
 *
 * @param resultBytes the new files of the result, without those that are hard links
 * @param temporaryBytes the further disk space that the build needs until it ends
 * @param heapBytes the heap of all its threads
 */
public record BuildEstimate(
        BuildMethod method, long documentCount, long resultBytes, long temporaryBytes, long heapBytes, long cpuNanos) {}
