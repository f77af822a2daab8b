package dev.tidemark.rig.simulation;

import dev.tidemark.transport.Lane;

/** A bug that a test plants in every node, to show that a checker finds it. */
interface Defect {
    Defect NONE = message -> message;

    /** Returns the message, request or response that a node sends instead of {@code message}. */
    Object replaceMessage(Object message);

    /** Returns the lane that a node uses instead of {@code lane}. */
    default Lane replaceLane(Lane lane) {
        return lane;
    }
}
