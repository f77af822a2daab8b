package dev.tidemark.protocol.verify;

import java.util.List;

/** The documents of some hash ranges, one by one. */
public record DigestList(List<DocumentDigest> digests) {}
