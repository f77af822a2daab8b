package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.store.DocumentState.Kind;
import dev.tidemark.home.store.SourceDelta;
import dev.tidemark.mapping.DeletedIdPolicy;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteCondition.VersionType;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteResult.Outcome;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** A write that has passed every check that needs no document state, and the rules that resolve it. Immutable. */
public final class ParsedWrite {
    private static final Logger LOG = LoggerFactory.getLogger(ParsedWrite.class);
    private static final long PRIMARY_TERM = 1;

    private final WriteOperation operation;
    private final IndexRules index;
    private final DocumentKey key;
    private final WriteCondition condition;
    private final @Nullable UpdateBody update;
    private final SourceChecks checks;
    private final IndexingCost bodyCost;

    private ParsedWrite(WriteOperation operation, WriteSchema schema, SourceChecks checks) {
        this.operation = operation;
        WriteParameters.checkId(operation.id(), schema.getMaxIdBytes());
        update = operation.type() == WriteOperation.Type.UPDATE ? UpdateBody.parseBody(operation.body()) : null;
        WriteCondition requestCondition = Objects.requireNonNullElse(operation.condition(), WriteCondition.NONE);
        condition = update == null ? requestCondition : update.mergeCondition(requestCondition);
        WriteParameters.checkCondition(operation.type(), condition, update != null && update.upsert() != null);
        index = schema.getIndexRules(operation.indexName());
        key = new DocumentKey(index.getIndexId(), operation.id());
        this.checks = checks;
        bodyCost = operation.type() == WriteOperation.Type.INDEX || operation.type() == WriteOperation.Type.CREATE
                ? index.validateSource(operation.id(), operation.body(), checks)
                : IndexingCost.ZERO;
    }

    /** Parses and checks {@code operation}, or throws a 4xx {@link ApiException} or a {@link SourceChecks.DeferredException}. */
    public static ParsedWrite parseWrite(WriteOperation operation, WriteSchema schema, SourceChecks checks) {
        try {
            return new ParsedWrite(operation, schema, checks);
        } catch (SourceChecks.DeferredException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            throw convertFailure(operation, e);
        }
    }

    public DocumentKey getKey() {
        return key;
    }

    /** Returns whether {@link #resolveWrite} needs the source of a live document. */
    public boolean needsSource() {
        return update != null
                || (operation.type() == WriteOperation.Type.INDEX
                        && condition.ifMaxSeqNo() != null
                        && condition.version() != null);
    }

    /** Returns what this write does to a document in state {@code current}. A pure function. */
    public Resolution resolveWrite(DocumentState current) {
        try {
            if (condition.ifMaxSeqNo() != null && isAlreadyApplied(current)) {
                return new Resolution.Unchanged(
                        new WriteResult(Outcome.NOOP, current.version(), current.seqNo(), null));
            }
            if (operation.type() == WriteOperation.Type.DELETE) {
                checkSeqNo(current);
                Outcome outcome = current.kind() == Kind.LIVE ? Outcome.DELETED : Outcome.NOT_FOUND;
                return new Resolution.Changed(key, outcome, computeVersion(current), null, null, IndexingCost.ZERO);
            }
            if (update != null) {
                return resolveUpdate(update, current);
            }
            return resolvePut(current);
        } catch (SourceChecks.DeferredException _) {
            return new Resolution.Deferred();
        } catch (RuntimeException | StackOverflowError e) {
            return Resolution.ofFailure(convertFailure(operation, e));
        }
    }

    /** Parsing changes no state, and a document that halted the leader would halt each next one on its retry. */
    private static ApiException convertFailure(WriteOperation operation, Throwable failure) {
        if (failure instanceof ApiException apiFailure) {
            return apiFailure;
        }
        if (failure instanceof StackOverflowError) {
            return ApiException.illegalArgument(
                    "document [" + operation.id() + "] overflows the stack in its parsing or analysis");
        }
        if (!(failure instanceof JacksonException)) {
            LOG.warn("unexpected failure on a write to index [{}]", operation.indexName(), failure);
        }
        return new ApiException(
                400,
                "mapper_parsing_exception",
                "failed to parse document [" + operation.id() + "]: " + failure.getMessage());
    }

    private Resolution resolvePut(DocumentState current) {
        long version = computeVersion(current);
        DeletedIdPolicy policy = index.getDeletedIdPolicy();
        boolean explicit = operation.type() == WriteOperation.Type.CREATE || condition.version() != null;
        if (current.kind() == Kind.DELETED
                && !condition.allowRecreate()
                && !(explicit ? policy.explicitRecreate() : policy.implicitRecreate())) {
            return resolveFinalDelete(current);
        }
        if (current.kind() == Kind.LIVE && operation.type() == WriteOperation.Type.CREATE) {
            throw createConflict("document already exists (current version [" + current.version() + "])");
        }
        checkSeqNo(current);
        Outcome outcome = current.kind() == Kind.LIVE ? Outcome.UPDATED : Outcome.CREATED;
        return new Resolution.Changed(key, outcome, version, operation.body(), null, bodyCost);
    }

