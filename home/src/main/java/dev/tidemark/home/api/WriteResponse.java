package dev.tidemark.home.api;

import java.util.List;

/** One result for each operation of a {@link WriteRequest}, in the same order, from the leader of {@code epochId}. */
public record WriteResponse(List<WriteResult> results, long epochId) {}
