/** Records, catalog and cluster configuration. */
package dev.tidemark.core;
