package dev.tidemark.home.api;

import java.util.List;

/** One result for each operation of a {@link WriteRequest}, in the same order. */
public record WriteResponse(List<WriteResult> results) {}
