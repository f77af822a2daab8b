package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.home.store.AttributeState;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.store.DocumentState.Kind;
import dev.tidemark.home.write.VersionRules.Accepted;
import dev.tidemark.mapping.DeletedIdPolicy;
import dev.tidemark.protocol.home.QueryMatch;
import dev.tidemark.protocol.home.WriteCondition;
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
    private final WriteSchema schema;
    private final IndexRules index;
    private final DocumentKey key;
    private final WriteCondition condition;

    /** Whether the index hides fields from the client, so that the result must not depend on their values. */
    private final boolean restricted;

    private final @Nullable UpdateBody update;
    private final SourceChecks checks;
    private final IndexingCost bodyCost;

    private ParsedWrite(WriteOperation operation, WriteSchema schema, SourceChecks checks, UpdateBodyCache bodies) {
        this.operation = operation;
        this.schema = schema;
        WriteParameters.checkId(operation.id(), schema.getMaxIdBytes());
        UpdateBody body = operation.type() == WriteOperation.Type.UPDATE ? bodies.parseBody(operation.body()) : null;
        WriteCondition requestCondition = Objects.requireNonNullElse(operation.condition(), WriteCondition.NONE);
        condition = body == null ? requestCondition : body.mergeCondition(requestCondition);
        WriteParameters.checkCondition(operation.type(), condition, body != null && body.upsert() != null);
        index = schema.getIndexRules(operation.indexName());
        restricted = operation.concealsHiddenValues() && index.hidesFields();
        update = body != null && restricted ? body.removeWhitespace() : body;
        if (update != null) {
            boolean replayable = update.attributeEdit() == null && !condition.ordersWrite();
            index.checkEdit(update.edit(), operation.body(), restricted, replayable, checks);
        }
        key = new DocumentKey(index.getIndexId(), operation.id());
        this.checks = checks;
        bodyCost = operation.type() == WriteOperation.Type.INDEX || operation.type() == WriteOperation.Type.CREATE
                ? index.validateSource(operation.id(), operation.body(), condition.isFromLoad(), checks)
                : IndexingCost.ZERO;
    }

    /** Parses and checks {@code operation}, or throws a 4xx {@link ApiException} or a {@link SourceChecks.DeferredException}. */
    public static ParsedWrite parseWrite(
            WriteOperation operation, WriteSchema schema, SourceChecks checks, UpdateBodyCache bodies) {
        try {
            return new ParsedWrite(operation, schema, checks, bodies);
        } catch (SourceChecks.DeferredException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            throw convertFailure(operation, e);
        }
    }

    public DocumentKey getKey() {
        return key;
    }

    /** Returns whether this write is a script without an assignment, so that it overwrites nothing in a live document. */
    public boolean isIncrement() {
        return update != null && update.edit() instanceof UpdateScript script && !script.hasAssignment();
    }

    /** Returns whether {@link #resolveWrite} may need the source of a live document. An index operation may be an attribute update. */
    public static boolean mayNeedSource(WriteOperation operation) {
        return operation.type() == WriteOperation.Type.UPDATE || operation.type() == WriteOperation.Type.INDEX;
    }

    /** Returns whether {@link #resolveWrite} is expected to need the source of {@code current}, which is live. */
    public boolean needsSource(DocumentState current) {
        return mayNeedSource(operation) && !isResolvableFromPatch(current);
    }

    private boolean isResolvableFromPatch(DocumentState current) {
        AttributeEdit edit = update == null ? null : update.attributeEdit();
        AttributeState attributes = current.attributes();
        return edit != null
                && !makesVersionExact(current)
                && attributes != null
                && edit.hasAllFields(attributes.patch())
                && !index.needsValidation(current, attributes.patch());
    }

    /** Returns about how many bytes {@link #resolveWrite} merges for {@code current}, unless it defers them. A record does not show that work. */
    public int countMergedBytes(DocumentState current) {
        if (update == null || isResolvableFromPatch(current)) {
            return 0;
        }
        byte[] upsert = update.scriptedUpsert() ? update.upsert() : null;
        int sourceLength = Math.max(current.getSourceLength(), upsert == null ? 0 : upsert.length);
        return sourceLength
                + Math.clamp(update.edit().countRepeatedBytes(sourceLength), 0, IndexRules.MAX_QUICK_REPEATED_BYTES);
    }

    /** Returns what this write does to a document in state {@code current}. A pure function. */
    public Resolution resolveWrite(DocumentState current) {
        if (current.lacksSource() && needsSource(current)) {
            return new Resolution.SourceRequired();
        }
        try {
            if (condition.ifMaxSeqNo() != null && isAlreadyApplied(current)) {
                return createNoop(current);
            }
            if (isDelete()) {
                checkSeqNo(current);
                Outcome outcome = current.kind() == Kind.LIVE ? Outcome.DELETED : Outcome.NOT_FOUND;
                return createChange(outcome, computeVersions(current), null, null, IndexingCost.ZERO);
            }
            if (update != null) {
                return resolveUpdate(update, current);
            }
            return resolvePut(current);
        } catch (SourceChecks.DeferredException _) {
            return new Resolution.Deferred();
        } catch (RuntimeException | StackOverflowError e) {
            ApiException failure = convertFailure(operation, e);
            return Resolution.ofFailure(
                    update == null ? failure : HiddenValueGuard.redactFailure(failure, update.edit(), index));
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
        Accepted versions = computeVersions(current);
        if (current.kind() == Kind.DELETED && !condition.allowRecreate() && !mayRecreate(current)) {
            return resolveFinalDelete(current);
        }
        checkLostDelete(current);
        if (current.kind() == Kind.LIVE && operation.type() == WriteOperation.Type.CREATE) {
            throw createConflict("document already exists (current version [" + current.version() + "])");
        }
        checkSeqNo(current);
        Outcome outcome = current.kind() == Kind.LIVE ? Outcome.UPDATED : Outcome.CREATED;
        // Putting the same source is how a client makes every replica index a document again.
        // The feed shows an attribute update as such, which would tell that the hidden values are the stored ones.
        // A repeated load finds its own writes in the log by a mark that only a put can have.
        AttributeState attributes =
                index.hidesFields() || condition.isFromLoad() || Arrays.equals(current.source(), operation.body())
                        ? null
                        : findAttributeUpdate(current, operation.body());
        boolean isPut = attributes == null || AttributeRules.hasLongerKey(operation.body(), attributes.patch());
        return createChange(outcome, versions, operation.body(), isPut ? null : attributes, bodyCost);
    }

    private @Nullable AttributeState findAttributeUpdate(DocumentState current, byte[] source) {
        return makesVersionExact(current) ? null : index.getAttributeRules().findNextState(current, source);
    }

    /** Such a write must be a put, whose position shows that the stored external version is exact. */
    private boolean makesVersionExact(DocumentState current) {
        return condition.version() != null && schema.getVersionRules().hasInexactVersion(current);
    }

    private Resolution resolveUpdate(UpdateBody body, DocumentState current) {
        if (condition.version() != null) {
            // A replayed update gets 409, whether or not it fits the later document.
            computeVersions(current);
        }
        if (current.kind() != Kind.LIVE) {
            if (body.upsert() == null) {
                if (current.kind() == Kind.DELETED && skipsDeletedId()) {
                    return resolveFinalDelete(current);
                }
                throw new ApiException(404, "document_missing_exception", "[" + key.id() + "]: document missing");
            }
            if (current.kind() == Kind.DELETED && !mayRecreate(current)) {
                return resolveFinalDelete(current);
            }
            checkLostDelete(current);
            byte[] source = body.scriptedUpsert()
                    ? index.applyEdit(body.edit(), operation.body(), restricted, body.upsert(), checks)
                            .source()
                    : body.upsert();
            IndexingCost cost = index.validateSource(key.id(), source, false, checks);
            return createChange(Outcome.CREATED, computeVersions(current), source, null, cost);
        }
        checkSeqNo(current);
        Resolution resolution = isResolvableFromPatch(current) ? resolveFromPatch(body, current) : null;
        if (resolution != null) {
            return resolution;
        }
        return current.lacksSource() ? new Resolution.SourceRequired() : resolveFromSource(body, current);
    }

    /** Returns null if a new value needs a put, or is invalid. */
    private @Nullable Resolution resolveFromPatch(UpdateBody body, DocumentState current) {
        AttributeState attributes = Objects.requireNonNull(current.attributes());
        AttributeEdit.Result result =
                Objects.requireNonNull(body.attributeEdit()).applyTo(attributes.patch(), index);
        if (result == null || !index.getAttributeRules().isApplicable(result.patch())) {
            return null;
        }
        return !result.changed() && detectsNoop(body)
                ? createNoop(current)
                : createChange(
                        Outcome.UPDATED,
                        computeVersions(current),
                        null,
                        new AttributeState(attributes.contentSeqNo(), result.patch()),
                        IndexingCost.ZERO);
    }

    private Resolution resolveFromSource(UpdateBody body, DocumentState current) {
        SourceMerger.Merged merged = index.applyEdit(
                body.edit(), operation.body(), restricted, Objects.requireNonNull(current.source()), checks);
        if (!merged.changed() && detectsNoop(body)) {
            return createNoop(current);
        }
        AttributeState attributes = HiddenValueGuard.suppliesConcealedValue(body.edit(), index)
                ? null
                : findAttributeUpdate(current, merged.source());
        IndexingCost cost = attributes == null || index.needsValidation(current, attributes.patch())
                ? index.validateMerged(key.id(), merged, body.edit(), current, restricted, checks)
                : IndexingCost.ZERO;
        return createChange(Outcome.UPDATED, computeVersions(current), merged.source(), attributes, cost);
    }

    /** An external version must be stored even if the source stays, or a late update with a lower one would pass. */
    private boolean detectsNoop(UpdateBody body) {
        return body.detectNoop()
                && condition.version() == null
                && !HiddenValueGuard.suppliesHiddenValue(body.edit(), index);
    }

    private static Resolution createNoop(DocumentState current) {
        return new Resolution.Unchanged(new WriteResult(Outcome.NOOP, current.version(), current.seqNo(), null));
    }

    private boolean isDelete() {
        return operation.type() == WriteOperation.Type.DELETE;
    }

    private boolean isExplicitRecreation() {
        return operation.type() == WriteOperation.Type.CREATE || condition.version() != null;
    }

    private boolean mayRecreate(DocumentState tombstone) {
        DeletedIdPolicy policy = index.getDeletedIdPolicy();
        return (isExplicitRecreation() ? policy.explicitRecreate() : policy.implicitRecreate())
                && !lacksRequiredVersion(tombstone);
    }

    /** Such a write may be a relisting, so {@code skip_writes_to_deleted} must not drop it either. */
    private void checkLostDelete(DocumentState current) {
        ExternalVersion stored = current.externalVersion();
        if (stored.origin() == ExternalVersion.Origin.LOST_DELETE
                && !condition.allowRecreate()
                && (condition.version() != null || stored.value() > 0)) {
            throw new ApiException(
                    410,
                    "document_deleted_exception",
                    "[" + key.id()
                            + "]: the document was deleted, and a restore has lost the external version of that delete;"
                            + " to start the id again, first delete it with an external version above ["
                            + stored.value()
                            + "] and below that of the new document");
        }
    }

    private boolean lacksRequiredVersion(DocumentState tombstone) {
        return condition.version() == null && schema.getVersionRules().isVersionedTombstone(tombstone);
    }

    /** Returns the versions after this write, or throws its conflict. */
    private Accepted computeVersions(DocumentState current) {
        return switch (schema.getVersionRules().decideVersions(current, isDelete(), condition)) {
            case Accepted accepted -> accepted;
            case VersionRules.Conflict(String reason) -> throw createConflict(reason);
        };
    }

    private Resolution createChange(
            Outcome outcome,
            Accepted versions,
            byte @Nullable [] source,
            @Nullable AttributeState attributes,
            IndexingCost putCost) {

        return new Resolution.Changed(
                key,
                outcome,
                versions.version(),
                versions.externalVersion(),
                source,
                attributes,
                attributes == null ? putCost : IndexingCost.ZERO,
                condition.isFromLoad());
    }

    /** A write with {@code if_max_seq_no} must not conflict with an earlier transmission of itself. */
    private boolean isAlreadyApplied(DocumentState current) {
        return VersionRules.hasVersionsOfWrite(current, isDelete(), condition)
                && (isDelete()
                        ? current.kind() == Kind.DELETED
                        : !restricted && Arrays.equals(current.source(), operation.body()));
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
                || (live
                        && (ifSeqNo == current.seqNo() || isStillMatch(current, ifSeqNo))
                        && Objects.equals(condition.ifPrimaryTerm(), PRIMARY_TERM))) {
            return;
        }
        throw createConflict("required seqNo [" + ifSeqNo + "], primary term [" + condition.ifPrimaryTerm() + "]. "
                + (live
                        ? "current document has seqNo [" + current.seqNo() + "] and primary term [" + PRIMARY_TERM + "]"
                        : "but no document was found"));
    }

    /** Returns whether the writes after {@code matchSeqNo} have changed only attributes that the condition's query does not read. */
    private boolean isStillMatch(DocumentState current, long matchSeqNo) {
        QueryMatch match = condition.queryMatch();
        AttributeState attributes = current.attributes();
        if (match == null
                || attributes == null
                || matchSeqNo < attributes.contentSeqNo()
                || matchSeqNo > current.seqNo()) {
            return false;
        }
        // The region may have matched a write that home has lost. A re-seed replaces its history before its documents.
        History history = schema.getHistory();
        if (history.findEpochId(matchSeqNo) != match.epochId()
                || (matchSeqNo <= history.reseedSeqNo() && matchSeqNo != attributes.contentSeqNo())) {
            return false;
        }
        // The patch is cumulative, so it may also have fields that changed before matchSeqNo.
        return attributes.patch().values().stream()
                .map(AttributeValue::fieldName)
                .allMatch(
                        fieldName -> index.getAttributeRules().isAttribute(fieldName) && !match.readsField(fieldName));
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
                    new WriteResult(Outcome.SKIPPED, tombstone.version(), tombstone.seqNo(), null));
        }
        throw new ApiException(
                410,
                "document_deleted_exception",
                "[" + key.id() + "]: the document was deleted at version [" + tombstone.version() + "]; "
                        + describeRecreation(tombstone));
    }

    private String describeRecreation(DocumentState tombstone) {
        if (lacksRequiredVersion(tombstone)) {
            return "its delete had the external version ["
                    + tombstone.externalVersion().value()
                    + "], so only a write with a higher one starts the id again, with the index setting [allow_recreate: true]";
        }
        return isExplicitRecreation()
                ? "a create or a higher external version starts the id again only with the index setting [allow_recreate: true]"
                : "an unversioned index operation or an upsert starts the id again only with the index setting"
                        + " [allow_recreate: always], which an ordered feed needs if it relists ids or sends an"
                        + " edit as a delete and a write";
    }
}
