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
 * @param queryMatch relaxes {@code ifSeqNo}; null unless a query with known fields has selected the document
 * @param concealsHiddenValues whether the client may not see hidden fields, so that the result must not depend on their values
 */
public record WriteCondition(
        VersionType versionType,
        @Nullable Long version,
        @Nullable Long ifSeqNo,
        @Nullable Long ifPrimaryTerm,
        @Nullable Long ifMaxSeqNo,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allowRecreate,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ExternalVersion exportedExternalVersion,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable QueryMatch queryMatch,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean concealsHiddenValues) {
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

    public WriteCondition(
            VersionType versionType,
            @Nullable Long version,
            @Nullable Long ifSeqNo,
            @Nullable Long ifPrimaryTerm,
            @Nullable Long ifMaxSeqNo,
            boolean allowRecreate,
            @Nullable ExternalVersion exportedExternalVersion) {
        this(
                versionType,
                version,
                ifSeqNo,
                ifPrimaryTerm,
                ifMaxSeqNo,
                allowRecreate,
                exportedExternalVersion,
                null,
                false);
    }

    /** Returns the condition of a write to a document that a query has matched at {@code seqNo}. */
    public static WriteCondition ofMatch(long seqNo, @Nullable QueryMatch queryMatch) {
        return new WriteCondition(VersionType.INTERNAL, null, seqNo, 1L, null, false, null, queryMatch, false);
    }

    WriteCondition concealHiddenValues() {
        return new WriteCondition(
                versionType,
                version,
                ifSeqNo,
                ifPrimaryTerm,
                ifMaxSeqNo,
                allowRecreate,
                exportedExternalVersion,
                queryMatch,
                true);
    }

    /** Returns whether a delayed or repeated write fails instead of replacing a later one. */
    public boolean ordersWrite() {
        return version != null || ifSeqNo != null || ifMaxSeqNo != null;
    }

    /** Returns whether the write is a row of an export, or its merge with home's document. Only such a write passes the write hold. */
    public boolean isFromLoad() {
        return allowRecreate && ifMaxSeqNo != null;
    }

    /** Returns whether the write only restores one that home has lost. A merge also holds writes of home's clients, and is {@code EXTERNAL}. */
    public boolean restoresLostWrite() {
        return isFromLoad() && versionType != VersionType.EXTERNAL;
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
