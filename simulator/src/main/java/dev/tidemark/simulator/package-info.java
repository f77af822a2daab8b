/** A seeded clock, network and disk, on which tests and the rig run the protocol classes. */
package dev.tidemark.simulator;
