package dev.tidemark.gateway.http;

/** The privilege that a route needs. Each level includes the levels before it. */
public enum Access {
    READ,
    WRITE,
    ADMIN
}
