/** The life cycle of a member of the replicated log: recovery from old, empty and corrupt disks, membership and leadership. */
package dev.tidemark.home.consensus.member;
