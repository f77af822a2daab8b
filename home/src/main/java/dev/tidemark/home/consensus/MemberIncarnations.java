package dev.tidemark.home.consensus;

import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.StateFile.CorruptFileException;
import dev.tidemark.core.runtime.UnreadableFileException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the highest known incarnation number of each log node. A node takes a new number for each new {@link
 * MemberAckMarker}, so an acknowledgement marker with a lower number is one that the node has left on another machine. Every status request
 * and every answer carries the numbers. A change throws {@link UncheckedIOException} if it cannot be stored. Thread-safe.
 */
public final class MemberIncarnations {
    record StoredIncarnations(Map<String, Long> numbersByNode) {}

    private static final Logger LOG = LoggerFactory.getLogger(MemberIncarnations.class);
    private static final int FORMAT_VERSION = 1;

    private final StateFile<StoredIncarnations> file;
    private Map<String, Long> numbersByNode = Map.of();
    private boolean loaded;

    public MemberIncarnations(Disk disk) {
        file = new StateFile<>(disk, "incarnations", FORMAT_VERSION, StoredIncarnations.class);
        try {
            loadNumbers(false);
        } catch (UncheckedIOException e) {
            LOG.error("{}; retrying", e.getMessage());
        }
    }

    /** Reads the file unless that has succeeded before. An unreadable one counts as empty if the node is {@code damaged}. */
    public synchronized void loadNumbers(boolean damaged) {
        if (loaded) {
            return;
        }
        try {
            numbersByNode =
                    file.readValue().map(StoredIncarnations::numbersByNode).orElse(Map.of());
        } catch (CorruptFileException | UnreadableFileException e) {
            if (e instanceof UnreadableFileException && !damaged) {
                throw e;
            }
            // A lost file is no worse than an old disk, which every start assumes.
            LOG.error("{}; recovering it from the other log nodes", e.getMessage());
        }
        loaded = true;
    }

    public synchronized Map<String, Long> getNumbers() {
        return numbersByNode;
    }

    public synchronized long getNumber(String node) {
        return getNumbers().getOrDefault(node, 0L);
    }

    public synchronized long incrementNumber(String node) {
        raiseNumbers(Map.of(node, getNumber(node) + 1));
        return getNumber(node);
    }

    public synchronized void raiseNumbers(Map<String, Long> otherNumbers) {
        loadNumbers(false);
        Map<String, Long> merged = new TreeMap<>(getNumbers());
        otherNumbers.forEach((node, number) -> merged.merge(node, number, Math::max));
        if (!merged.equals(numbersByNode)) {
            file.writeValue(new StoredIncarnations(merged));
            numbersByNode = Map.copyOf(merged);
        }
    }
}
