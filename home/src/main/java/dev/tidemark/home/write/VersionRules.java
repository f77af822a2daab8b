package dev.tidemark.home.write;

import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.ExternalVersion.Origin;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.store.DocumentState.Kind;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteCondition.VersionType;
import java.util.Objects;

/**
 * Orders a write against the stored state of its id. External versions compete only with each other, so unversioned
 * writes consume none of them. {@code _version} never falls. All functions are pure.
 */
final class VersionRules {
    sealed interface Decision {}

    /** The versions of the id after the write. */
    record Accepted(long version, ExternalVersion externalVersion) implements Decision {}

    record Conflict(String reason) implements Decision {}

    private VersionRules() {}

    static Decision decideVersions(DocumentState current, boolean isDelete, WriteCondition condition) {
        Long version = condition.version();
        ExternalVersion stored = current.externalVersion();
        long nextVersion = current.version() == Long.MAX_VALUE ? Long.MAX_VALUE : current.version() + 1;
        boolean live = current.kind() == Kind.LIVE;
        boolean lastWriteHadVersion = stored.origin() == Origin.LAST_WRITE;
        if (version == null) {
            if (nextVersion == current.version() && !isDelete) {
                return new Conflict("current version [" + current.version() + "] cannot be incremented");
            }
            Origin earlierOrigin = live ? Origin.EARLIER_PUT : Origin.EARLIER_DELETE;
            return new Accepted(
                    nextVersion, lastWriteHadVersion ? new ExternalVersion(stored.value(), earlierOrigin) : stored);
        }

        ExternalVersion provided = getProvidedVersion(condition, version);
        if (current.kind() == Kind.ABSENT) {
            return new Accepted(version, provided);
        }
        if (provided.value() > stored.value()) {
            return new Accepted(Math.max(version, nextVersion), provided);
        }

        boolean gte = condition.versionType() == VersionType.EXTERNAL_GTE;
        boolean equalAllowed;
        long versionIfEqual = lastWriteHadVersion ? current.version() : nextVersion;
        if (condition.exportedExternalVersion() != null) {
            // Two states of one history with the same external version are ordered by _version.
            equalAllowed = version > current.version() || (version == current.version() && (live || isDelete));
            versionIfEqual = version;
        } else if (isDelete) {
            // A replayed feed repeats a delete after the unversioned writes that precede it have recreated the id.
            equalAllowed = gte || (live && stored.origin() == Origin.EARLIER_DELETE);
        } else {
            // A repeated put must undo neither a delete nor a later update.
            equalAllowed = gte && live && lastWriteHadVersion;
        }
        if (equalAllowed && provided.value() == stored.value()) {
            return new Accepted(versionIfEqual, provided);
        }
        return new Conflict("current " + (stored.value() == current.version() ? "" : "external ") + "version ["
                + stored.value() + "] is higher " + (equalAllowed ? "than" : "or equal to") + " the one provided ["
                + provided.value() + "]");
    }

    /** Returns whether {@code current} has the versions that this write would store or, for a delete, higher ones. */
    static boolean hasVersionsOfWrite(DocumentState current, boolean isDelete, WriteCondition condition) {
        Long version = condition.version();
        if (version == null) {
            return isDelete;
        }
        ExternalVersion provided = getProvidedVersion(condition, version);
        return version <= current.version()
                && (isDelete
                        ? provided.value() <= current.externalVersion().value()
                        : provided.equals(current.externalVersion()));
    }

    private static ExternalVersion getProvidedVersion(WriteCondition condition, long version) {
        return Objects.requireNonNullElse(condition.exportedExternalVersion(), ExternalVersion.ofLastWrite(version));
    }
}
