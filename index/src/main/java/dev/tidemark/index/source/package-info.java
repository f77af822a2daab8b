/** The stored documents of a segment, and their compression. */
package dev.tidemark.index.source;
