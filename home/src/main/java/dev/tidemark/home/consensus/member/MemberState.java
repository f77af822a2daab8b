package dev.tidemark.home.consensus.member;

import dev.tidemark.core.StateMachine;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.ratis.RatisMember;
import java.util.Map;
import java.util.Set;

/** The states of a {@link MemberSupervisor}. */
sealed interface MemberState {
    /** No server runs, and the node cannot report its status. */
    record Stopped() implements MemberState {}

    /** As {@link Stopped}, after a failure. {@code timer} opens the disk again. */
    record AwaitingReopen(EventLoop.Timer timer) implements MemberState {}

    /** The node belongs to no group. */
    record Empty(MemberIdentity identity) implements MemberState {}

    /** A state in which a server runs. */
    sealed interface Running extends MemberState {
        RatisMember member();
    }

    /** The member takes no part in Raft until {@link LogRecovery} has decided. */
    record Inactive(RatisMember member) implements Running {}

    /** The member takes part in Raft, and must apply {@code target} before it counts as recovered. */
    record CatchingUp(RatisMember member, LogPosition target) implements Running {}

    /** The member is in the configuration, and has applied all that was committed before its start. */
    record Recovered(RatisMember member) implements Running {}

    /** As {@link Stopped}, for a node that has left the group, until the topology lists it again. It keeps its data. */
    record Spare() implements MemberState {}

    /** The role has ended. */
    record Closed() implements MemberState {}

    /** A server that restarts for a checkpoint passes from {@link Inactive} to the state that it had before. */
    static StateMachine<MemberState> createStateMachine() {
        return new StateMachine<>(
                Map.of(
                        Stopped.class,
                        Set.of(
                                Stopped.class,
                                AwaitingReopen.class,
                                Empty.class,
                                Inactive.class,
                                Spare.class,
                                Closed.class),
                        Spare.class,
                        Set.of(Stopped.class),
                        AwaitingReopen.class,
                        Set.of(Stopped.class),
                        Empty.class,
                        Set.of(Stopped.class),
                        Inactive.class,
                        Set.of(Stopped.class, CatchingUp.class, Recovered.class),
                        CatchingUp.class,
                        Set.of(Stopped.class, CatchingUp.class, Recovered.class),
                        Recovered.class,
                        Set.of(Stopped.class)),
                new Stopped());
    }
}
