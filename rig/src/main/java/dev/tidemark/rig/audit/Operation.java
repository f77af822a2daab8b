package dev.tidemark.rig.audit;

/**
 * A write as it is sent.
 *
 * @param token unique in the history, and stored in the document
 * @param condition the external version or the {@code if_seq_no}, for the kinds that have one
 */
record Operation(long token, int document, Kind kind, long condition) {
    enum Kind {
        INDEX,
        INDEX_EXTERNAL,
        INDEX_IF_SEQ_NO,
        CREATE,
        UPDATE,
        UPSERT,
        /** A script that assigns the token and increments {@code views}. */
        INCREMENT,
        /** An update that changes nothing, which makes it a linearizable read of the home store. */
        UPDATE_NOOP,
        DELETE,
        DELETE_EXTERNAL,
        DELETE_IF_SEQ_NO;

        boolean isDelete() {
            return this == DELETE || this == DELETE_EXTERNAL || this == DELETE_IF_SEQ_NO;
        }

        boolean isUpdate() {
            return this == UPDATE || this == UPSERT || this == INCREMENT || this == UPDATE_NOOP;
        }

        boolean hasExternalVersion() {
            return this == INDEX_EXTERNAL || this == DELETE_EXTERNAL;
        }

        boolean hasSeqNoCondition() {
            return this == INDEX_IF_SEQ_NO || this == DELETE_IF_SEQ_NO;
        }
    }

    @Override
    public String toString() {
        boolean conditional = kind.hasExternalVersion() || kind.hasSeqNoCondition();
        return kind + (conditional ? "(" + condition + ")" : "") + " id " + document + " token " + token;
    }
}
