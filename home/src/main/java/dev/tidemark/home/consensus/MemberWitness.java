package dev.tidemark.home.consensus;

import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.WitnessDirectory;
import dev.tidemark.core.runtime.WitnessFile;
import java.util.Objects;
import java.util.Optional;

/**
 * Records in the {@link WitnessDirectory} an upper bound on this member's votes, acknowledgements and commits, each before
 * another node can learn of it. {@code models/log_restart.pml} checks what it must include. Thread-safe.
 */
public final class MemberWitness {
    /**
     * Every promise of {@code identity} is within {@code floors}, unless the node has a later {@code incarnation}.
     *
     * @param confirmedLog the highest entry that the member has acknowledged or committed under this witness. The log
     *     floor may be higher, because it starts from the logs of the other members.
     */
    public record Promises(MemberIdentity identity, long incarnation, Floors floors, LogPosition confirmedLog) {
        public Promises {
            // A witness of version 0.2.0 lacks the component.
            confirmedLog = Objects.requireNonNullElse(confirmedLog, LogPosition.NONE);
        }
    }

    private final WitnessFile<Promises> file;

    public MemberWitness(Settings settings) {
        file = new WitnessFile<>(WitnessDirectory.openDisk(settings), "log", Promises.class);
    }

    public synchronized Optional<Promises> findPromises(MemberIdentity identity) {
        return Optional.ofNullable(file.getValue())
                .filter(promises -> promises.identity().equals(identity));
    }

    /** Starts from the {@code floors} with which {@code identity} has recovered, before it takes part in Raft. */
    public synchronized void startRecording(MemberIdentity identity, long incarnation, Floors floors) {
        // Other floors mean that the recovery has rejected this witness, as after the second restore of one backup.
        LogPosition confirmedLog = findPromises(identity)
                .filter(promises -> promises.incarnation() == incarnation
                        && promises.floors().equals(floors))
                .map(Promises::confirmedLog)
                .orElse(LogPosition.NONE);
        file.setValue(new Promises(identity, incarnation, floors, confirmedLog));
    }

    /** Has the effect of a reboot. */
    public synchronized void deletePromises() {
        file.setValue(null);
    }

    public synchronized void recordPromise(long term, LogPosition log) {
        Promises promises = file.getValue();
        if (promises != null) {
            file.setValue(new Promises(
                    promises.identity(),
                    promises.incarnation(),
                    promises.floors().raiseTo(term, log),
                    log.compareTo(promises.confirmedLog()) > 0 ? log : promises.confirmedLog()));
        }
    }
}
