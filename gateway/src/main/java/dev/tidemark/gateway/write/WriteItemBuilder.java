package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteCondition.VersionType;
import dev.tidemark.protocol.home.WriteOperation;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Collects the options of one write, from query parameters or from a bulk action line. It refuses what would make a
 * request to home oversized or unserializable, because that would fail the other writes in it; home checks the rest.
 */
final class WriteItemBuilder {
    private static final int MAX_INDEX_NAME_LENGTH = 255;
    private static final int UPDATE_ENVELOPE_BYTES = 1024;
    private static final byte[] ID_PREFIX = new SecureRandom().generateSeed(9);
    private static final AtomicLong ID_COUNTER = new AtomicLong();

    /** The high-level REST client sends it with every create. It means that the id must have no document. */
    private static final Long MATCH_DELETED_VERSION = -4L;

    /** The limits on one write. */
    record Limits(int maxIdBytes, long maxDocumentBytes) {
        static Limits of(Settings settings) {
            return new Limits(settings.get(CoreSettings.MAX_ID_BYTES), settings.get(CoreSettings.MAX_DOCUMENT_BYTES));
        }
    }

    private WriteOperation.Type type;
    private @Nullable String indexName;
    private @Nullable String id;
    private VersionType versionType = VersionType.INTERNAL;
    private @Nullable Long version;
    private @Nullable Long ifSeqNo;
    private @Nullable Long ifPrimaryTerm;
    private @Nullable Long ifMaxSeqNo;
    private boolean allowRecreate;
    private @Nullable ExternalVersion exportedExternalVersion;
    private @Nullable ApiError error;

    WriteItemBuilder(WriteOperation.Type type, @Nullable String indexName, @Nullable String id) {
        this.type = type;
        this.indexName = indexName;
        this.id = id;
    }

    WriteOperation.Type getType() {
        return type;
    }

    /** Records {@code failure} as the item's result, unless it already has one. */
    void failItem(ApiException failure) {
        error = error == null ? failure.toError() : error;
    }

    /** Returns false if {@code name} is not an option of a write. A malformed value fails the item. */
    boolean setOption(String name, String value) {
        try {
            switch (name) {
                case "_index" -> indexName = value;
                case "_id" -> id = value;
                case "version" -> version = RestRequest.parseValue(name, value, Long::valueOf);
                case "version_type" ->
                    versionType = RestRequest.parseValue(name, value, WriteItemBuilder::parseVersionType);
                case ExternalVersion.FIELD_NAME ->
                    exportedExternalVersion = RestRequest.parseValue(name, value, ExternalVersion::parseText);
                case "if_seq_no" -> ifSeqNo = RestRequest.parseValue(name, value, Long::valueOf);
                case "if_primary_term" -> ifPrimaryTerm = RestRequest.parseValue(name, value, Long::valueOf);
                case "if_max_seq_no" -> ifMaxSeqNo = RestRequest.parseValue(name, value, Long::valueOf);
                case "allow_recreate" -> {
                    allowRecreate = value.equals("true");
                    return allowRecreate;
                }
                case "op_type" -> setOperationType(value);
                // Home merges an update inside the total order, so there is never a conflict to retry.
                case "retry_on_conflict" -> RestRequest.parseValue(name, value, Integer::parseUnsignedInt);
                case "require_alias", "_source" -> {
                    return value.equals("false");
                }
                default -> {
                    return false;
                }
            }
        } catch (ApiException e) {
            failItem(e);
        }
        return true;
    }

    private void setOperationType(String value) {
        if (value.equals("create") && (type == WriteOperation.Type.INDEX || type == WriteOperation.Type.CREATE)) {
            type = WriteOperation.Type.CREATE;
        } else if (!value.equals("index") || type != WriteOperation.Type.INDEX) {
            throw ApiException.illegalArgument("[op_type] cannot be [" + value + "] for the action ["
                    + type.name().toLowerCase(Locale.ROOT) + "]");
        }
    }

