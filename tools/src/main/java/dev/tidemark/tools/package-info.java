/** What the commands share: the HTTP client, file loading, cluster set-up and terminal output. */
package dev.tidemark.tools;
