/** Parsing a search, and reducing its results. */
package dev.tidemark.query;
