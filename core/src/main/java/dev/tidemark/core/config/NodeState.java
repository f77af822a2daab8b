package dev.tidemark.core.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The stage of a node's departure from the cluster. */
public enum NodeState {
    ACTIVE,
    /** The leader is moving the node's replicas and votes to other nodes. */
    DRAINING,
    /** The node has no duty left, so it is safe to stop and to remove. */
    DRAINED;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
