package dev.tidemark.index.updates;

import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.ExternalVersion;

/** A document's last attribute update. {@code patch} has every literal that has changed since the content was indexed. */
public record UpdateEntry(long seqNo, long version, ExternalVersion externalVersion, AttributePatch patch) {}
