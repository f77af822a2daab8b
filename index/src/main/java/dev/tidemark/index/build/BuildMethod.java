package dev.tidemark.index.build;

/** How a build obtains the indexed fields. Sources and ids are always copied. */
public enum BuildMethod {
    /** No field is affected by the change, so no text is analyzed. */
    COPY,
    /** The affected fields are indexed from the sources, and the others are copied. */
    REINDEX_FIELDS,
    /** Every field is indexed from the sources. */
    REINDEX_ALL,
    /** As {@link #REINDEX_FIELDS}, but the segments stay as they are, and their unaffected files become hard links. */
    LINK
}
