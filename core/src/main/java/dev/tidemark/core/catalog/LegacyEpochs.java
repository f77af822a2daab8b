package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.History.Epoch;
import org.jspecify.annotations.Nullable;

/** Before cluster version 0.4 an epoch stores no cause, so its id and its length encode one. */
public final class LegacyEpochs {
    private static final long ROLLBACK_ID_PREFIX = 0x5EED_BA00_0000_0000L;
    private static final long RANDOM_ID_MASK = (1L << 40) - 1;

    private LegacyEpochs() {}

    /** Returns an id that encodes {@link EpochCause#POSSIBLE_ROLLBACK}. */
    public static long createRollbackEpochId(long randomId) {
        return ROLLBACK_ID_PREFIX | (randomId & RANDOM_ID_MASK);
    }

    /**
     * A restore leaves either an epoch of {@link History#SKIPPED_SEQ_NO_COUNT} positions and a tick, or an epoch of one position whose
     * successor has the same id. A re-seed looks like an election.
     */
    static EpochCause inferCause(Epoch epoch, long lastSeqNo, @Nullable Epoch successor) {
        if (lastSeqNo - epoch.firstSeqNo() == History.SKIPPED_SEQ_NO_COUNT
                || new Epoch(epoch.id(), epoch.firstSeqNo() + 1).equals(successor)) {
            return EpochCause.RESTORE;
        }
        return epoch.id() == createRollbackEpochId(epoch.id()) ? EpochCause.POSSIBLE_ROLLBACK : EpochCause.ELECTION;
    }
}
