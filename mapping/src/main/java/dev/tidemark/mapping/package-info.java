/** Field types and analysis. */
package dev.tidemark.mapping;
