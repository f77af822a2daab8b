package dev.tidemark.core.runtime;

import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One record in a {@link AckMarkerDirectory}. It is either the last one written or absent. Not thread-safe. */
public final class AckMarkerFile<T> {
    private static final Logger LOG = LoggerFactory.getLogger(AckMarkerFile.class);
    private static final int FORMAT_VERSION = 1;

    private final @Nullable StateFile<T> file;
    private @Nullable T value;
    private boolean failing;

    /** Without a {@code disk}, the record lasts only as long as this object. */
    public AckMarkerFile(@Nullable Disk disk, String name, Class<T> type) {
        file = disk == null ? null : new StateFile<>(disk, name, FORMAT_VERSION, type);
        try {
            value = file == null ? null : file.readValue().orElse(null);
        } catch (StateFile.CorruptFileException e) {
            LOG.warn("ignoring an acknowledgement marker: {}", e.getMessage());
        }
    }

    public @Nullable T getValue() {
        return value;
    }

    /** Stores {@code newValue}, or deletes the file if that is null or cannot be stored. Throws if it can do neither. */
    public void setValue(@Nullable T newValue) {
        if (file != null
                && !Objects.equals(value, newValue)
                && (newValue == null || !tryWriteValue(file, newValue))
                && file.disk().readFile(file.name()).isPresent()) {
            file.disk().deleteFile(file.name());
        }
        value = newValue;
    }

    private boolean tryWriteValue(StateFile<T> target, T newValue) {
        try {
            target.writeValue(newValue);
            failing = false;
        } catch (UncheckedIOException e) {
            if (!failing) {
                LOG.warn("cannot write an acknowledgement marker, so a restart needs every peer: {}", e.getMessage());
            }
            failing = true;
        }
        return !failing;
    }
}
