package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
    @Test
    void executesEveryWrite() {
        NodeSpec node = new NodeSpec("home-1", "home", List.of(Role.LOG, Role.INDEX), "", 0, 0, 0, Map.of());

        assertThat(LeaderWarmUp.startWarmUp(new Topology("home", List.of(node)))
                        .join()
                        .results())
                .isNotEmpty()
                .allMatch(result -> result.error() == null);
    }
}
