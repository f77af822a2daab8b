package dev.tidemark.home.consensus;

import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.WitnessDirectory;
import dev.tidemark.core.runtime.WitnessFile;
import java.util.Optional;

/**
 * Records in the {@link WitnessDirectory} an upper bound on this member's votes, acknowledgements and commits, each before
 * another node can learn of it. {@code models/log_restart.pml} checks what it must include. Thread-safe.
 */
final class MemberWitness {
    /** Every promise of {@code identity} is within {@code floors}, unless the node has a later {@code incarnation}. */
    record Promises(MemberIdentity identity, long incarnation, Floors floors) {}

    private final WitnessFile<Promises> file;

    MemberWitness(Settings settings) {
        file = new WitnessFile<>(WitnessDirectory.openDisk(settings), "log", Promises.class);
    }

    synchronized Optional<Promises> findPromises(MemberIdentity identity) {
        return Optional.ofNullable(file.getValue())
                .filter(promises -> promises.identity().equals(identity));
    }

    /** Starts from the {@code floors} with which {@code identity} has recovered, before it takes part in Raft. */
    synchronized void startRecording(MemberIdentity identity, long incarnation, Floors floors) {
        file.setValue(new Promises(identity, incarnation, floors));
    }

    synchronized void recordPromise(long term, LogPosition log) {
        Promises promises = file.getValue();
        if (promises != null) {
            file.setValue(new Promises(
                    promises.identity(),
                    promises.incarnation(),
                    promises.floors().raiseTo(term, log)));
        }
    }
}
