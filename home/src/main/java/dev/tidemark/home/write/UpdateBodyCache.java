package dev.tidemark.home.write;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The last parsed body of an update. The increments of a bulk usually have equal bodies. Not thread-safe. */
public final class UpdateBodyCache {
    private byte[] lastBytes = {};
    private @Nullable UpdateBody lastBody;

    /** See {@link UpdateBody#parseBody}. */
    UpdateBody parseBody(byte[] bytes) {
        if (lastBody == null || !Arrays.equals(bytes, lastBytes)) {
            lastBody = UpdateBody.parseBody(bytes);
            lastBytes = bytes;
        }
        return lastBody;
    }
}
