/** Builds final segments in one pass from the segments of another generation. See journal/one-pass-builder.md. */
package dev.tidemark.index.build;
