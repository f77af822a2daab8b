package dev.tidemark.home.api;

import org.jspecify.annotations.Nullable;

/** The {@code version}, {@code version_type}, {@code if_seq_no} and {@code if_primary_term} of a write. */
public record WriteCondition(
        VersionType versionType,
        @Nullable Long version,
        @Nullable Long ifSeqNo,
        @Nullable Long ifPrimaryTerm) {
    public static final WriteCondition NONE = new WriteCondition(VersionType.INTERNAL, null, null, null);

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
