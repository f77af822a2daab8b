/** HTTP API, scatter and gather. */
package dev.tidemark.gateway;
