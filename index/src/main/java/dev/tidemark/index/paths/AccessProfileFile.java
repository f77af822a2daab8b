package dev.tidemark.index.paths;

import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.StateFile;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's credits across a restart. Without the file, searches earn them again, so no failure of it is thrown. Calls block. */
final class AccessProfileFile {
    static final Duration SAVE_INTERVAL = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(AccessProfileFile.class);
    private static final int FORMAT_VERSION = 1;

    record Contents(List<AccessPathManager.PathCredit> credits) {}

    private final StateFile<Contents> file;
    private final AccessPathManager manager;

    AccessProfileFile(Disk disk, AccessPathManager manager) {
        file = new StateFile<>(disk, "access-profile", FORMAT_VERSION, Contents.class);
        this.manager = manager;
    }

    void loadCredits() {
        try {
            file.readValue().ifPresent(contents -> manager.addCredits(contents.credits));
        } catch (RuntimeException e) {
            LOG.warn("Cannot read the access profile, so the first searches will be slower: {}", e.toString());
        }
    }

    synchronized void saveCredits() {
        List<AccessPathManager.PathCredit> credits = manager.listCredits();
        try {
            if (!credits.isEmpty()) {
                file.writeValue(new Contents(credits));
            }
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot write the access profile: {}", e.toString());
        }
    }
}
