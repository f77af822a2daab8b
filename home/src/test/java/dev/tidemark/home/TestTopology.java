package dev.tidemark.home;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The regions {@code us} and {@code eu} with three nodes each; those of {@code us} are the log nodes. */
public final class TestTopology {
    public static final Topology TOPOLOGY = createTopology();

    private TestTopology() {}

    private static Topology createTopology() {
        List<NodeSpec> nodes = new ArrayList<>();
        for (String region : List.of("us", "eu")) {
            List<Role> roles =
                    region.equals("us") ? List.of(Role.values()) : List.of(Role.RELAY, Role.INDEX, Role.GATEWAY);
            for (int number = 1; number <= 3; number++) {
                nodes.add(new NodeSpec(region + "-" + number, region, roles, "127.0.0.1", 0, 0, 0, Map.of()));
            }
        }
        return new Topology("us", nodes);
    }
}
