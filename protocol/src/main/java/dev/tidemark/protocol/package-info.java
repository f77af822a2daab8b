/** The messages between roles, and between the commands and a gateway. */
package dev.tidemark.protocol;
