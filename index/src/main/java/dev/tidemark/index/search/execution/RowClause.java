package dev.tidemark.index.search.execution;

import java.util.List;

/**
 * A clause on one packed field of one segment, which requires all of {@code conditions}.
 *
 * @param selectivity an estimate of the share of the rows that match
 */
record RowClause(String fieldName, List<RowCondition> conditions, double selectivity, List<RowSource> sources) {}
