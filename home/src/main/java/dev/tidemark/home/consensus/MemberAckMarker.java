package dev.tidemark.home.consensus;

import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.AckMarkerDirectory;
import dev.tidemark.core.runtime.AckMarkerFile;
import java.util.Objects;
import java.util.Optional;

/**
 * Records in the {@link AckMarkerDirectory} an upper bound on this member's votes, acknowledgements and commits, each before
 * another node can learn of it. {@code models/log_restart.pml} checks what it must include. Thread-safe.
 */
public final class MemberAckMarker {
    /**
     * Every promise of {@code identity} is within {@code floors}, unless the node has a later {@code incarnation}.
     *
     * @param confirmedLog the highest entry that the member has acknowledged or committed under this acknowledgement marker. The log
     *     floor may be higher, because it starts from the logs of the other members.
     */
    public record AcknowledgedState(
            MemberIdentity identity, long incarnation, VoteLowerBounds floors, LogPosition confirmedLog) {
        public AcknowledgedState {
            // An acknowledgement marker of version 0.2.0 lacks the component.
            confirmedLog = Objects.requireNonNullElse(confirmedLog, LogPosition.NONE);
        }
    }

    private final AckMarkerFile<AcknowledgedState> file;

    public MemberAckMarker(Settings settings) {
        file = new AckMarkerFile<>(AckMarkerDirectory.openDisk(settings), "log", AcknowledgedState.class);
    }

    public synchronized Optional<AcknowledgedState> findAcknowledgedState(MemberIdentity identity) {
        return Optional.ofNullable(file.getValue())
                .filter(acknowledged -> acknowledged.identity().equals(identity));
    }

    /** Starts from the {@code floors} with which {@code identity} has recovered, before it takes part in Raft. */
    public synchronized void startRecording(MemberIdentity identity, long incarnation, VoteLowerBounds floors) {
        // Other floors mean that the recovery has rejected this acknowledgement marker, as after the second restore of
        // one backup.
        LogPosition confirmedLog = findAcknowledgedState(identity)
                .filter(acknowledged -> acknowledged.incarnation() == incarnation
                        && acknowledged.floors().equals(floors))
                .map(AcknowledgedState::confirmedLog)
                .orElse(LogPosition.NONE);
        file.setValue(new AcknowledgedState(identity, incarnation, floors, confirmedLog));
    }

    /** Has the effect of a reboot. */
    public synchronized void deleteAcknowledgedState() {
        file.setValue(null);
    }

    public synchronized void recordAcknowledgement(long term, LogPosition log) {
        AcknowledgedState acknowledged = file.getValue();
        if (acknowledged != null) {
            file.setValue(new AcknowledgedState(
                    acknowledged.identity(),
                    acknowledged.incarnation(),
                    acknowledged.floors().raiseTo(term, log),
                    log.compareTo(acknowledged.confirmedLog()) > 0 ? log : acknowledged.confirmedLog()));
        }
    }
}
