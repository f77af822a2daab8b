package dev.tidemark.transport;

import dev.tidemark.core.config.Role;
import java.util.List;

/**
 * One role of one node.
 *
 * @param via the nodes that forward to {@code node}, nearest first; empty for a direct connection. The sender's
 *     address that a handler receives has the reverse route.
 */
public record Address(String node, Role role, List<String> via) {
    public Address(String node, Role role) {
        this(node, role, List.of());
    }
}
