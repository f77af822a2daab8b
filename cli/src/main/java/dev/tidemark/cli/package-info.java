/** Wires roles into a process; the commands. */
package dev.tidemark.cli;
