package dev.tidemark.index.store;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import org.apache.lucene.index.CorruptIndexException;
import org.jspecify.annotations.Nullable;

/** A replica lacks the content that an attribute update refers to. Its documents have diverged from the log. */
public final class MissingContentException extends CorruptIndexException {
    /** {@code actualContentSeqNo} is null if {@code shard} has no document with the id of {@code update}. */
    public MissingContentException(DocumentRecord.Update update, @Nullable Long actualContentSeqNo, ShardId shard) {
        super(
                "the update at seq_no " + update.seqNo() + " expects document [" + update.id() + "] with contentSeqNo "
                        + update.contentSeqNo() + ", found "
                        + (actualContentSeqNo == null ? "no document" : actualContentSeqNo),
                "shard " + shard);
    }
}
