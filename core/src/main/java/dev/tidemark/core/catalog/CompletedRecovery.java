package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What home took from a lost history before its write hold ended. The later export of a replaced home continues from that state.
 *
 * @param exportSeqNo the position of the lost history through which every index was loaded, or 0 if none was
 * @param endSeqNo the catalog record that ended the hold
 * @param directories null unless {@code recover} has ended the hold
 */
public record CompletedRecovery(
        long backupSeqNo,
        long exportSeqNo,
        long endSeqNo,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Directories directories) {
    /** The absolute paths, on the machine that ran {@code recover}, of the files that hold every document as of {@code exportSeqNo}. */
    public record Directories(String backup, String exports) {
        private static final int MAX_PATH_LENGTH = 4_096;

        public Directories {
            if (Math.max(
                            Objects.requireNonNull(backup, "[backup] is required")
                                    .length(),
                            Objects.requireNonNull(exports, "[exports] is required")
                                    .length())
                    > MAX_PATH_LENGTH) {
                throw new IllegalArgumentException("a path has more than " + MAX_PATH_LENGTH + " characters");
            }
        }
    }
}
