/** Records, catalog, mappings and cluster configuration. */
package dev.tidemark.core;
