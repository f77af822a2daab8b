/**
 * Executes any Lucene query a batch of documents at a time. {@link dev.tidemark.index.search.execution.QueryPlanner}
 * compiles it, once per shard, to a tree of plans. For each segment a plan opens a tree of matchers, which only find
 * documents, and a tree of scorers, which score those that remain. See journal/batch-executor.md.
 */
package dev.tidemark.index.search.execution;
