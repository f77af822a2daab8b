package dev.tidemark.channel.readpoint;

import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.WitnessFile;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a relay's stored register has everything that its previous process confirmed, and that this process had
 * recovered. Such a restart is equivalent to a pause. The proof holds only for the incarnation number of the last merge on
 * this machine: a later number means that the relay has since run on another. Confined to the loop.
 */
final class RegisterWitness {
    /** The parts of a {@link RegisterState} on which other nodes rely. */
    record Promises(long mergedIncarnation, long seqNo, Map<String, Long> incarnations, long votingSetVersion) {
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

    /** The incarnation number that both peers stored for this relay on this machine, or 0. */
    private long mergedIncarnation;

    RegisterWitness(@Nullable Disk witnessDisk, RegisterState storedState) {
        file = new WitnessFile<>(witnessDisk, "register", Promises.class);
        Promises promises = file.getValue();
        if (promises != null && promises.isCoveredBy(storedState)) {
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

    /** Takes each durable {@code state} before any reply shows it. */
    void recordState(RegisterState state, boolean hasReachedFloor) {
        file.setValue(
                mergedIncarnation > 0 && (proved || hasReachedFloor)
                        ? new Promises(
                                mergedIncarnation,
                                state.tick().seqNo(),
                                state.incarnations(),
                                state.votingSet().version())
                        : null);
    }
}
