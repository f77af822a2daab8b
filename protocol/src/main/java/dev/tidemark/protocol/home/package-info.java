/** The requests that a gateway sends to the leader through {@code HomeClient.callLeader}, and their responses. */
package dev.tidemark.protocol.home;
