package dev.tidemark.channel.readpoint;

import dev.tidemark.core.runtime.AckMarkerFile;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a relay's stored register has everything that its previous process confirmed, and that this process had
 * recovered. Such a restart is equivalent to a pause. The proof holds only for the incarnation number of the last merge on
 * this machine: a later number means that the relay has since run on another. A relay that runs elsewhere without a merge
 * leaves no such number, so the proof also expires, and that relay votes only after {@link #EXPIRY_WAIT}.
 *
 * <p>An acknowledgement marker without a proof can still show that no other machine has one, which makes that wait unnecessary. Only the
 * machine of the last merge ever has a proof, and it regains an expired one only after that wait. Confined to the loop.
 */
final class RegisterAckMarker {
    /** The next process must start within this time. Not scaled, because every machine must use the same value. */
    static final Duration LIFETIME = Duration.ofSeconds(30);

    /** Exceeds {@link #LIFETIME} by a margin for the clock rates of two machines. */
    static final Duration EXPIRY_WAIT = LIFETIME.plusSeconds(1);

    /**
     * The parts of a {@link RegisterState} on which other nodes rely.
     *
     * @param renewalSeconds the machine's clock at the last write, rounded down; null if expired, and in an acknowledgement marker of 0.2.0
     * @param unmerged whether the relay waited in place of a merge; {@code mergedIncarnation} is then the highest that it knew
     */
    record AcknowledgedState(
            long mergedIncarnation,
            long seqNo,
            Map<String, Long> incarnations,
            long votingSetVersion,
            @Nullable Long renewalSeconds,
            boolean unmerged) {
        boolean isValidAt(long clockSeconds) {
            return renewalSeconds != null
                    && clockSeconds >= renewalSeconds
                    && clockSeconds - renewalSeconds < LIFETIME.toSeconds();
        }

        boolean isCoveredBy(RegisterState state) {
            return state.voted()
                    && state.tick().seqNo() >= seqNo
                    && state.votingSet().version() == votingSetVersion
                    && state.includesIncarnations(incarnations);
        }
    }

    private final String relay;
    private final AckMarkerFile<AcknowledgedState> file;
    private final LongSupplier machineClock;
    private boolean proved;
    private boolean unmerged;

    /** Whether this process has finished a merge since the relay last started to vote. */
    private boolean mergedInProcess;

    /** The incarnation number of the last merge or wait on this machine, or null if there is no acknowledgement marker. */
    private @Nullable Long incarnation;

    RegisterAckMarker(String relay, AckMarkerStorage storage, RegisterState storedState) {
        this.relay = relay;
        machineClock = storage.nanoClock();
        file = new AckMarkerFile<>(storage.disk(), "register", AcknowledgedState.class);
        AcknowledgedState acknowledged = file.getValue();
        boolean unexpired = acknowledged != null && acknowledged.isValidAt(getClockSeconds());
        if (acknowledged != null && (unexpired || !acknowledged.unmerged())) {
            incarnation = acknowledged.mergedIncarnation();
            unmerged = acknowledged.unmerged();
            proved = unexpired && !unmerged && acknowledged.isCoveredBy(storedState);
        }
        recordState(storedState, false, false);
    }

    /** Takes the highest incarnation number of this relay that its disk or any peer has reported. */
    boolean hasProof(long highestIncarnation) {
        return proved && incarnation != null && highestIncarnation <= incarnation;
    }

    /** Returns whether no other machine has a proof for this relay. {@code highestIncarnation} must include a peer's report. */
    boolean excludesOtherProofs(long highestIncarnation) {
        return incarnation != null && incarnation == highestIncarnation;
    }

    /** The merge supersedes the proof, which may be outdated and must not become valid under {@code mergedIncarnation}. */
    void recordMerge(long mergedIncarnation) {
        proved = false;
        unmerged = false;
        mergedInProcess = true;
        incarnation = mergedIncarnation;
    }

    /** Ends the proof, because the relay has stopped or started voting. */
    void discardProof() {
        proved = false;
        mergedInProcess = false;
        file.setValue(null);
    }

    /**
     * Takes each durable {@code state} before any reply shows it, and renews the acknowledgement marker.
     *
     * @param hasWaited whether this process has run for {@link #EXPIRY_WAIT}
     */
    void recordState(RegisterState state, boolean hasReachedFloor, boolean hasWaited) {
        if (hasReachedFloor && (mergedInProcess || hasWaited)) {
            long highestIncarnation = state.getIncarnation(relay);
            if (!mergedInProcess && !excludesOtherProofs(highestIncarnation)) {
                unmerged = true;
                incarnation = highestIncarnation;
            }
            proved = !unmerged;
        }
        file.setValue(
                incarnation == null
                        ? null
                        : new AcknowledgedState(
                                incarnation,
                                state.tick().seqNo(),
                                state.incarnations(),
                                state.votingSet().version(),
                                proved || unmerged ? getClockSeconds() : null,
                                unmerged));
    }

    private long getClockSeconds() {
        return Duration.ofNanos(machineClock.getAsLong()).toSeconds();
    }
}
