package dev.tidemark.home.write;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.ExternalVersion.Origin;
import dev.tidemark.core.record.VersionedDeletes;
import dev.tidemark.home.store.AttributeState;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.store.DocumentState.Kind;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteCondition.VersionType;
import java.util.Objects;

/**
 * Orders a write against the stored state of its id, by the table in journal/external-versions.md. External versions compete
 * only with each other, so unversioned writes consume none of them. {@code _version} never falls. All functions are pure.
 *
 * @param separateVersionsSeqNo see {@link VersionedDeletes}
 */
record VersionRules(Catalog catalog, long separateVersionsSeqNo) {
    VersionRules(Catalog catalog) {
        this(catalog, VersionedDeletes.fromCatalog(catalog).separateVersionsSeqNo());
    }

    sealed interface Decision {}

    /** The versions of the id after the write. */
    record Accepted(long version, ExternalVersion externalVersion) implements Decision {}

    record Conflict(String reason) implements Decision {}

    Decision decideVersions(DocumentState current, boolean isDelete, WriteCondition condition) {
        Long version = condition.version();
        ExternalVersion stored = current.externalVersion();
        long nextVersion = current.version() == Long.MAX_VALUE ? Long.MAX_VALUE : current.version() + 1;
        boolean live = current.kind() == Kind.LIVE;
        boolean lastWriteHadVersion =
                stored.origin() == Origin.LAST_WRITE || (live && stored.isInexactPut(current.version()));
        ExternalVersion exported = condition.exportedExternalVersion();
        if (exported != null && exported.origin() == Origin.LOST_DELETE) {

            return new Accepted(
                    Math.max(Objects.requireNonNull(version), nextVersion),
                    new ExternalVersion(Math.max(stored.value(), exported.value()), Origin.LOST_DELETE));
        }
        if (version == null) {
            if (nextVersion == current.version() && !isDelete) {
                return new Conflict("current version [" + current.version() + "] cannot be incremented");
            }
            if (isInexactPut(current) && catalog.clusterVersion().hasInexactOrigin()) {
                // An equal delete must not remove a document that recreates the id.
                return new Accepted(nextVersion, stored.withOrigin(isDelete ? Origin.EARLIER_PUT : Origin.INEXACT_PUT));
            }
            boolean keepsOrigin = stored.origin() == Origin.LOST_DELETE
                    ? isDelete
                    : !lastWriteHadVersion || (isDelete && isVersionedTombstone(current));
            Origin earlierOrigin = live ? Origin.EARLIER_PUT : Origin.EARLIER_DELETE;
            return new Accepted(nextVersion, keepsOrigin ? stored : stored.withOrigin(earlierOrigin));
        }

        ExternalVersion provided = getProvidedVersion(isDelete, condition, version);
        if (provided.origin() == Origin.INEXACT_PUT
                && (isDelete || !catalog.clusterVersion().hasInexactOrigin())) {
            provided = provided.withOrigin(Origin.EARLIER_PUT);
        }
        if (current.kind() == Kind.ABSENT) {
            return new Accepted(version, provided);
        }
        if (provided.value() > stored.value()) {
            return new Accepted(Math.max(version, nextVersion), provided);
        }

        boolean equalAllowed;
        long versionIfEqual = lastWriteHadVersion ? current.version() : nextVersion;
        if (condition.exportedExternalVersion() != null) {
            // Two states of one history with the same external version are ordered by _version.
            equalAllowed = version > current.version() || (version == current.version() && (live || isDelete));
            versionIfEqual = version;
        } else if (isDelete) {
            equalAllowed = admitsEqualDelete(current, condition);
        } else {
            // A repeated put must undo neither a delete nor a later update.
            equalAllowed = condition.versionType() == VersionType.EXTERNAL_GTE && live && lastWriteHadVersion;
        }
        if (equalAllowed && provided.value() == stored.value()) {
            // The lost delete may have had a higher version. Only an export has the true one.
            boolean keepsLostDelete = stored.origin() == Origin.LOST_DELETE && exported == null;
            return new Accepted(versionIfEqual, keepsLostDelete ? stored : provided);
        }
        return new Conflict("current " + (stored.value() == current.version() ? "" : "external ") + "version ["
                + stored.value() + "] is higher " + (equalAllowed ? "than" : "or equal to") + " the one provided ["
                + provided.value() + "]");
    }

