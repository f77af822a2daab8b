package dev.tidemark.transport;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.resources.NodeResources;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.HeapBudget;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.random.RandomGenerator;

/**
 * The environment of one role: real in a node process, simulated in a test.
 *
 * @param loop the role's event loop
 * @param random for use on {@code loop} only
 * @param resources shared by the roles of the node
 */
public record RoleContext(
        NodeSpec node,
        Membership membership,
        Settings settings,
        Endpoint endpoint,
        EventLoop loop,
        RandomGenerator random,
        MeterRegistry metrics,
        NodeResources resources) {

    /** Returns whether {@code nodeName} is a known node of this node's region. */
    public boolean isInRegion(String nodeName) {
        return getTopology()
                .findNode(nodeName)
                .filter(other -> other.region().equals(node.region()))
                .isPresent();
    }

    public HeapBudget getHeapBudget() {
        return resources.getMemory().getHeapBudget();
    }

    public Topology getTopology() {
        return membership.getTopology();
    }
}
