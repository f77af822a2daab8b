package dev.tidemark.channel.readpoint;

import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.WitnessFile;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a relay's stored register has everything that its previous process confirmed, and that this process had
 * recovered. Such a restart is equivalent to a pause. Confined to the loop.
 */
final class RegisterWitness {
    /** The parts of a {@link RegisterState} on which other nodes rely. */
    record Promises(long seqNo, Map<String, Long> incarnations, long votingSetVersion) {
        boolean isCoveredBy(RegisterState state) {
            return state.voted()
                    && state.tick().seqNo() >= seqNo
                    && state.votingSet().version() == votingSetVersion
                    && incarnations.entrySet().stream()
                            .allMatch(entry -> state.getIncarnation(entry.getKey()) >= entry.getValue());
        }
    }

    private final WitnessFile<Promises> file;
    private boolean proved;

    RegisterWitness(@Nullable Disk witnessDisk, RegisterState storedState) {
        file = new WitnessFile<>(witnessDisk, "register", Promises.class);
        Promises promises = file.getValue();
        proved = promises != null && promises.isCoveredBy(storedState);
        recordState(storedState, false);
    }

    boolean hasProof() {
        return proved;
    }

    /** Ends the proof, because the relay has stopped or started voting. */
    void discardProof() {
        proved = false;
        file.setValue(null);
    }

    /** Takes each durable {@code state} before any reply shows it. */
    void recordState(RegisterState state, boolean hasReachedFloor) {
        file.setValue(
                proved || hasReachedFloor
                        ? new Promises(
                                state.tick().seqNo(),
                                state.incarnations(),
                                state.votingSet().version())
                        : null);
    }
}
