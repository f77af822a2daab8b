package dev.tidemark.gateway.search;

import dev.tidemark.gateway.read.ReadPoint;

/**
 * The HTTP response to a read that obtained a read point.
 *
 * @param generation the generation that answered; 0 if the index does not exist
 */
public record ReadResponse(int status, byte[] body, ReadPoint point, long generation) {}
