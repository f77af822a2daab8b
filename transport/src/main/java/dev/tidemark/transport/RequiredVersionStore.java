package dev.tidemark.transport;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.MemberVersions;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.UnreadableFileException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's required cluster version through a restart, after which its files must still reach no earlier build. Not thread-safe. */
final class RequiredVersionStore {
    private static final Logger LOG = LoggerFactory.getLogger(RequiredVersionStore.class);
    private static final int FORMAT_VERSION = 1;

    record RequiredVersion(ClusterVersion version) {}

    private final StateFile<RequiredVersion> file;
    private final MemberVersions versions;
    private ClusterVersion storedVersion = ClusterVersion.V0_3;

    RequiredVersionStore(Disk disk, MemberVersions versions) {
        this.versions = versions;
        file = new StateFile<>(disk, "node.version", FORMAT_VERSION, RequiredVersion.class);
    }

    void loadVersion() {
        try {
            file.readValue().ifPresent(stored -> versions.raiseRequiredVersion(stored.version()));
        } catch (StateFile.CorruptFileException | UnreadableFileException e) {
            LOG.error("{}; the other nodes will announce the cluster version again", e.getMessage());
        }
    }

    void storeVersion() {
        ClusterVersion version = versions.getRequiredVersion();
        try {
            if (version != storedVersion) {
                file.writeValue(new RequiredVersion(version));
                storedVersion = version;
            }
        } catch (UncheckedIOException e) {
            LOG.warn("cannot store the cluster version; retrying: {}", e.getMessage());
        }
    }
}
