package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tidemark.protocol.access.Access;
import java.util.Objects;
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
    /** See {@link WriteCondition#isFromLoad}. */
    public boolean isFromLoad() {
        return condition != null && condition.isFromLoad();
    }

    /** See {@link WriteCondition#restoresLostWrite}. */
    public boolean restoresLostWrite() {
        return condition != null && condition.restoresLostWrite();
    }

    /** Returns this write as a key with {@code role} may execute it. Only an update and {@code if_max_seq_no} read the stored source. */
    public WriteOperation restrictToRole(Access role) {
        WriteCondition base = Objects.requireNonNullElse(condition, WriteCondition.NONE);
        return role != Access.ADMIN && (type == Type.UPDATE || base.ifMaxSeqNo() != null)
                ? new WriteOperation(type, indexName, id, body, base.concealHiddenValues())
                : this;
    }

    public boolean concealsHiddenValues() {
        return condition != null && condition.concealsHiddenValues();
    }

    /** The action, named as in a bulk request. */
    public enum Type {
        INDEX,
        CREATE,
        UPDATE,
        DELETE
    }
}
