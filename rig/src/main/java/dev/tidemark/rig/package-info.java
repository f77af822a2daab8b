/** Local cluster, WAN emulator, workload and history checker. */
package dev.tidemark.rig;
