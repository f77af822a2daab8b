package dev.tidemark.transport;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.UnreadableFileException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps {@link Membership#listKnownRegions} through a restart. That distinguishes a configured region that was removed from one that is
 * newer than the disk. Not thread-safe.
 */
final class KnownRegionStore {
    private static final Logger LOG = LoggerFactory.getLogger(KnownRegionStore.class);
    private static final int FORMAT_VERSION = 1;

    record KnownRegions(List<String> regions) {}

    private final StateFile<KnownRegions> file;
    private final Membership membership;
    private List<String> storedRegions = List.of();

    KnownRegionStore(Disk disk, Membership membership) {
        this.membership = membership;
        file = new StateFile<>(disk, "node.regions", FORMAT_VERSION, KnownRegions.class);
    }

    /** Release 0.4.0 has stored no regions, so its disk knows only those of {@code storedTopology}, if it has one. */
    void loadRegions(Optional<Topology> storedTopology) {
        try {
            file.readValue()
                    .map(KnownRegions::regions)
                    .or(() -> storedTopology.map(Topology::listRegions))
                    .ifPresent(membership::setKnownRegions);
        } catch (StateFile.CorruptFileException | UnreadableFileException e) {
            LOG.error("{}; all regions of the configuration file count as known", e.getMessage());
        }
    }

    void storeRegions() {
        List<String> regions = membership.listKnownRegions();
        try {
            if (!regions.equals(storedRegions)) {
                file.writeValue(new KnownRegions(regions));
                storedRegions = regions;
            }
        } catch (UncheckedIOException e) {
            LOG.warn("cannot store the known regions; retrying: {}", e.getMessage());
        }
    }
}
