package dev.tidemark.channel.log;

/** The records after {@code afterSeqNo}, through {@code lastSeqNo}. */
public record SeqNoRange(long afterSeqNo, long lastSeqNo) {
    /** Returns whether the range holds the record that follows {@code seqNo}. */
    public boolean continuesAfter(long seqNo) {
        return afterSeqNo <= seqNo && seqNo < lastSeqNo;
    }
}
