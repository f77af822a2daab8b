/** What a search reads of one segment: its immutable content, and its deletions and attribute updates at one tick. */
package dev.tidemark.index.segment;