    private static VersionType parseVersionType(String text) {
        return switch (text) {
            case "internal" -> VersionType.INTERNAL;
            case "external", "external_gt" -> VersionType.EXTERNAL;
            case "external_gte" -> VersionType.EXTERNAL_GTE;
            default -> throw new IllegalArgumentException("expected [internal], [external] or [external_gte]");
        };
    }

    WriteItem buildItem(int bodyStart, int bodyEnd, Limits limits) {
        if (type == WriteOperation.Type.CREATE && MATCH_DELETED_VERSION.equals(version)) {
            version = null;
        }
        boolean conditional = versionType != VersionType.INTERNAL
                || version != null
                || ifSeqNo != null
                || ifPrimaryTerm != null
                || ifMaxSeqNo != null
                || allowRecreate
                || exportedExternalVersion != null;
        try {
            checkIndexName();
            if (id == null
                    && error == null
                    && !conditional
                    && (type == WriteOperation.Type.INDEX || type == WriteOperation.Type.CREATE)) {
                id = generateId();
            }
            checkId(limits);
            checkBodyLength(bodyEnd - bodyStart, limits);
        } catch (ApiException e) {
            failItem(e);
        }
        WriteCondition condition = conditional
                ? new WriteCondition(
                        versionType,
                        version,
                        ifSeqNo,
                        ifPrimaryTerm,
                        ifMaxSeqNo,
                        allowRecreate,
                        exportedExternalVersion)
                : null;
        return new WriteItem(type, indexName == null ? "" : indexName, id, condition, bodyStart, bodyEnd, error);
    }

    private void checkIndexName() {
        if (indexName == null) {
            throw createValidationError("index is missing");
        }
        if (indexName.length() > MAX_INDEX_NAME_LENGTH || !UnicodeUtil.validUTF16String(indexName)) {
            throw new ApiException(
                    400,
                    "invalid_index_name_exception",
                    "[_index] must be valid Unicode of at most [" + MAX_INDEX_NAME_LENGTH + "] bytes");
        }
    }

    private void checkId(Limits limits) {
        if (id == null) {
            throw createValidationError("id is missing");
        }
        if (id.isEmpty()) {
            throw ApiException.illegalArgument("if _id is specified it must not be empty");
        }
        if (!UnicodeUtil.validUTF16String(id)) {
            throw createValidationError("id contains an unpaired surrogate");
        }
        int byteCount = UnicodeUtil.calcUTF16toUTF8Length(id, 0, id.length());
        if (byteCount > limits.maxIdBytes()) {
            throw createValidationError("id is too long, [" + CoreSettings.MAX_ID_BYTES.key() + "] allows "
                    + limits.maxIdBytes() + " bytes but it has " + byteCount);
        }
    }

    private void checkBodyLength(int length, Limits limits) {
        if (length == 0 && type != WriteOperation.Type.DELETE) {
            throw new ApiException(400, "parse_exception", "request body is required");
        }
        // An update may carry both a partial document and an upsert document. An exported row may be any stored
        // document.
        boolean isExportedRow = allowRecreate && ifMaxSeqNo != null;
        long maxBytes = type == WriteOperation.Type.UPDATE
                ? 2 * limits.maxDocumentBytes() + UPDATE_ENVELOPE_BYTES
                : limits.maxDocumentBytes() * (isExportedRow ? CoreSettings.STORED_DOCUMENT_FACTOR : 1);
        if (length > maxBytes) {
            throw ApiException.illegalArgument("the document of [" + length + "] bytes exceeds ["
                    + CoreSettings.MAX_DOCUMENT_BYTES.key() + "] of [" + limits.maxDocumentBytes() + "] bytes");
        }
    }

    static ApiException createValidationError(String problem) {
        return new ApiException(400, "action_request_validation_exception", "Validation Failed: 1: " + problem + ";");
    }

    /** Returns 20 URL-safe characters: 72 random bits per process, then a counter. */
    private static String generateId() {
        long count = ID_COUNTER.incrementAndGet();
        ByteBuffer bytes = ByteBuffer.allocate(15)
                .put(ID_PREFIX)
                .putShort((short) (count >>> 32))
                .putInt((int) count);
        return Base64.getUrlEncoder().encodeToString(bytes.array());
    }
}
