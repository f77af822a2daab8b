/** Lucene shards: apply, backfill and queries. */
package dev.tidemark.index;