    private Resolution resolveUpdate(UpdateBody body, DocumentState current) {
        if (current.kind() != Kind.LIVE) {
            if (body.upsert() == null) {
                if (current.kind() == Kind.DELETED && skipsDeletedId()) {
                    return resolveFinalDelete(current);
                }
                throw new ApiException(404, "document_missing_exception", "[" + key.id() + "]: document missing");
            }
            if (current.kind() == Kind.DELETED && !index.getDeletedIdPolicy().implicitRecreate()) {
                return resolveFinalDelete(current);
            }
            IndexingCost cost = index.validateSource(key.id(), body.upsert(), checks);
            return new Resolution.Changed(key, Outcome.CREATED, computeVersion(current), body.upsert(), null, cost);
        }
        checkSeqNo(current);
        SourceMerger.Merged merged = SourceMerger.mergeSource(Objects.requireNonNull(current.source()), body.patch());
        if (body.detectNoop() && !merged.changed()) {
            return new Resolution.Unchanged(new WriteResult(Outcome.NOOP, current.version(), current.seqNo(), null));
        }
        IndexingCost cost = index.validateMerged(key.id(), merged, body.patch(), current, checks);
        return new Resolution.Changed(
                key,
                Outcome.UPDATED,
                computeVersion(current),
                merged.source(),
                SourceDelta.findDelta(current, merged.source()),
                cost);
    }

    /** Returns the version after this write, or throws the conflict of an external version. */
    private long computeVersion(DocumentState current) {
        Long externalVersion = condition.version();
        if (externalVersion == null) {
            if (current.version() == Long.MAX_VALUE) {
                throw createConflict("current version [" + current.version() + "] cannot be incremented");
            }
            return current.version() + 1;
        }
        // A put at a tombstone's own version would resurrect the document, so external_gte does not permit it.
        boolean equalAllowed = condition.versionType() == VersionType.EXTERNAL_GTE
                && (current.kind() == Kind.LIVE || operation.type() == WriteOperation.Type.DELETE);
        boolean newer = equalAllowed ? externalVersion >= current.version() : externalVersion > current.version();
        if (current.kind() != Kind.ABSENT && !newer) {
            throw createConflict("current version [" + current.version() + "] is higher "
                    + (equalAllowed ? "than" : "or equal to") + " the one provided [" + externalVersion + "]");
        }
        return externalVersion;
    }

    /** A write with {@code if_max_seq_no} must not conflict with an earlier transmission of itself. */
    private boolean isAlreadyApplied(DocumentState current) {
        Long version = condition.version();
        return operation.type() == WriteOperation.Type.DELETE
                ? current.kind() == Kind.DELETED && (version == null || version <= current.version())
                : version != null && version == current.version() && Arrays.equals(current.source(), operation.body());
    }

    private void checkSeqNo(DocumentState current) {
        Long ifSeqNo = condition.ifSeqNo();
        Long ifMaxSeqNo = condition.ifMaxSeqNo();
        boolean live = current.kind() == Kind.LIVE;
        if (ifMaxSeqNo != null
                && current.seqNo() > ifMaxSeqNo
                && (live || operation.type() != WriteOperation.Type.DELETE)) {
            throw createConflict("current seqNo [" + current.seqNo() + "] is above if_max_seq_no [" + ifMaxSeqNo + "]");
        }
        if (ifSeqNo == null
                || (live && ifSeqNo == current.seqNo() && Objects.equals(condition.ifPrimaryTerm(), PRIMARY_TERM))) {
            return;
        }
        throw createConflict("required seqNo [" + ifSeqNo + "], primary term [" + condition.ifPrimaryTerm() + "]. "
                + (live
                        ? "current document has seqNo [" + current.seqNo() + "] and primary term [" + PRIMARY_TERM + "]"
                        : "but no document was found"));
    }

    private ApiException createConflict(String reason) {
        return new ApiException(
                409, "version_conflict_engine_exception", "[" + key.id() + "]: version conflict, " + reason);
    }

    /** A write with a condition on {@code seq_no} is never skipped, because its success would mean that the condition held. */
    private boolean skipsDeletedId() {
        return index.getDeletedIdPolicy().skipWrites() && condition.ifSeqNo() == null && condition.ifMaxSeqNo() == null;
    }

    private Resolution resolveFinalDelete(DocumentState tombstone) {
        if (skipsDeletedId()) {
            return new Resolution.Unchanged(
                    new WriteResult(Outcome.NOOP, tombstone.version(), tombstone.seqNo(), null));
        }
        throw new ApiException(
                410,
                "document_deleted_exception",
                "[" + key.id() + "]: the document was deleted at version [" + tombstone.version() + "]; "
                        + (index.getDeletedIdPolicy().explicitRecreate()
                                ? "only a create or a higher external version starts the id again, unless [allow_recreate] is [always]"
                                : "a delete is final unless the index has the setting [allow_recreate]"));
    }
}
