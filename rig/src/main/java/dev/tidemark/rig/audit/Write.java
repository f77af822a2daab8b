package dev.tidemark.rig.audit;

/** A write and its result. {@code seqNo} and {@code version} are 0 if the result has none. */
record Write(Operation operation, Call call, long seqNo, long version) {
    boolean isSaved() {
        return seqNo > 0 && operation.kind() != Operation.Kind.UPDATE_NOOP;
    }

    boolean isUnknown() {
        return seqNo == 0 && (call.status() == Call.NO_RESPONSE || call.status() >= 500);
    }

    /** Returns whether the write changed nothing, and its result depends on the state of the document. */
    boolean isObservation() {
        return seqNo > 0 ? !isSaved() : call.status() == 404 || call.status() == 409 || call.status() == 410;
    }

    @Override
    public String toString() {
        return operation + " [" + call + "]" + (seqNo > 0 ? " seq_no " + seqNo + " version " + version : "");
    }
}
