package dev.tidemark.transport;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.UnreadableFileException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the feature versions that a log node knows through its restart, for the nodes that are then cut off. Not thread-safe. */
final class FeatureVersionStore {
    private static final Logger LOG = LoggerFactory.getLogger(FeatureVersionStore.class);
    private static final int FORMAT_VERSION = 1;

    record FeatureVersions(Map<String, Integer> versionsByNode) {}

    private final StateFile<FeatureVersions> file;
    private final Membership membership;
    private Map<String, Integer> storedVersions;

    /** Offers the stored versions to {@code membership}. */
    FeatureVersionStore(Disk disk, Membership membership) {
        this.membership = membership;
        file = new StateFile<>(disk, "node.features", FORMAT_VERSION, FeatureVersions.class);
        try {
            file.readValue().ifPresent(stored -> membership.offerFeatureVersions(stored.versionsByNode()));
        } catch (StateFile.CorruptFileException | UnreadableFileException e) {
            LOG.error("{}; the other nodes will announce their feature versions again", e.getMessage());
        }
        storedVersions = membership.getFeatureVersions();
    }

    void storeVersions() {
        Map<String, Integer> versions = membership.getFeatureVersions();
        try {
            if (!versions.equals(storedVersions)) {
                file.writeValue(new FeatureVersions(versions));
                storedVersions = versions;
            }
        } catch (UncheckedIOException e) {
            LOG.warn("cannot store the feature versions; retrying: {}", e.getMessage());
        }
    }
}
