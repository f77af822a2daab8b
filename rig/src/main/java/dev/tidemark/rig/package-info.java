/** Local cluster, demo, benchmarks, audit and simulation, with their commands. */
package dev.tidemark.rig;
