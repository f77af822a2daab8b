/** The adapter of Apache Ratis: every use of its classes, private fields and file formats. */
package dev.tidemark.home.consensus.ratis;
