package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeLoadTest {

    @Test
    void admitsAReadThatBeganBeforeTheNodeWasKnown() {
        long readStartNanos = 1_000;
        NodeLoad load = new NodeLoad("a", readStartNanos + 1);

        assertThat(load.checkCallLimit(readStartNanos)).isTrue();
    }
}
