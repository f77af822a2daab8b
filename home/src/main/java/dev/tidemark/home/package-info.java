/** Sequencer, Raft and the document store. */
package dev.tidemark.home;
