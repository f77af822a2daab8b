package dev.tidemark.core;

import java.util.Map;
import java.util.Set;

/** Holds one state of the sealed type {@code S}, and rejects each transition that is not listed. One thread makes all transitions, and any may read the state. */
public final class StateMachine<S> {
    private final Map<Class<? extends S>, Set<Class<? extends S>>> transitions;
    private volatile S state;

    /** {@code transitions} maps each state to its successors. A state that may replace itself lists itself. */
    public StateMachine(Map<Class<? extends S>, Set<Class<? extends S>>> transitions, S initialState) {
        this.transitions = transitions;
        state = initialState;
    }

    public S getState() {
        return state;
    }

    public void transitionTo(S next) {
        if (!transitions.getOrDefault(state.getClass(), Set.of()).contains(next.getClass())) {
            throw new IllegalStateException("illegal transition from " + state + " to " + next);
        }
        state = next;
    }
}
