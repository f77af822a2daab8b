package dev.tidemark.core.record;

import java.util.Locale;

/**
 * The last version that a client has assigned to an id. Later external versions are compared with it, and not with
 * {@code _version}, which every write raises. {@code value} never exceeds {@code _version}.
 */
public record ExternalVersion(long value, Origin origin) {
    /** The name of its text form in a hit and in a row of an export. */
    public static final String FIELD_NAME = "_external_version";

    /** Of an id that has never had one. It admits every delete, and every put with a version above 0. */
    public static final ExternalVersion NONE = new ExternalVersion(0, Origin.EARLIER_DELETE);

    /** The write that carried the version. Only unversioned writes have followed an earlier one. */
    public enum Origin {
        LAST_WRITE,
        EARLIER_PUT,
        EARLIER_DELETE,
        /** A restore has lost the delete of this tombstone, which may have had a higher version. From cluster version 0.5. */
        LOST_DELETE,
        /** As {@link #EARLIER_PUT}, but release 0.3.0 has stored the value, which may include unversioned writes. From cluster version 0.6. */
        INEXACT_PUT
    }

    /** With {@code _version} as the value, this also describes all data from before cluster version 0.4. */
    public static ExternalVersion ofLastWrite(long value) {
        return new ExternalVersion(value, Origin.LAST_WRITE);
    }

    /** Returns whether it equals {@code ofLastWrite(version)}, in which case no format stores it. */
    public boolean isImpliedBy(long version) {
        return value == version && origin == Origin.LAST_WRITE;
    }

    /**
     * Returns the external version of an exported document of release 0.3.0, whose {@code version} may include unversioned writes. No write
     * of a client leaves this state, because one after an earlier put raises {@code _version}.
     */
    public static ExternalVersion ofInexactPut(long version) {
        return new ExternalVersion(version, Origin.EARLIER_PUT);
    }

    /** Returns whether it equals {@code ofInexactPut(version)}. */
    public boolean isInexactPut(long version) {
        return value == version && origin == Origin.EARLIER_PUT;
    }

    public ExternalVersion withOrigin(Origin newOrigin) {
        return new ExternalVersion(value, newOrigin);
    }

    /** Returns a text such as {@code 10:earlier_put}. */
    public String formatText() {
        return value + ":" + origin.name().toLowerCase(Locale.ROOT);
    }

    /** Parses the result of {@link #formatText}, or throws an {@link IllegalArgumentException}. */
    public static ExternalVersion parseText(String text) {
        for (Origin origin : Origin.values()) {
            String suffix = ":" + origin.name().toLowerCase(Locale.ROOT);
            if (text.endsWith(suffix)) {
                return new ExternalVersion(Long.parseLong(text, 0, text.length() - suffix.length(), 10), origin);
            }
        }
        throw new IllegalArgumentException(
                "expected [N:last_write], [N:earlier_put], [N:earlier_delete], [N:lost_delete] or [N:inexact_put]");
    }
}
