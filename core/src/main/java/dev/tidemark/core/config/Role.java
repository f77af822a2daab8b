package dev.tidemark.core.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** A function of a node. One process runs one or more roles. */
public enum Role {
    LOG,
    RELAY,
    INDEX,
    GATEWAY;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
