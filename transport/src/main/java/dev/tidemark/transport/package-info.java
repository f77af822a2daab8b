/** Framed messages between nodes, and TLS. */
package dev.tidemark.transport;
