package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.core.record.ExternalVersion;
import org.jspecify.annotations.Nullable;

/**
 * The {@code version}, {@code version_type}, {@code if_seq_no}, {@code if_primary_term} and {@code if_max_seq_no} of a
 * write.
 *
 * @param ifMaxSeqNo the write fails if it would replace a write with a higher {@code seq_no}
 * @param allowRecreate whether the write may start a deleted id again, whatever the settings of its index
 * @param exportedExternalVersion that of an exported document, whose {@code _version} is {@code version}; else null
 */
public record WriteCondition(
        VersionType versionType,
        @Nullable Long version,
        @Nullable Long ifSeqNo,
        @Nullable Long ifPrimaryTerm,
        @Nullable Long ifMaxSeqNo,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allowRecreate,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ExternalVersion exportedExternalVersion) {
    public static final WriteCondition NONE = new WriteCondition(VersionType.INTERNAL, null, null, null);

    public WriteCondition(
            VersionType versionType, @Nullable Long version, @Nullable Long ifSeqNo, @Nullable Long ifPrimaryTerm) {
        this(versionType, version, ifSeqNo, ifPrimaryTerm, null, false);
    }

    public WriteCondition(
            VersionType versionType,
            @Nullable Long version,
            @Nullable Long ifSeqNo,
            @Nullable Long ifPrimaryTerm,
            @Nullable Long ifMaxSeqNo,
            boolean allowRecreate) {
        this(versionType, version, ifSeqNo, ifPrimaryTerm, ifMaxSeqNo, allowRecreate, null);
    }

    /** Returns whether the write restores one that home has lost, as a row of an export does. */
    public boolean restoresLostWrite() {
        return allowRecreate && ifMaxSeqNo != null;
    }

    /** Who assigns the version. */
    public enum VersionType {
        /** Home, by incrementing. */
        INTERNAL,
        /** The client; it must exceed the current version. */
        EXTERNAL,
        /** The client; it may also equal the current version. */
        EXTERNAL_GTE
    }
}
