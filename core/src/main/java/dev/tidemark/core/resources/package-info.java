/** The threads, the memory and the load state of a node. */
package dev.tidemark.core.resources;
