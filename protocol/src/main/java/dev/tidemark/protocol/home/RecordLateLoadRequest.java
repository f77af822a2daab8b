package dev.tidemark.protocol.home;

/** Records that the load of an export begins after the write hold, unless one has begun since {@code sharedSeqNo}. From release 0.5.0. */
public record RecordLateLoadRequest(long indexId, long sharedSeqNo) implements CatalogChange {}
