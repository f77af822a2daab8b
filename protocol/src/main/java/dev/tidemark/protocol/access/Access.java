package dev.tidemark.protocol.access;

import java.util.Locale;

/** The privilege that a route needs. Each level includes the levels before it. */
public enum Access {
    READ,
    WRITE,
    ADMIN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
