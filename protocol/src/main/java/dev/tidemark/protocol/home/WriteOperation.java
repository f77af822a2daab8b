package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;

/**
 * One write, as the client sent it. Home checks the id, the body and the condition, and reports a violation in the
 * operation's own result.
 *
 * @param body the document; for {@code UPDATE} the whole body with {@code doc}, {@code upsert}, {@code doc_as_upsert}
 *     and {@code detect_noop}; for {@code DELETE} empty
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record WriteOperation(
        Type type,
        String indexName,
        String id,
        byte[] body,
        @Nullable WriteCondition condition) {
    /** See {@link WriteCondition#restoresLostWrite}. */
    public boolean restoresLostWrite() {
        return condition != null && condition.restoresLostWrite();
    }

    /** The action, named as in a bulk request. */
    public enum Type {
        INDEX,
        CREATE,
        UPDATE,
        DELETE
    }
}
