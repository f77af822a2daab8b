/** The replicated log of the home region: Apache Ratis, made safe against old, empty and corrupt disks. */
package dev.tidemark.home.consensus;
