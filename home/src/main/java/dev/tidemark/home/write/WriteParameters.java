package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteCondition.VersionType;
import dev.tidemark.protocol.home.WriteOperation;
import java.nio.charset.StandardCharsets;

/** Checks the id and the condition of a write, apart from any document. Every violation is status 400. */
final class WriteParameters {
    private WriteParameters() {}

    static void checkId(String id, int maxIdBytes) {
        byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
        checkParameter(bytes.length > 0, "if _id is specified it must not be empty");
        if (bytes.length > maxIdBytes) {
            throw createValidationFailure("id is too long, must be no longer than " + maxIdBytes + " bytes but was: "
                    + bytes.length + " (setting [limits.max_id_bytes])");
        }
        // UTF-8 cannot represent an unpaired surrogate, so two such ids could share one key.
        checkParameter(new String(bytes, StandardCharsets.UTF_8).equals(id), "id contains an unpaired surrogate");
    }

    static void checkCondition(WriteOperation.Type type, WriteCondition condition, boolean hasUpsert) {
        boolean external = condition.versionType() != VersionType.INTERNAL;
        Long version = condition.version();
        Long ifSeqNo = condition.ifSeqNo();
        Long ifPrimaryTerm = condition.ifPrimaryTerm();
        Long ifMaxSeqNo = condition.ifMaxSeqNo();
        if (ifMaxSeqNo != null) {
            checkParameter(
                    ifMaxSeqNo >= 0
                            && ifSeqNo == null
                            && (type == WriteOperation.Type.INDEX || type == WriteOperation.Type.DELETE),
                    "if_max_seq_no must be non-negative, and needs an index or delete operation without if_seq_no");
        }
        ExternalVersion exported = condition.exportedExternalVersion();
        if (exported != null) {
            checkParameter(
                    (condition.versionType() == VersionType.EXTERNAL_GTE || (external && condition.isFromLoad()))
                            && version != null
                            && exported.value() >= 0
                            && exported.value() <= version,
                    "_external_version must be between 0 and version, and needs the version_type external_gte");
        }
        checkParameter(
                exported == null
                        || exported.origin() != ExternalVersion.Origin.LOST_DELETE
                        || type == WriteOperation.Type.DELETE,
                "an _external_version with lost_delete needs a delete operation");
        if (external) {
            checkParameter(
                    type != WriteOperation.Type.CREATE,
                    "create operations only support internal versioning. use index instead");
            checkParameter(
                    type != WriteOperation.Type.UPDATE || condition.versionType() == VersionType.EXTERNAL,
                    "update operations need the version_type external, because external_gte would execute a retry again");
            checkParameter(version != null && version >= 0, "an external version_type requires a non-negative version");
            checkParameter(ifSeqNo == null, "compare and write operations can not use versioning");
        } else {
            checkParameter(
                    version == null,
                    "internal versioning can not be used for optimistic concurrency control."
                            + " Please use `if_seq_no` and `if_primary_term` instead");
        }
        checkParameter(
                (ifSeqNo == null) == (ifPrimaryTerm == null), "if_seq_no and if_primary_term must be set together");
        if (ifSeqNo != null && ifPrimaryTerm != null) {
            checkParameter(
                    ifSeqNo >= 0 && ifPrimaryTerm > 0, "if_seq_no must be non-negative and if_primary_term positive");
            checkParameter(
                    type != WriteOperation.Type.CREATE,
                    "create operations do not support compare and set, use index instead");
            checkParameter(!hasUpsert, "upsert requests don't support `if_seq_no` and `if_primary_term`");
        }
    }

    static ApiException createValidationFailure(String reason) {
        return new ApiException(400, "action_request_validation_exception", "Validation Failed: 1: " + reason + ";");
    }

    private static void checkParameter(boolean valid, String reason) {
        if (!valid) {
            throw createValidationFailure(reason);
        }
    }
}
