/**
 * A local rebuild. The nodes of the serving generation build hash ranges of the new shards as <i>partitions</i>, and each new replica
 * fetches and assembles them. See models/partitions.pml.
 */
package dev.tidemark.index.partition;
