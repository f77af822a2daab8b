package dev.tidemark.transport;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.catalog.Membership.Snapshot;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.UnreadableFileException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps through a restart what a node has learned from snapshots that it has not adopted. Not thread-safe. */
final class ObservationStore {
    private static final Logger LOG = LoggerFactory.getLogger(ObservationStore.class);
    private static final int FORMAT_VERSION = 1;

    /** See {@link Membership#getHighestResumeSeqNo} and {@link Membership#findRemovalSnapshot}. */
    record Observations(long highestResumeSeqNo, @Nullable Snapshot removalSnapshot) {}

    private final StateFile<Observations> file;
    private final Membership membership;
    private Observations storedObservations = new Observations(0, null);

    ObservationStore(Disk disk, Membership membership) {
        this.membership = membership;
        file = new StateFile<>(disk, "node.observations", FORMAT_VERSION, Observations.class);
    }

    void loadObservations() {
        try {
            file.readValue().ifPresent(stored -> {
                membership.observeResumeSeqNo(stored.highestResumeSeqNo());
                if (stored.removalSnapshot() != null) {
                    membership.recordRemoval(stored.removalSnapshot());
                }
            });
        } catch (StateFile.CorruptFileException | UnreadableFileException e) {
            LOG.error("{}; the topology gossip will repeat what the other nodes know", e.getMessage());
        }
    }

    void storeObservations() {
        Observations observations = collectObservations();
        try {
            if (!observations.equals(storedObservations)) {
                file.writeValue(observations);
                storedObservations = observations;
            }
        } catch (UncheckedIOException e) {
            LOG.warn("cannot store the observed restore and removal; retrying: {}", e.getMessage());
        }
    }

    private Observations collectObservations() {
        return new Observations(
                membership.getHighestResumeSeqNo(),
                membership.findRemovalSnapshot().orElse(null));
    }
}
