/** The replicated log of the home region: its interfaces, messages and rules, which do not depend on a Raft library. */
package dev.tidemark.home.consensus;
