package dev.tidemark.rig.audit;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * The state of one id.
 *
 * @param version 0 if the id was never written
 * @param token identifies the write that last changed the document
 * @param baseToken identifies the write that last replaced its whole source
 * @param viewCount the number of increments since that write
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record DocumentState(boolean live, long version, long seqNo, long token, long baseToken, int viewCount) {
    /** An id that was never written. As the result of a read, it also stands for a deleted one. */
    static final DocumentState ABSENT = new DocumentState(false, 0, 0, 0, 0, 0);

    /** The position of a write whose outcome is unknown, and that no read has returned. */
    static final long UNKNOWN_SEQ_NO = -1;

    boolean matchesRead(DocumentState returned) {
        return returned.live ? equals(returned) : !live;
    }

    @Override
    public String toString() {
        if (live) {
            return "(version " + version + ", seq_no " + seqNo + ", token " + token + ", base " + baseToken + ", views "
                    + viewCount + ")";
        }
        return version == 0 ? "(absent)" : "(deleted, version " + version + ", seq_no " + seqNo + ")";
    }
}
