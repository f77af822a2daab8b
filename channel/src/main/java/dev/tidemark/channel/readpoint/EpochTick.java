package dev.tidemark.channel.readpoint;

import dev.tidemark.core.record.Tick;

/** A tick and its epoch, which identifies its history. {@code epochId} is 0 for a tick from a node or a file of release 0.3.0. */
record EpochTick(Tick tick, long epochId) {
    static final EpochTick ZERO = new EpochTick(Tick.ZERO, 0);

    /** At equal positions, returns this tick, unless only {@code other} can have an epoch. */
    EpochTick raiseTo(EpochTick other) {
        return other.tick.seqNo() > tick.seqNo() || (epochId == 0 && other.tick.equals(tick)) ? other : this;
    }
}
