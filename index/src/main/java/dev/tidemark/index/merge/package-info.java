/** Passes the postings of several segments to the postings writer, for merges and builds. */
package dev.tidemark.index.merge;
