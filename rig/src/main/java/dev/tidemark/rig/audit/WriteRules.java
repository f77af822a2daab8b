package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.Operation.Kind;

/** The documented result of each write in each state of an id: the sequential specification. */
record WriteRules(boolean allowRecreate) {
    /** {@code state} equals the previous state unless {@code saved}. */
    record Result(int status, boolean saved, DocumentState state) {}

    Result applyOperation(DocumentState state, Operation operation, long seqNo) {
        Kind kind = operation.kind();
        int refusal = findRefusal(state, operation);
        if (refusal != 0 || kind == Kind.UPDATE_NOOP) {
            return new Result(refusal == 0 ? 200 : refusal, false, state);
        }
        long version = kind.hasExternalVersion() ? operation.condition() : state.version() + 1;
        if (kind.isDelete()) {
            return new Result(state.live() ? 200 : 404, true, new DocumentState(false, version, seqNo, 0, 0));
        }
        long baseToken = kind.isUpdate() && state.live() ? state.baseToken() : operation.token();
        return new Result(
                state.live() ? 200 : 201, true, new DocumentState(true, version, seqNo, operation.token(), baseToken));
    }

    /** Returns the status that refuses {@code operation}, or 0. */
    private int findRefusal(DocumentState state, Operation operation) {
        Kind kind = operation.kind();
        if (kind.hasExternalVersion() && operation.condition() <= state.version()) {
            return 409;
        }
        if (kind.isUpdate() && kind != Kind.UPSERT && !state.live()) {
            return 404;
        }
        boolean deleted = !state.live() && state.version() > 0;
        boolean recreates = allowRecreate && (kind == Kind.CREATE || kind == Kind.INDEX_EXTERNAL);
        if (deleted && !kind.isDelete() && !recreates) {
            return 410;
        }
        if (kind.hasSeqNoCondition() && !(state.live() && state.seqNo() == operation.condition())) {
            return 409;
        }
        return kind == Kind.CREATE && state.live() ? 409 : 0;
    }
}
