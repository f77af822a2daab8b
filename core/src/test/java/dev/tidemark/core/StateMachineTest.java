package dev.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StateMachineTest {
    private sealed interface State {}

    private record Open() implements State {}

    private record Closed() implements State {}

    @Test
    void acceptsOnlyListedTransitions() {
        StateMachine<State> machine = new StateMachine<>(Map.of(Open.class, Set.of(Closed.class)), new Open());
        assertThatIllegalStateException().isThrownBy(() -> machine.transitionTo(new Open()));

        machine.transitionTo(new Closed());
        assertThatIllegalStateException()
                .isThrownBy(() -> machine.transitionTo(new Open()))
                .withMessage("illegal transition from Closed[] to Open[]");
        assertThat(machine.getState()).isEqualTo(new Closed());
    }
}
