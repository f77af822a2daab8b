package dev.tidemark.channel.readpoint;

import dev.tidemark.core.runtime.WitnessFile;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a relay's stored register has everything that its previous process confirmed, and that this process had
 * recovered. Such a restart is equivalent to a pause. The proof holds only for the incarnation number of the last merge on
 * this machine: a later number means that the relay has since run on another. A relay that runs elsewhere without a merge
 * leaves no such number, so the proof also expires, and that relay votes only after {@link #EXPIRY_WAIT}. Confined to the loop.
 */
final class RegisterWitness {
    /** The next process must start within this time. Not scaled, because every machine must use the same value. */
    static final Duration LIFETIME = Duration.ofSeconds(30);

    /** Exceeds {@link #LIFETIME} by a margin for the clock rates of two machines. */
    static final Duration EXPIRY_WAIT = LIFETIME.plusSeconds(1);

    /**
     * The parts of a {@link RegisterState} on which other nodes rely.
     *
     * @param renewalSeconds the machine's clock at the last write, rounded down; null in a witness of 0.2.0
     */
    record Promises(
            long mergedIncarnation,
            long seqNo,
            Map<String, Long> incarnations,
            long votingSetVersion,
            @Nullable Long renewalSeconds) {
        boolean isValidAt(long clockSeconds) {
            return renewalSeconds != null
                    && clockSeconds >= renewalSeconds
                    && clockSeconds - renewalSeconds < LIFETIME.toSeconds();
        }

        boolean isCoveredBy(RegisterState state) {
            return state.voted()
                    && state.tick().seqNo() >= seqNo
                    && state.votingSet().version() == votingSetVersion
                    && incarnations.entrySet().stream()
                            .allMatch(entry -> state.getIncarnation(entry.getKey()) >= entry.getValue());
        }
    }

    private final WitnessFile<Promises> file;
    private final LongSupplier machineClock;
    private boolean proved;

    /** The incarnation number that both peers stored for this relay on this machine, or 0. */
    private long mergedIncarnation;

    RegisterWitness(WitnessStorage storage, RegisterState storedState) {
        machineClock = storage.nanoClock();
        file = new WitnessFile<>(storage.disk(), "register", Promises.class);
        Promises promises = file.getValue();
        if (promises != null && promises.isValidAt(getClockSeconds()) && promises.isCoveredBy(storedState)) {
            proved = true;
            mergedIncarnation = promises.mergedIncarnation();
        }
        recordState(storedState, false);
    }

    /** Takes the highest incarnation number of this relay that its disk or any peer has reported. */
    boolean hasProof(long highestIncarnation) {
        return proved && highestIncarnation <= mergedIncarnation;
    }

    /** The merge supersedes the proof, which may be outdated and must not become valid under {@code incarnation}. */
    void recordMerge(long incarnation) {
        discardProof();
        mergedIncarnation = incarnation;
    }

    /** Ends the proof, because the relay has stopped or started voting. */
    void discardProof() {
        proved = false;
        mergedIncarnation = 0;
        file.setValue(null);
    }

    /** Takes each durable {@code state} before any reply shows it, and renews the witness. */
    void recordState(RegisterState state, boolean hasReachedFloor) {
        file.setValue(
                mergedIncarnation > 0 && (proved || hasReachedFloor)
                        ? new Promises(
                                mergedIncarnation,
                                state.tick().seqNo(),
                                state.incarnations(),
                                state.votingSet().version(),
                                getClockSeconds())
                        : null);
    }

    private long getClockSeconds() {
        return Duration.ofNanos(machineClock.getAsLong()).toSeconds();
    }
}