    private boolean admitsEqualDelete(DocumentState current, WriteCondition condition) {
        ExternalVersion stored = current.externalVersion();
        boolean gte = condition.versionType() == VersionType.EXTERNAL_GTE;
        if (current.kind() != Kind.LIVE) {
            return gte;
        }
        return switch (stored.origin()) {
            case LAST_WRITE ->
                gte || (stored.isImpliedBy(current.version()) && current.seqNo() < catalog.exactVersionsSeqNo());
            case EARLIER_PUT ->
                stored.isInexactPut(current.version())
                        || ((gte || hasInexactVersion(current)) && !isDefaultLoadRow(condition));
            case INEXACT_PUT -> !isDefaultLoadRow(condition);
            // A repeated delete must not remove the document that has been created since.
            case EARLIER_DELETE, LOST_DELETE -> stored.equals(ExternalVersion.NONE) && !isDefaultLoadRow(condition);
        };
    }

    /** Returns whether the external version of {@code current} is that of a put, and may be the {@code _version} that release 0.3.0 stored. */
    private boolean isInexactPut(DocumentState current) {
        ExternalVersion stored = current.externalVersion();
        return current.kind() == Kind.LIVE
                && switch (stored.origin()) {
                    case INEXACT_PUT -> true;
                    case LAST_WRITE -> hasInexactVersion(current);
                    case EARLIER_PUT -> stored.isInexactPut(current.version()) || hasInexactVersion(current);
                    case EARLIER_DELETE, LOST_DELETE -> false;
                };
    }

    /** Returns whether the last put of {@code current} may be of release 0.3.0, which stored version 10 and an update as version 11. */
    boolean hasInexactVersion(DocumentState current) {
        AttributeState attributes = current.attributes();
        return current.kind() == Kind.LIVE
                && (attributes == null ? current.seqNo() : attributes.contentSeqNo()) < separateVersionsSeqNo;
    }

    /**
     * Returns whether {@code current} is certainly the tombstone of a delete with an external version. No unversioned write may
     * recreate such an id: it could be a replay from before the delete, or a new document that a retry of the delete must spare.
     */
    boolean isVersionedTombstone(DocumentState current) {
        return current.kind() == Kind.DELETED
                && new VersionedDeletes(separateVersionsSeqNo, catalog.exactVersionsSeqNo())
                        .isVersioned(current.seqNo(), current.externalVersion());
    }

    /** Returns whether {@code current} has the versions that this write would store or, for a delete, higher ones. */
    static boolean hasVersionsOfWrite(DocumentState current, boolean isDelete, WriteCondition condition) {
        Long version = condition.version();
        if (version == null) {
            return isDelete;
        }
        ExternalVersion provided = getProvidedVersion(isDelete, condition, version);
        return version <= current.version()
                && (isDelete
                        ? provided.value() <= current.externalVersion().value()
                        : provided.equals(current.externalVersion()));
    }

    private static ExternalVersion getProvidedVersion(boolean isDelete, WriteCondition condition, long version) {
        return Objects.requireNonNullElse(
                condition.exportedExternalVersion(),
                isDelete && isDefaultLoadRow(condition) ? ExternalVersion.NONE : ExternalVersion.ofLastWrite(version));
    }

    /** The command {@code load} sends a row without a version in this form. Every other write outranks it. */
    private static boolean isDefaultLoadRow(WriteCondition condition) {
        return condition.ifMaxSeqNo() != null && Objects.equals(condition.version(), 0L);
    }
}
