package dev.tidemark.rig.simulation;

import dev.tidemark.core.config.Topology;
import dev.tidemark.simulator.Simulation;

/** The checker of one invariant. A violation ends the simulation after the current event. */
abstract class Checker {
    /** What the checkers compare the nodes' behaviour with. */
    record Reference(Simulation simulation, Topology topology, CommittedHistory history, PublishedPoints points) {}

    final Simulation simulation;
    final Topology topology;
    final CommittedHistory history;
    final PublishedPoints points;
    private final String invariant;

    Checker(String invariant, Reference reference) {
        this.invariant = invariant;
        simulation = reference.simulation();
        topology = reference.topology();
        history = reference.history();
        points = reference.points();
    }

    final void reportViolation(String description) {
        simulation.reportFailure(new AssertionError(invariant + ": " + description));
    }
}
