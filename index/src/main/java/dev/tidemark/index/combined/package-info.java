/**
 * The postings of frequent terms in memory, with one list per term for the fields that are searched together. They are derived from
 * a segment's files. See journal/search-operators.md.
 */
package dev.tidemark.index.combined;
